#include "server/map_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/metadata_keys.h"
#include "store/format.h"

namespace flowdisk {
namespace {

static_assert(kMaxMapBytes <= store::kMaxLabelBytes);

/// Maps that servers commit arrive from peers at once. Polling finds those of the manager.
constexpr Duration kPollInterval = 2s;
constexpr Duration kFirstMapPollInterval = 200ms;
/// The saved map serves a metadata restore only: a restarted server joins through etcd.
constexpr Duration kSaveDelay = 1s;
constexpr int kMaxAttemptCount = 8;
constexpr Duration kRetryJitterPerAttempt = 15ms;

bool have_same_processes(const pb::ClusterMap& first, const pb::ClusterMap& second) {
  return std::ranges::equal(first.servers(), second.servers(), {}, get_process_state,
                            get_process_state);
}

}  // namespace

MapKeeper::MapKeeper(EventLoop& loop, MetadataStore& metadata, BlockStore& store,
                     std::string server_name, Callbacks callbacks)
    : loop_(loop),
      metadata_(metadata),
      store_(store),
      server_name_(std::move(server_name)),
      callbacks_(std::move(callbacks)) {
  poll_timer_.start_soon();
}

bool MapKeeper::is_up() const {
  return get_own_entry().is_up() && get_own_entry().incarnation() == incarnation_;
}

const pb::Member* MapKeeper::find_own_member(GroupId group) const {
  const bool is_known = group < static_cast<GroupId>(map_->groups_size());
  return is_known && is_up() ? find_member(map_->groups(group), own_id_) : nullptr;
}

void MapKeeper::offer_map(pb::ClusterMap map) {
  const auto fail = [&](const std::string& cause) {
    callbacks_.on_fatal_error(
        {ErrorCode::kConflict, fmt::format("server '{}' {}", server_name_, cause)});
  };
  if (map_ && map.pool_id() != map_->pool_id()) {
    if (std::exchange(refused_pool_id_, map.pool_id()) != map.pool_id()) {
      spdlog::error(
          "refusing a map of pool {:016x}: server '{}' belongs to pool {:016x}; see 'Pool "
          "identity' in operations.md",
          map.pool_id(), server_name_, map_->pool_id());
    }
    return;
  }
  if (map_ && map.epoch() <= map_->epoch()) {
    return;
  }
  if (const Result<> valid = map_ ? validate_map_change(*map_, map) : Result<>(); !valid) {
    spdlog::error("ignoring a map: {}", valid.error().message);
    return;
  }
  const std::optional<ServerId> own_id = find_server(map, server_name_);
  if (map_ && own_id != own_id_) {
    fail("was removed from the pool; erase its storage before adding it again");
    return;
  }
  if (!own_id) {
    return;
  }
  if (map_ && get_own_entry().incarnation() == incarnation_ &&
      map.servers(own_id_).incarnation() != incarnation_) {
    fail("was replaced by another process with the same name");
    return;
  }
  const bool has_server_changed = !map_ || !have_same_processes(*map_, map);
  own_id_ = *own_id;
  map_ = std::move(map);
  // A commit before the join would raise the durable position, and could hide a rollback.
  if (get_own_entry().incarnation() == incarnation_) {
    save_timer_.start_no_later_than(has_server_changed ? Time{} : loop_.now() + kSaveDelay);
  }
  callbacks_.on_adopted(has_server_changed);
}

void MapKeeper::poll() {
  if (!map_ && !store_.get_label().empty()) {
    Result<pb::ClusterMap> saved = parse_cluster_map(store_.get_label());
    if (!saved || !find_server(*saved, server_name_)) {
      callbacks_.on_fatal_error(
          saved
              ? Error{ErrorCode::kConflict,
                      fmt::format("the store belongs to a pool without server '{}'", server_name_)}
              : saved.error());
      return;
    }
    offer_map(std::move(*saved));
  }
  read_map([this](std::optional<int64_t>) {
    poll_timer_.start_after(is_pool_confirmed_ ? kPollInterval : kFirstMapPollInterval);
  });
}

void MapKeeper::read_map(Callback<void(std::optional<int64_t>)> on_done) {
  metadata_.read(
      {.start_key = std::string(kMapKey)},
      lifetime_.guard([this, on_done = std::move(on_done)](
                          Result<std::vector<MetadataEntry>> entries) mutable {
        if (!entries || entries->empty()) {
          on_done(std::nullopt);
          return;
        }
        Result<pb::ClusterMap> map = parse_cluster_map(entries->front().value);
        if (!map) {
          // Every server reads the same value, so an exit would stop the whole pool.
          spdlog::error("ignoring the map in etcd: {}", map.error().message);
          on_done(std::nullopt);
          return;
        }
        const auto identity = std::pair(map->pool_id(), map->epoch());
        offer_map(std::move(*map));
        if (map_ && map_->pool_id() == identity.first && !std::exchange(is_pool_confirmed_, true)) {
          callbacks_.on_pool_confirmed();
        }
        const bool is_adopted = map_ && identity == std::pair(map_->pool_id(), map_->epoch());
        on_done(is_adopted ? std::optional(entries->front().revision) : std::nullopt);
      }));
}

void MapKeeper::propose(Transition transition, Task on_done) {
  proposals_.push_back({std::move(transition), std::move(on_done)});
  if (proposals_.size() == 1) {
    proposal_timer_.start_soon();
  }
}

void MapKeeper::attempt_proposal() {
  read_map([this](std::optional<int64_t> revision) {
    if (revision) {
      commit_proposal(*revision);
    } else {
      retry_proposal();
    }
  });
}

void MapKeeper::commit_proposal(int64_t revision) {
  std::optional<pb::ClusterMap> next = proposals_.front().transition();
  if (!next) {
    finish_proposal();
    return;
  }
  if (const Result<> valid = validate_cluster_map(*next); !valid) {
    spdlog::error("not committing a map: {}", valid.error().message);
    retry_proposal();
    return;
  }
  MetadataTransaction transaction{.conditions = {{std::string(kMapKey), revision}},
                                  .mutations = {{std::string(kMapKey), next->SerializeAsString()}}};
  metadata_.commit(
      std::move(transaction),
      lifetime_.guard([this, next = std::move(*next)](const Result<int64_t>& result) mutable {
        if (!result) {
          retry_proposal();
          return;
        }
        offer_map(std::move(next));
        callbacks_.on_committed();
        finish_proposal();
      }));
}

void MapKeeper::retry_proposal() {
  const int attempt_count = ++proposals_.front().attempt_count;
  if (attempt_count == kMaxAttemptCount) {
    finish_proposal();
  } else {
    proposal_timer_.start_after(loop_.generate_jitter(kRetryJitterPerAttempt * attempt_count));
  }
}

void MapKeeper::finish_proposal() {
  Task on_done = std::move(proposals_.front().on_done);
  proposals_.pop_front();
  if (!proposals_.empty()) {
    proposal_timer_.start_soon();
  }
  on_done();
}

}  // namespace flowdisk
