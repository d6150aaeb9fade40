#include "replication/replay_log.h"

#include <algorithm>

#include "placement/cluster_map.h"
#include "placement/holdings.h"

namespace flowdisk {
namespace {

using Copy = LoggedWrite::Copy;

const pb::Group& get_group(const pb::ClusterMap& map, const LoggedWrite& write) {
  return map.groups(static_cast<int>(write.location.group));
}

bool has_restarted(const pb::ClusterMap& map, const Copy& copy) {
  return map.servers(static_cast<int>(copy.server)).incarnation() != copy.incarnation;
}

/// Returns true if one process has been a complete member since it acknowledged `write`. Every
/// other member has then been compared with a copy that had the write.
bool has_continuous_copy(const pb::ClusterMap& map, const LoggedWrite& write) {
  return std::ranges::any_of(write.copies, [&](const Copy& copy) {
    const pb::Member* member = find_member(get_group(map, write), copy.server);
    return copy.was_complete && !has_restarted(map, copy) && member != nullptr &&
           member->state() == pb::Member::COMPLETE && member->join_epoch() <= write.group_epoch;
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

bool is_suspect(const pb::ClusterMap& map, const LoggedWrite& write) {
  const auto may_be_rolled_back = [&](const Copy& copy) {
    return !copy.is_settled && has_restarted(map, copy);
  };
  return std::ranges::any_of(write.copies, may_be_rolled_back) && !has_continuous_copy(map, write);
}

}  // namespace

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

void ReplayLog::add_write(LoggedWrite write) {
  if (writes_.size() >= prune_count_) {
    prune_writes();
  }
  writes_.push_back(std::move(write));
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
    return std::ranges::all_of(write.copies, &Copy::is_settled);
  });
  constexpr size_t kRetainedCount = kMaxWriteCount / 4 * 3;
  if (writes_.size() > kRetainedCount) {
    writes_.erase(writes_.begin(), writes_.end() - kRetainedCount);
  }
  prune_count_ = std::clamp(2 * writes_.size(), kMinPruneCount, kMaxWriteCount);
}

void ReplayLog::handle_map(const pb::ClusterMap& map) {
  // An operator has given these up.
  std::erase_if(writes_, [&](const LoggedWrite& write) {
    return get_group(map, write).accepted_loss_epoch() > write.group_epoch;
  });
  for (LoggedWrite& write : writes_) {
    for (Copy& copy : write.copies) {
      copy.is_settled = copy.is_settled || is_superseded(map, write, copy);
    }
  }
  prune_writes();
  suspect_disks_.clear();
  for (const LoggedWrite& write : writes_) {
    if (is_suspect(map, write)) {
      suspect_disks_.insert(write.disk);
    }
  }
}

std::vector<LoggedWrite> ReplayLog::take_suspect_writes(const pb::ClusterMap& map, DiskId disk) {
  std::vector<LoggedWrite> suspects;
  if (suspect_disks_.erase(disk) > 0) {
    const auto is_taken = [&](const LoggedWrite& write) {
      return write.disk == disk && is_suspect(map, write);
    };
    std::ranges::copy_if(writes_, std::back_inserter(suspects), is_taken);
    std::erase_if(writes_, is_taken);
  }
  return suspects;
}

void ReplayLog::return_suspect_write(LoggedWrite write) {
  suspect_disks_.insert(write.disk);
  add_write(std::move(write));
}

}  // namespace flowdisk
