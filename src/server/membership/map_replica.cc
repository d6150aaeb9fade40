#include "server/membership/map_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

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
/// In a large pool, many servers reach a decision at once. The first one commits it, and the others
/// then have the result before they ask etcd.
constexpr Duration kProposalJitterPerScale = 30ms;

/// In a large pool.
constexpr Duration kMaxRetryDelay = 10s;

bool have_same_processes(const pb::ClusterMap& first, const pb::ClusterMap& second,
                         absl::FunctionRef<bool(ServerId)> is_compared) {
  return first.servers_size() == second.servers_size() &&
         std::ranges::all_of(std::views::iota(0, first.servers_size()), [&](int server) {
           return !is_compared(server) || get_process_state(first.servers(server)) ==
                                              get_process_state(second.servers(server));
         });
}

}  // namespace

MapReplica::MapReplica(EventLoop& loop, MetadataStore& metadata, BlockStore& store,
                       std::string server_name, Callbacks callbacks)
    : loop_(loop),
      metadata_(metadata),
      store_(store),
      server_name_(std::move(server_name)),
      callbacks_(std::move(callbacks)) {
  poll_timer_.start_soon();
}

bool MapReplica::is_up() const {
  return get_own_entry().is_up() && get_own_entry().incarnation() == incarnation_;
}

const pb::Member* MapReplica::find_own_member(GroupId group) const {
  const bool is_known = group < static_cast<GroupId>(map_->groups_size());
  return is_known && is_up() ? find_member(map_->groups(group), own_id_) : nullptr;
}

void MapReplica::offer_map(pb::ClusterMap map) {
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
  if (const Result<> valid = map_ ? validate_map_change(*map_, map, map.groups_size()) : Result<>();
      !valid) {
    spdlog::error("ignoring a map: {}", valid.error().message);
    return;
  }
  if (check_own_entry(map)) {
    adopt_map(std::move(map));
  }
}

bool MapReplica::check_own_entry(const pb::ClusterMap& map) {
  const auto fail = [&](const std::string& cause) {
    callbacks_.on_fatal_error(
        {ErrorCode::kConflict, fmt::format("server '{}' {}", server_name_, cause)});
  };
  const std::optional<ServerId> own_id = find_server(map, server_name_);
  if (map_ && own_id != own_id_) {
    fail("was removed from the pool; erase its storage before adding it again");
    return false;
  }
  if (!own_id) {
    return false;
  }
  if (map_ && get_own_entry().incarnation() == incarnation_ &&
      map.servers(own_id_).incarnation() != incarnation_) {
    fail("was replaced by another process with the same name");
    return false;
  }
  own_id_ = *own_id;
  return true;
}

void MapReplica::adopt_map(pb::ClusterMap map) {
  const bool has_server_changed = !map_ || !have_same_processes(*map_, map, [&](ServerId server) {
    return !is_large_ || server == own_id_ || is_neighbor(server);
  });
  revisions_.record_map(map_ ? &*map_ : nullptr, map);
  map_ = std::move(map);
  is_large_ = is_large_pool(*map_);
  neighborhood_.emplace(*map_);
  // A commit before the join would raise the durable position, and could hide a rollback.
  if (get_own_entry().incarnation() == incarnation_) {
    save_timer_.start_no_later_than(has_server_changed && !is_large_ ? Time{}
                                                                     : loop_.now() + kSaveDelay);
  }
  callbacks_.on_adopted(has_server_changed);
}

Result<> MapReplica::offer_difference(const pb::MapReply& difference) {
  if (difference.map().epoch() <= map_->epoch() || !can_apply_difference(difference, &*map_)) {
    return {};
  }
  Result<pb::ClusterMap> map = decode_difference(difference, *map_);
  FLOWDISK_RETURN_IF_ERROR(map);
  if (check_own_entry(*map)) {
    take_groups(difference, *map_, *map);
    adopt_map(std::move(*map));
  }
  return {};
}

int MapReplica::get_pool_scale() const {
  return is_large_ ? (map_->servers_size() - 1) / kMaxFullMeshServerCount + 1 : 1;
}

void MapReplica::poll() {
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
    poll_timer_.start_after(is_pool_confirmed_ ? compute_poll_delay() : kFirstMapPollInterval);
  });
}

void MapReplica::save_map() {
  // The size of a map that was assembled from differences is unchecked.
  if (std::string label = map_->SerializeAsString(); label.size() <= kMaxMapBytes) {
    store_.set_label(std::move(label));
  }
}

Duration MapReplica::compute_poll_delay() const {
  // The random part spreads the polls of servers that have started together.
  return kPollInterval +
         (is_large_ ? loop_.generate_jitter(2 * (get_pool_scale() - 1) * kPollInterval) : 0s);
}

void MapReplica::read_map(Callback<void(std::optional<int64_t>)> on_done) {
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

void MapReplica::propose(Transition transition, Task on_done) {
  proposals_.push_back({std::move(transition), std::move(on_done)});
  // An eviction must not wait for the long retry delay of a promotion.
  if (proposals_.size() == 1 || (is_large_ && proposal_timer_.is_pending())) {
    schedule_proposal();
  }
}

void MapReplica::schedule_proposal() {
  if (is_large_) {
    proposal_timer_.start_after(loop_.generate_jitter(get_pool_scale() * kProposalJitterPerScale));
  } else {
    proposal_timer_.start_soon();
  }
}

void MapReplica::attempt_proposal() {
  proposals_.front().attempt_time = loop_.now();
  if (is_large_ && !proposals_.front().transition()) {
    finish_proposal();
    return;
  }
  read_map([this](std::optional<int64_t> revision) {
    if (revision) {
      commit_proposal(*revision);
    } else {
      retry_proposal();
    }
  });
}

void MapReplica::commit_proposal(int64_t revision) {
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

Duration MapReplica::compute_retry_delay(const Proposal& proposal) const {
  if (!is_large_) {
    return loop_.generate_jitter(kRetryJitterPerAttempt * proposal.attempt_count);
  }
  // etcd logs the whole map of a failed transaction too, so collisions slow it down, and thereby
  // cause more of them.
  const Duration unit =
      std::max(get_pool_scale() * kRetryJitterPerAttempt, loop_.now() - proposal.attempt_time);
  return loop_.generate_jitter(std::min(kMaxRetryDelay, unit * (1 << proposal.attempt_count)));
}

void MapReplica::retry_proposal() {
  if (++proposals_.front().attempt_count == kMaxAttemptCount) {
    finish_proposal();
  } else {
    proposal_timer_.start_after(compute_retry_delay(proposals_.front()));
  }
}

void MapReplica::finish_proposal() {
  Task on_done = std::move(proposals_.front().on_done);
  proposals_.pop_front();
  if (!proposals_.empty()) {
    schedule_proposal();
  }
  on_done();
}

}  // namespace flowdisk
