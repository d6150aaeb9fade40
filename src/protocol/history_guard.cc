#include "protocol/history_guard.h"

#include <spdlog/spdlog.h>

#include "protocol/metadata_history.h"
#include "protocol/metadata_keys.h"
#include "protocol/pool_id.h"

namespace flowdisk {

void HistoryGuard::read(MetadataRange range,
                        Callback<void(Result<std::vector<MetadataEntry>>)> on_done) {
  range.checked_key = kLeaderKey;
  // A later read may complete first, so only what the node has seen by now counts.
  range.check_response = [this, token = lifetime_.get_token(), seen = seen_](
                             const MetadataEntry& leader, std::span<const MetadataEntry> entries) {
    return token.expired() ? Result<>() : check_response(seen, leader, entries);
  };
  metadata_.read(std::move(range), std::move(on_done));
}

void HistoryGuard::record_map(const pb::ClusterMap& map) {
  if (!std::exchange(is_pool_fixed_, true)) {
    // The reads so far were not checked against the saved position, and may be of another history.
    seen_ = {};
  }
  const MapSummary summary = summarize_map(map);
  record_observation(map.pool_id(), map.saved_position().term(), &summary);
}

HistoryGuard::MapSummary HistoryGuard::summarize_map(const pb::ClusterMap& map) {
  MapSummary summary{map.pool_id(), map.restore_epoch(), map.epoch()};
  for (const pb::ServerEntry& server : map.servers()) {
    summary.process_hash = 31 * summary.process_hash + server.incarnation() + server.is_up();
  }
  return summary;
}

std::string HistoryGuard::describe_regression(const Observation& seen,
                                              const pb::LeaderRecord& leader,
                                              const MapSummary* map) {
  const pb::LeaderTerm& term = seen.position.term();
  if (!includes_term(leader, leader.epoch(), term)) {
    return fmt::format("change {} of leader epoch {}", term.change_count(), term.epoch());
  }
  if (map != nullptr && map->restore_epoch <= seen.map.restore_epoch &&
      (map->epoch < seen.map.epoch ||
       (map->epoch == seen.map.epoch && map->process_hash != seen.map.process_hash))) {
    return fmt::format("a map of epoch {}", seen.map.epoch);
  }
  return "";
}

const HistoryGuard::MapSummary* HistoryGuard::find_map(std::span<const MetadataEntry> entries) {
  if (entries.empty() || entries.front().key != kMapKey) {
    return nullptr;
  }
  const size_t hash = std::hash<std::string>()(entries.front().value);
  if (std::exchange(stored_map_hash_, hash) != hash) {
    pb::ClusterMap map;
    stored_map_ = map.ParseFromString(entries.front().value) ? summarize_map(map) : MapSummary();
  }
  return stored_map_.pool_id != 0 ? &stored_map_ : nullptr;
}

Result<> HistoryGuard::check_response(const Observation& seen, const MetadataEntry& leader_entry,
                                      std::span<const MetadataEntry> entries) {
  pb::LeaderRecord leader;
  // An empty etcd waits for a restore. Each reader handles the absence of its keys.
  if (leader_entry.revision == 0 || !leader.ParseFromString(leader_entry.value)) {
    return {};
  }
  const MapSummary* map = find_map(entries);
  const uint64_t pool_id = map != nullptr ? map->pool_id : leader.pool_id();
  std::string reason = leader.outdated_reason();
  if (!reason.empty()) {
    // This node may have followed that etcd, and would then mark the current one.
    if (!is_pool_fixed_ && pool_id == seen_.position.pool_id() &&
        includes_term(leader, leader.epoch(), seen_.position.term())) {
      seen_ = {};
    }
  } else if (!are_different_pools(pool_id, seen.position.pool_id())) {
    if (const std::string missing = describe_regression(seen, leader, map); !missing.empty()) {
      reason = fmt::format("{} has seen {}, which etcd lacks", node_name_, missing);
      if (pool_id != 0) {
        mark_outdated(leader_entry, leader, reason);
      }
    }
  }
  if (!reason.empty()) {
    const auto error = make_error(ErrorCode::kUnavailable,
                                  "the metadata is outdated: {}; see 'Outdated metadata' in "
                                  "operations.md",
                                  reason);
    if (std::exchange(logged_reason_, reason) != reason) {
      spdlog::error("{}", error.error().message);
    }
    return error;
  }
  if (pool_id != 0 && (!is_pool_fixed_ || pool_id == seen_.position.pool_id())) {
    record_observation(pool_id, get_last_changed_term(leader, leader.epoch()), map);
  }
  return {};
}

// After a conflict, the next read repeats this.
void HistoryGuard::mark_outdated(const MetadataEntry& leader_entry, pb::LeaderRecord leader,
                                 const std::string& reason) {
  leader.set_outdated_reason(reason);
  metadata_.commit({.conditions = {{leader_entry.key, leader_entry.revision, leader_entry.value}},
                    .mutations = {{leader_entry.key, leader.SerializeAsString()}}},
                   [](const Result<int64_t>&) {});
}

void HistoryGuard::record_observation(uint64_t pool_id, const pb::LeaderTerm& term,
                                      const MapSummary* map) {
  if (pool_id != seen_.position.pool_id()) {
    seen_.map = {};
  }
  if (map != nullptr && std::pair(map->restore_epoch, map->epoch) >
                            std::pair(seen_.map.restore_epoch, seen_.map.epoch)) {
    seen_.map = *map;
  }
  advance_position(seen_.position, pool_id, term);
}

}  // namespace flowdisk
