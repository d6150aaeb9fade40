#include "server/membership/map_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/membership_change.h"
#include "placement/merge.h"
#include "placement/neighborhood.h"
#include "protocol/metadata_history.h"
#include "protocol/metadata_keys.h"
#include "server/requests/extent_merge.h"
#include "server/sync/journal_cursor.h"
#include "store/format.h"

namespace flowdisk {
namespace {

static_assert(kMaxMapBytes <= store::kMaxLabelBytes);

/// Maps that servers commit arrive from peers at once. Polling finds those of the manager. The
/// servers of a large pool pass on what they find, and together poll as often as a small pool.
constexpr Duration kPollInterval = 2s;
constexpr Duration kFirstMapPollInterval = 200ms;
/// The saved map serves a metadata restore, and the check of etcd's history. A restarted server
/// joins through etcd.
constexpr Duration kSaveDelay = 1s;
constexpr int kMaxAttemptCount = 8;
constexpr Duration kRetryJitterPerAttempt = 15ms;

bool have_same_processes(const pb::ClusterMap& first, const pb::ClusterMap& second) {
  return std::ranges::equal(first.servers(), second.servers(), {}, get_process_state,
                            get_process_state);
}

size_t count_removed_servers(const pb::ClusterMap& map) {
  return std::ranges::count(map.servers(), pb::ServerEntry::REMOVED, &pb::ServerEntry::mode);
}

/// Returns true if `group` counts on `server` for a group epoch up to `last_epoch`. An arbiter
/// decides disputed sectors even if other servers hold each of its epochs.
bool relies_on_copy(const pb::Group& group, ServerId server, Epoch last_epoch) {
  return is_arbiter(group, server) ||
         std::ranges::any_of(list_holdings(group), [&](const Holding& holding) {
           return holding.server == server && holding.from_epoch <= last_epoch;
         });
}

/// Returns true if `group` may need a write that `server` stored before the accepted loss, or in a
/// group epoch up to `last_write_epoch`.
bool needs_stored_writes(const pb::Group& group, ServerId server, Epoch last_write_epoch) {
  // A server of the loss's own merge may have joined in that epoch.
  const bool is_merged = std::ranges::count(list_merged_servers(group), server) > 0;
  const Epoch last_epoch =
      std::max(last_write_epoch, group.accepted_loss_epoch() - (is_merged ? 0 : 1));
  return relies_on_copy(group, server, last_epoch);
}

}  // namespace

MetadataTransaction::Condition create_map_condition(const MetadataEntry& stored_map) {
  // A restored etcd repeats revisions, but no epoch. Two whole maps can exceed its request limit,
  // and the pool id and the epoch are among the first bytes.
  constexpr size_t kPrefixBytes = 32;
  return {.key = stored_map.key,
          .revision = stored_map.revision,
          .value_prefix = stored_map.value.substr(0, kPrefixBytes)};
}

MapReplica::MapReplica(EventLoop& loop, HistoryGuard& metadata, BlockStore& store,
                       std::string server_name, Callbacks callbacks)
    : loop_(loop),
      metadata_(metadata),
      store_(store),
      server_name_(std::move(server_name)),
      callbacks_(std::move(callbacks)) {
  poll_timer_.start_soon();
}

bool MapReplica::is_up() const { return get_own_entry().is_up() && has_joined(); }

const pb::Member* MapReplica::find_own_member(GroupId group) const {
  const bool is_known = group < static_cast<GroupId>(map_->groups_size());
  return is_known && is_up() ? find_member(map_->groups(group), own_id_) : nullptr;
}

void MapReplica::offer_map(pb::ClusterMap map) {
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
  if (const Result<> saved = check_saved_epoch(map.servers(*own_id), saved_epoch_); !saved) {
    callbacks_.on_fatal_error(saved.error());
    return;
  }
  if (map_ && has_joined() && map.servers(own_id_).incarnation() != incarnation_) {
    fail("was replaced by another process with the same name");
    return;
  }
  const bool has_server_changed = !map_ || !have_same_processes(*map_, map);
  own_id_ = *own_id;
  metadata_.record_map(map);
  map.clear_saved_position();
  map_ = std::move(map);
  ++adopted_count_;
  // A commit before the join would raise the durable position, and could hide a rollback.
  if (has_joined()) {
    store_.allow_writes();
    drop_copies_from_before_losses();
    const auto is_new_membership = [this](const pb::Group& group) {
      return group.epoch() > saved_epoch_ && find_member(group, own_id_) != nullptr;
    };
    // The log is ordered, so the map is durable before a write of its group epochs is acknowledged.
    if (has_server_changed || std::ranges::any_of(map_->groups(), is_new_membership)) {
      save_map();
    } else {
      save_timer_.start_no_later_than(loop_.now() + kSaveDelay);
    }
  } else if (is_label_delayed_) {
    delayed_label_end_epoch_ =
        get_delayed_label_end_epoch(get_own_entry(), saved_epoch_, map_->epoch());
  }
  callbacks_.on_adopted(has_server_changed);
}

void MapReplica::drop_copies_from_before_losses() {
  // A loss that an earlier release has accepted leaves no trace in the map but a removed server.
  const std::optional<size_t> saved_count = std::exchange(delayed_label_removed_count_, {});
  const bool has_missed_removal = saved_count && count_removed_servers(*map_) > *saved_count;
  for (int index = 0; index < map_->groups_size(); ++index) {
    const pb::Group& group = map_->groups(index);
    if (group.accepted_loss_epoch() > saved_epoch_ &&
        !needs_stored_writes(group, own_id_, delayed_label_end_epoch_) &&
        store_.has_extents(index)) {
      spdlog::warn(
          "dropping a copy of group {} from before the data loss that was accepted in epoch {}",
          index, group.accepted_loss_epoch());
      drop_group_and_cursor(store_, index);
    } else if (has_missed_removal && !relies_on_copy(group, own_id_, delayed_label_end_epoch_) &&
               store_.has_extents(index)) {
      spdlog::warn("dropping an unused copy of group {} from before the removal of a server",
                   index);
      drop_group_and_cursor(store_, index);
    }
  }
}

void MapReplica::save_position() {
  if (has_joined() && is_later_term(get_position().term(), saved_term_)) {
    save_map();
  }
}

void MapReplica::save_map() {
  save_timer_.cancel();
  saved_epoch_ = map_->epoch();
  saved_term_ = get_position().term();
  pb::ClusterMap label_fields;
  label_fields.set_saving_incarnation(incarnation_);
  *label_fields.mutable_saved_position() = get_position();
  std::string label = map_->SerializeAsString();
  if (label.size() + label_fields.ByteSizeLong() <= kMaxMapBytes) {
    label_fields.AppendToString(&label);
  }
  store_.set_label(std::move(label));
  store_.wait_until_durable(
      lifetime_.guard([this, epoch = saved_epoch_] { durable_epoch_ = epoch; }));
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
    saved_epoch_ = saved->epoch();
    is_label_delayed_ = saved->saving_incarnation() !=
                        saved->servers(*find_server(*saved, server_name_)).incarnation();
    if (is_label_delayed_) {
      delayed_label_removed_count_ = count_removed_servers(*saved);
    }
    saved->clear_saving_incarnation();
    offer_map(std::move(*saved));
  }
  read_map([this](const std::optional<Condition>&) {
    const Duration interval = !is_pool_confirmed_ ? kFirstMapPollInterval
                              : is_large_pool(*map_)
                                  ? loop_.generate_jitter(2 * kPollInterval * map_->servers_size() /
                                                          kMaxFullMeshServerCount)
                                  : kPollInterval;
    poll_timer_.start_after(interval);
  });
}

void MapReplica::read_map(Callback<void(std::optional<Condition>)> on_done) {
  metadata_.read(
      {.start_key = std::string(kMapKey)},
      lifetime_.guard([this, send_time = loop_.now(), on_done = std::move(on_done)](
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
        if (is_adopted) {
          confirmation_time_ = std::max(confirmation_time_, send_time);
        }
        on_done(is_adopted ? std::optional(create_map_condition(entries->front())) : std::nullopt);
      }));
}

void MapReplica::propose(Transition transition, Task on_done) {
  proposals_.push_back({std::move(transition), std::move(on_done)});
  if (proposals_.size() == 1) {
    proposal_timer_.start_soon();
  }
}

void MapReplica::attempt_proposal() {
  read_map([this](std::optional<Condition> condition) {
    if (condition) {
      commit_proposal(std::move(*condition));
    } else {
      retry_proposal();
    }
  });
}

void MapReplica::commit_proposal(Condition condition) {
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
  MetadataTransaction transaction{.conditions = {std::move(condition)},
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

void MapReplica::retry_proposal() {
  const int attempt_count = ++proposals_.front().attempt_count;
  if (attempt_count == kMaxAttemptCount) {
    finish_proposal();
  } else {
    proposal_timer_.start_after(loop_.generate_jitter(kRetryJitterPerAttempt * attempt_count));
  }
}

void MapReplica::finish_proposal() {
  Task on_done = std::move(proposals_.front().on_done);
  proposals_.pop_front();
  if (!proposals_.empty()) {
    proposal_timer_.start_soon();
  }
  on_done();
}

}  // namespace flowdisk
