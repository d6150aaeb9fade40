#include "replication/replay_log.h"

#include <algorithm>
#include <utility>

#include "placement/cluster_map.h"
#include "placement/holdings.h"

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

/// Returns true if one process has been a complete member since it acknowledged `write`. Every
/// other member has then been compared with a copy that had the write.
bool has_continuous_copy(const pb::ClusterMap& map, const LoggedWrite& write,
                         ServerPredicate will_restart = select_no_server) {
  return std::ranges::any_of(write.copies, [&](const Copy& copy) {
    const pb::Member* member = find_member(get_group(map, write), copy.server);
    return copy.was_complete && !has_restarted(map, copy) && !will_restart(copy.server) &&
           member != nullptr && member->state() == pb::Member::COMPLETE &&
           member->join_epoch() <= write.record.group_epoch;
  });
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

bool is_suspect(const pb::ClusterMap& map, const LoggedWrite& write,
                ServerPredicate will_restart = select_no_server) {
  const auto may_be_rolled_back = [&](const Copy& copy) {
    return !copy.is_settled && (has_restarted(map, copy) || will_restart(copy.server));
  };
  return write.copies.empty() || (std::ranges::any_of(write.copies, may_be_rolled_back) &&
                                  !has_continuous_copy(map, write, will_restart));
}

/// Returns true if `write` is of another pool, or an operator has given it up.
bool is_void(const pb::ClusterMap& map, const LoggedWrite& write) {
  return std::cmp_greater_equal(write.record.group, map.groups_size()) ||
         get_group(map, write).accepted_loss_epoch() > write.record.group_epoch;
}

}  // namespace

ReplayLog::ReplayLog(PersistentMemory memory) : records_(std::move(memory)) {
  for (auto& [record, slot] : records_.load_records()) {
    suspect_disks_.insert(record.disk);
    writes_.push_back({.record = record, .slot = std::move(slot)});
  }
}

Copy ReplayLog::record_reply(const pb::ClusterMap& map, const pb::Member& member,
                             WritePosition position) {
  const ServerId server = member.server();
  const uint64_t incarnation = map.servers(static_cast<int>(server)).incarnation();
  recorded_positions_.resize(map.servers_size());
  RecordedPosition& recorded = recorded_positions_[server];
  if (recorded.incarnation != incarnation || recorded.sequence < position.recorded_sequence) {
    recorded = {incarnation, position.recorded_sequence};
  }
  return {.server = server,
          .was_complete = member.state() == pb::Member::COMPLETE,
          .incarnation = incarnation,
          .durable_sequence = position.durable_sequence};
}

void ReplayLog::raise_recorded_position(ServerId server, uint64_t incarnation, uint64_t sequence) {
  if (server < recorded_positions_.size() &&
      recorded_positions_[server].incarnation == incarnation) {
    recorded_positions_[server].sequence = std::max(recorded_positions_[server].sequence, sequence);
  }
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
  prune_writes();
  std::vector<bool> is_listed(map.servers_size());
  for (const LoggedWrite& write : writes_) {
    // A settled copy counts too, because it vouches for the other one while its process runs.
    for (const Copy& copy : write.copies) {
      is_listed[copy.server] = is_listed[copy.server] || !has_restarted(map, copy);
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

void ReplayLog::prune_writes() {
  for (LoggedWrite& write : writes_) {
    for (Copy& copy : write.copies) {
      const RecordedPosition& recorded = recorded_positions_[copy.server];
      copy.is_settled |=
          recorded.incarnation == copy.incarnation && recorded.sequence >= copy.durable_sequence;
    }
  }
  std::erase_if(writes_, [](const LoggedWrite& write) {
    return !write.copies.empty() && std::ranges::all_of(write.copies, &Copy::is_settled);
  });
  constexpr size_t kRetainedCount = kMaxWriteCount / 4 * 3;
  if (writes_.size() > kRetainedCount) {
    writes_.erase(writes_.begin(), writes_.end() - kRetainedCount);
  }
  prune_count_ = std::clamp(2 * writes_.size(), kMinPruneCount, kMaxWriteCount);
}

void ReplayLog::handle_map(const pb::ClusterMap& map) {
  std::erase_if(writes_, [&](const LoggedWrite& write) { return is_void(map, write); });
  for (LoggedWrite& write : writes_) {
    for (Copy& copy : write.copies) {
      copy.is_settled = copy.is_settled || is_superseded(map, write, copy);
    }
  }
  prune_writes();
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
    if (keys.insert(record.get_key()).second) {
      // The new slot is valid before the old one is freed.
      imported.push_back({.record = record, .slot = records_.store_record(record)});
    }
  }
  erase_records(keys);
  for (LoggedWrite& write : imported) {
    return_suspect_write(std::move(write));
  }
}

void ReplayLog::import_writes(DiskId disk, uint32_t attach_epoch, std::string_view writes) {
  std::vector<ReplayRecord> records = decode_records(writes);
  std::erase_if(records, [&](const ReplayRecord& record) {
    return record.disk != disk || record.session.attach_epoch >= attach_epoch;
  });
  for (ReplayRecord& record : records) {
    record.attach_epoch = attach_epoch;
  }
  import_records(records);
}

void ReplayLog::erase_records(const absl::flat_hash_set<ReplayRecordKey>& keys) {
  std::erase_if(writes_,
                [&](const LoggedWrite& write) { return keys.contains(write.record.get_key()); });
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
  prune_writes();
  const std::span<const ReplayRecord> slots = records_.get_slots();
  std::vector<bool> is_safe(slots.size());
  for (const LoggedWrite& write : writes_) {
    is_safe[write.slot.get_deleter().index] =
        map != nullptr && (is_void(*map, write) || !is_suspect(*map, write, has_failed));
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
