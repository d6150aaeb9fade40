#include "replication/replay_log.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/safety_rule.h"
#include "placement/cluster_map.h"
#include "placement/holdings.h"
#include "placement/unchecked_store.h"

namespace flowdisk {
namespace {

using Copy = LoggedWrite::Copy;
using ServerPredicate = absl::FunctionRef<bool(ServerId)>;

bool select_no_server(ServerId /*server*/) { return false; }

const pb::Group& get_group(const pb::ClusterMap& map, const LoggedWrite& write) {
  return map.groups(static_cast<int>(write.record.group));
}

bool has_restarted(const pb::ClusterMap& map, const Copy& copy) {
  return map.servers(static_cast<int>(copy.server)).incarnation() != copy.incarnation;
}

/// Returns true if the group's data no longer depends on what `copy`'s process has stored.
bool is_superseded(const pb::ClusterMap& map, const LoggedWrite& write, const Copy& copy) {
  const pb::Group& group = get_group(map, write);
  const pb::Member* member = find_member(group, copy.server);
  if (!has_restarted(map, copy)) {
    return member == nullptr && !is_holder(group, copy.server);
  }
  return has_continuous_copy(map, write) &&
         (member != nullptr ? member->state() == pb::Member::COMPLETE
                            : !is_holder(group, copy.server));
}

/// Returns true if the group may come to depend on a copy of `write` whose position no member's
/// reply will cover. The other copy is no remedy, because its server can fail at any later time.
bool is_suspect(const pb::ClusterMap& map, const LoggedWrite& write,
                ServerPredicate has_failed = select_no_server) {
  if (!is_enforced(SafetyRule::kReplayToSubstitutes) && has_continuous_copy(map, write) &&
      !std::ranges::all_of(write.copies, has_failed, &Copy::server)) {
    return false;
  }
  return write.copies.empty() || std::ranges::any_of(write.copies, [&](const Copy& copy) {
           return !copy.is_settled && (has_restarted(map, copy) || has_failed(copy.server) ||
                                       find_member(get_group(map, write), copy.server) == nullptr);
         });
}

/// Returns true if `write` is of another pool, or an operator has given it up.
bool is_void(const pb::ClusterMap& map, const LoggedWrite& write) {
  return std::cmp_greater_equal(write.record.group, map.groups_size()) ||
         get_group(map, write).accepted_loss_epoch() > write.record.group_epoch;
}

}  // namespace

bool has_continuous_copy(const pb::ClusterMap& map, const LoggedWrite& write) {
  return std::ranges::any_of(write.copies, [&](const Copy& copy) {
    const pb::Member* member = find_member(get_group(map, write), copy.server);
    return copy.was_complete && !has_restarted(map, copy) && member != nullptr &&
           member->state() == pb::Member::COMPLETE &&
           member->join_epoch() <= write.record.group_epoch;
  });
}

ReplayLog::ReplayLog(const ReplayLogConfig& config)
    : max_write_count_(config.max_write_count), records_(config.memories) {
  for (auto& [record, slot] : records_.load_records()) {
    if (record.is_dropped_writes()) {
      add_dropped_writes(DroppedWrites::decode(record));
    } else {
      suspect_disks_.insert(record.disk);
      writes_.push_back({.record = record, .slot = std::move(slot)});
    }
  }
  import_records(decode_records(config.final_records));
}

Copy ReplayLog::record_reply(const pb::ClusterMap& map, const pb::Member& member,
                             WritePosition position) {
  const ServerId server = member.server();
  const uint64_t incarnation = map.servers(static_cast<int>(server)).incarnation();
  raise_recorded_position(map, server, incarnation, position.recorded_sequence);
  return {.server = server,
          .was_complete = member.state() == pb::Member::COMPLETE,
          .incarnation = incarnation,
          .durable_sequence = position.durable_sequence};
}

void ReplayLog::raise_recorded_position(const pb::ClusterMap& map, ServerId server,
                                        uint64_t incarnation, uint64_t sequence) {
  if (std::cmp_greater_equal(server, map.servers_size()) ||
      map.servers(static_cast<int>(server)).incarnation() != incarnation) {
    return;
  }
  recorded_positions_.resize(map.servers_size());
  RecordedPosition& recorded = recorded_positions_[server];
  if (recorded.incarnation != incarnation || recorded.sequence < sequence) {
    recorded = {incarnation, sequence};
  }
}

bool ReplayLog::is_recorded(uint64_t server, uint64_t incarnation, uint64_t sequence) const {
  return server < recorded_positions_.size() &&
         recorded_positions_[server].incarnation == incarnation &&
         recorded_positions_[server].sequence >= sequence;
}

void ReplayLog::add_write(LoggedWrite write) {
  if (writes_.size() >= prune_count_) {
    prune_writes();
  }
  // The new slot is valid before the old one is freed.
  write.slot = records_.store_record(write.record);
  writes_.push_back(std::move(write));
}

std::vector<ServerId> ReplayLog::list_unrecorded_servers(const pb::ClusterMap& map) {
  erase_recorded_writes();
  erase_checked_entries(map);
  std::vector<bool> is_listed(map.servers_size());
  for (const DroppedEntry& entry : std::views::values(dropped_writes_)) {
    if (entry.writes.server < is_listed.size() &&
        check_rollback(map, entry.writes) == RollbackVerdict::kPending) {
      is_listed[entry.writes.server] = true;
    }
  }
  for (const LoggedWrite& write : writes_) {
    for (const Copy& copy : write.copies) {
      is_listed[copy.server] =
          is_listed[copy.server] || (!copy.is_settled && !has_restarted(map, copy));
    }
  }
  std::vector<ServerId> servers;
  for (ServerId server = 0; server < is_listed.size(); ++server) {
    if (is_listed[server] && map.servers(static_cast<int>(server)).is_up()) {
      servers.push_back(server);
    }
  }
  return servers;
}

void ReplayLog::erase_recorded_writes() {
  for (LoggedWrite& write : writes_) {
    for (Copy& copy : write.copies) {
      copy.is_settled |= is_recorded(copy.server, copy.incarnation, copy.durable_sequence);
    }
  }
  std::erase_if(writes_, [](const LoggedWrite& write) {
    return !write.copies.empty() && std::ranges::all_of(write.copies, &Copy::is_settled);
  });
  absl::erase_if(dropped_writes_, [this](const auto& entry) {
    const DroppedWrites& writes = entry.second.writes;
    return is_recorded(writes.server, writes.incarnation, writes.sequence);
  });
}

void ReplayLog::prune_writes() {
  erase_recorded_writes();
  const size_t step_count = max_write_count_ / 4;
  const size_t retained_count = max_write_count_ - step_count;
  if (writes_.size() > retained_count) {
    erase_overwritten_writes();
    drop_oldest_writes(std::max(writes_.size(), retained_count) - retained_count);
  }
  prune_count_ = std::min(std::max(2 * writes_.size(), kMinPruneCount),
                          std::max(max_write_count_, writes_.size() + step_count));
}

// The replay of the later write protects the same sectors.
void ReplayLog::erase_overwritten_writes() {
  const auto get_range_key = [](const ReplayRecord& record) {
    return std::tuple(record.disk, record.group, record.range.offset, record.range.length);
  };
  absl::flat_hash_map<decltype(get_range_key({})), Version> versions(writes_.size());
  for (const LoggedWrite& write : writes_) {
    Version& version = versions[get_range_key(write.record)];
    version = std::max(version, write.record.get_version());
  }
  std::erase_if(writes_, [&](const LoggedWrite& write) {
    return write.record.get_version() < versions.at(get_range_key(write.record));
  });
}

// An inherited write has no positions, and stays until its replay or its handover.
void ReplayLog::drop_oldest_writes(size_t count) {
  const auto get_copy_key = [](const ReplayRecord& record, const Copy& copy) {
    return std::tuple(record.disk, record.session.attach_epoch, record.session.counter,
                      record.session.nonce, copy.server, copy.incarnation);
  };
  absl::flat_hash_map<decltype(get_copy_key({}, {})), uint64_t> watermarks;
  for (const LoggedWrite& write : writes_) {
    for (const Copy& copy : write.copies) {
      uint64_t& watermark = watermarks[get_copy_key(write.record, copy)];
      watermark = std::max(watermark, write.watermark);
    }
  }
  std::erase_if(writes_, [&](const LoggedWrite& write) {
    const auto is_confirmed = [&](const Copy& copy) {
      return write.record.sequence < watermarks.at(get_copy_key(write.record, copy));
    };
    if (count == 0 || write.copies.empty() || !std::ranges::all_of(write.copies, is_confirmed)) {
      return false;
    }
    --count;
    for (const Copy& copy : write.copies) {
      if (!copy.is_settled) {
        add_dropped_writes({.disk = write.record.disk,
                            .incarnation = copy.incarnation,
                            .server = copy.server,
                            .sequence = copy.durable_sequence,
                            .group_epoch = write.record.group_epoch,
                            .session = write.record.session,
                            .attach_epoch = write.record.attach_epoch});
      }
    }
    return true;
  });
}

void ReplayLog::add_dropped_writes(const DroppedWrites& writes) {
  may_have_risk_ = true;
  DroppedEntry& entry = dropped_writes_[{writes.disk, writes.server, writes.incarnation}];
  if (!entry.slot || entry.writes.sequence < writes.sequence) {
    // The new slot is valid before the old one is freed.
    entry = {writes, records_.store_record(writes.encode())};
  }
}

std::vector<DroppedWrites> ReplayLog::list_dropped_writes(DiskId disk) const {
  std::vector<DroppedWrites> entries;
  for (auto entry = dropped_writes_.lower_bound({disk, 0, 0});
       entry != dropped_writes_.end() && entry->second.writes.disk == disk; ++entry) {
    entries.push_back(entry->second.writes);
  }
  return entries;
}

bool ReplayLog::has_dropped_writes(const pb::ClusterMap& map, DiskId disk,
                                   RollbackVerdict verdict) const {
  return std::ranges::any_of(list_dropped_writes(disk), [&](const DroppedWrites& writes) {
    return check_rollback(map, writes) == verdict;
  });
}

bool ReplayLog::has_dropped_writes_on_down_holder(const pb::ClusterMap& map, DiskId disk) const {
  return std::ranges::any_of(list_dropped_writes(disk), [&](const DroppedWrites& writes) {
    const auto server = static_cast<ServerId>(writes.server);
    return std::cmp_less(writes.server, map.servers_size()) &&
           check_rollback(map, writes) == RollbackVerdict::kPending &&
           !map.servers(static_cast<int>(server)).is_up() &&
           std::ranges::any_of(map.groups(),
                               [&](const pb::Group& group) { return is_holder(group, server); });
  });
}

void ReplayLog::erase_checked_entries(const pb::ClusterMap& map) {
  const bool is_compared = !dropped_writes_.empty() && are_all_copies_compared(map);
  absl::erase_if(dropped_writes_, [&](const auto& entry) {
    const RollbackVerdict verdict = check_rollback(map, entry.second.writes);
    return verdict == RollbackVerdict::kIntact ||
           (verdict == RollbackVerdict::kSuspect && is_compared);
  });
}

void ReplayLog::handle_map(const pb::ClusterMap& map) {
  std::erase_if(writes_, [&](const LoggedWrite& write) { return is_void(map, write); });
  for (LoggedWrite& write : writes_) {
    for (Copy& copy : write.copies) {
      copy.is_settled = copy.is_settled || is_superseded(map, write, copy);
    }
  }
  erase_recorded_writes();
  erase_checked_entries(map);
  may_have_risk_ = true;
  suspect_disks_.clear();
  for (const LoggedWrite& write : writes_) {
    if (is_suspect(map, write)) {
      suspect_disks_.insert(write.record.disk);
    }
  }
}

std::vector<LoggedWrite> ReplayLog::take_suspect_writes(const pb::ClusterMap& map, DiskId disk) {
  std::vector<LoggedWrite> suspects;
  if (suspect_disks_.erase(disk) > 0) {
    std::vector<LoggedWrite> others;
    for (LoggedWrite& write : writes_) {
      if (write.record.disk != disk || (!is_void(map, write) && !is_suspect(map, write))) {
        others.push_back(std::move(write));
      } else if (!is_void(map, write)) {
        suspects.push_back(std::move(write));
      }
    }
    writes_ = std::move(others);
  }
  return suspects;
}

void ReplayLog::return_suspect_write(LoggedWrite write) {
  may_have_risk_ = true;
  suspect_disks_.insert(write.record.disk);
  add_write(std::move(write));
}

void ReplayLog::import_records(std::span<const ReplayRecord> records) {
  absl::flat_hash_set<ReplayRecordKey> keys;
  std::vector<LoggedWrite> imported;
  for (const ReplayRecord& record : records) {
    if (record.is_dropped_writes()) {
      add_dropped_writes(DroppedWrites::decode(record));
    } else if (keys.insert(record.get_key()).second) {
      // The new slot is valid before the old one is freed.
      imported.push_back({.record = record, .slot = records_.store_record(record)});
    }
  }
  erase_records(keys);
  for (LoggedWrite& write : imported) {
    return_suspect_write(std::move(write));
  }
}

void ReplayLog::import_writes(DiskId disk, uint32_t attach_epoch, std::string_view writes,
                              bool is_from_this_host) {
  std::vector<ReplayRecord> records = decode_records(writes);
  std::erase_if(records, [&](const ReplayRecord& record) {
    return record.disk != disk || record.session.attach_epoch > attach_epoch ||
           (record.session.attach_epoch == attach_epoch && !is_from_this_host);
  });
  for (ReplayRecord& record : records) {
    record.attach_epoch = attach_epoch;
  }
  import_records(records);
}

void ReplayLog::erase_records(const absl::flat_hash_set<ReplayRecordKey>& keys) {
  std::erase_if(writes_,
                [&](const LoggedWrite& write) { return keys.contains(write.record.get_key()); });
  absl::erase_if(dropped_writes_, [&](const auto& entry) {
    return keys.contains(entry.second.writes.encode().get_key());
  });
}

std::vector<ReplayRecord> ReplayLog::list_records(
    absl::FunctionRef<bool(DiskId)> is_selected) const {
  std::vector<ReplayRecord> records;
  std::ranges::copy_if(
      records_.get_slots(), std::back_inserter(records),
      [&](const ReplayRecord& record) { return record.disk != 0 && is_selected(record.disk); });
  return records;
}

std::vector<ReplayRecord> ReplayLog::list_at_risk_records(const pb::ClusterMap* map,
                                                          ServerPredicate has_failed) {
  for (int server = 0; map != nullptr && server < map->servers_size(); ++server) {
    may_have_risk_ |= map->servers(server).is_up() && has_failed(server);
  }
  if (!may_have_risk_) {
    return {};
  }
  erase_recorded_writes();
  const std::span<const ReplayRecord> slots = records_.get_slots();
  std::vector<bool> is_safe(slots.size());
  for (const LoggedWrite& write : writes_) {
    is_safe[write.slot.get_deleter().index] =
        map != nullptr && (is_void(*map, write) || !is_suspect(*map, write, has_failed));
  }
  for (const auto& [writes, slot] : std::views::values(dropped_writes_)) {
    is_safe[slot.get_deleter().index] =
        map != nullptr && std::cmp_less(writes.server, map->servers_size()) &&
        map->servers(static_cast<int>(writes.server)).incarnation() == writes.incarnation &&
        !has_failed(static_cast<ServerId>(writes.server));
  }
  std::vector<ReplayRecord> records;
  for (size_t index = 0; index < slots.size(); ++index) {
    if (slots[index].disk != 0 && !is_safe[index]) {
      records.push_back(slots[index]);
    }
  }
  may_have_risk_ = !records.empty();
  return records;
}

}  // namespace flowdisk
