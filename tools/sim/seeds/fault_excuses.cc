#include "sim/seeds/fault_excuses.h"

#include <algorithm>

#include "placement/striping.h"

namespace flowdisk::sim {
namespace {

using check::Outcome;
using check::Request;

bool has_sector(const Request& request, uint64_t offset) {
  return request.type != check::RequestType::kFlush && request.issued != check::kNever &&
         ByteRange{request.offset, request.length}.overlaps({offset, kSectorBytes});
}

/// Returns true if a mutation of the sector at `offset` succeeded after `time` and before `read`.
bool has_mutation_between(const check::DiskRecord& record, uint64_t offset, Duration time,
                          const Request& read) {
  return std::ranges::any_of(record.requests, [&](const Request& request) {
    return request.outcome == Outcome::kSuccess && has_sector(request, offset) &&
           request.is_mutation() && request.completed <= read.issued && request.issued > time;
  });
}

}  // namespace

void FaultExcuses::add_rollback(GroupId group, Duration start_time, Duration restore_time) {
  rollbacks_.push_back({group, start_time, restore_time});
  cluster_.get_holder_monitor().excuse_group(group);
}

void FaultExcuses::end_rollback(const SimDisk& disk, Duration restore_time) {
  for (Rollback& rollback : rollbacks_) {
    if (rollback.restore_time == restore_time) {
      rollback.end_times[disk.get_id()] = cluster_.get_simulation().get_elapsed();
    }
  }
}

bool FaultExcuses::is_replay_log_lost(SimDisk& disk, const Request& write,
                                      const Request& read) const {
  const auto is_other_owner = [&](const Request& request) {
    return request.owner != write.owner && request.issued >= write.issued &&
           request.issued <= read.completed;
  };
  const auto is_in_period = [&](Duration time) {
    return time >= write.issued && time <= read.completed;
  };
  const std::string& socket_path = disk.get_client(write.owner).get_socket_path();
  const auto has_lost_power = [&](const HostNode* host) {
    return socket_path.starts_with(host->config.socket_directory + "/") &&
           std::ranges::any_of(host->get_power_loss_times(), is_in_period);
  };
  return read.owner != write.owner || std::ranges::any_of(cluster_.get_hosts(), has_lost_power) ||
         std::ranges::any_of(disk.get_record().requests, is_other_owner);
}

bool FaultExcuses::is_rolled_back(SimDisk& disk, const Request& read, uint64_t offset) const {
  const PoolLayout& layout = cluster_.get_options().layout;
  const GroupId group = Striping(disk.get_placement_seed(), layout.group_count, layout.stripe_bytes)
                            .locate_fragment({offset, kSectorBytes})
                            .group;
  const check::DiskRecord& record = disk.get_record();
  return std::ranges::any_of(rollbacks_, [&](const Rollback& rollback) {
    // A write without a reply may have been settled at any later time.
    const auto is_missing = [&](const Request& request) {
      return request.is_mutation() && has_sector(request, offset) &&
             request.issued <= rollback.restore_time &&
             (request.completed >= rollback.start_time || request.outcome != Outcome::kSuccess) &&
             is_replay_log_lost(disk, request, read);
    };
    const auto end = rollback.end_times.find(disk.get_id());
    return rollback.group == group && read.completed >= rollback.restore_time &&
           std::ranges::any_of(record.requests, is_missing) &&
           !has_mutation_between(record, offset, rollback.restore_time, read) &&
           (end == rollback.end_times.end() || read.issued < end->second);
  });
}

bool FaultExcuses::is_snapshot_rolled_back(const SimSnapshot& snapshot, uint64_t offset) const {
  Request read{.issued = snapshot.issue_time, .completed = snapshot.completion_time};
  for (const Request& request : snapshot.disk->get_record().requests) {
    read.owner =
        request.issued <= read.completed ? std::max(read.owner, request.owner) : read.owner;
  }
  return is_rolled_back(*snapshot.disk, read, offset);
}

void FaultExcuses::remove_rolled_back_observations(SimDisk& disk) const {
  check::DiskRecord& record = disk.get_history().record;
  for (const check::Observation& observation : std::exchange(record.observations, {})) {
    for (uint64_t index = 0; index < observation.sector_count; ++index) {
      const uint64_t sector = observation.first_sector + index;
      if (observation.value == check::kCorruptValue ||
          !is_rolled_back(disk, record.requests[observation.request_index],
                          sector * kSectorBytes)) {
        record.observations.push_back({observation.request_index, observation.value, sector, 1});
      }
    }
  }
}

Task FaultExcuses::allow_exits(const Node& node, std::vector<std::string> texts, size_t max_count) {
  exit_allowances_.push_back({&node, std::move(texts), max_count, node.get_fatal_errors().size()});
  return [this, &node, index = exit_allowances_.size() - 1] {
    exit_allowances_[index].end_index = node.get_fatal_errors().size();
  };
}

std::vector<Error> FaultExcuses::list_unexpected_exits(const Node& node) const {
  std::vector<ExitAllowance> allowances = exit_allowances_;
  std::vector<Error> unexpected_errors;
  for (size_t index = 0; index < node.get_fatal_errors().size(); ++index) {
    const Error& error = node.get_fatal_errors()[index];
    const auto allowance = std::ranges::find_if(allowances, [&](const ExitAllowance& candidate) {
      return candidate.node == &node && candidate.first_index <= index &&
             index < candidate.end_index && candidate.max_count > 0 &&
             std::ranges::any_of(candidate.texts, [&](const std::string& text) {
               return error.message.contains(text);
             });
    });
    if (allowance == allowances.end()) {
      unexpected_errors.push_back(error);
    } else {
      --allowance->max_count;
    }
  }
  return unexpected_errors;
}

}  // namespace flowdisk::sim
