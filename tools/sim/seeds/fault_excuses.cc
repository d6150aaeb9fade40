#include "sim/seeds/fault_excuses.h"

#include <algorithm>

#include "placement/striping.h"

namespace flowdisk::sim {
namespace {

using check::Outcome;
using check::Request;

/// After the failure of their servers, a running agent has saved its writes within this time.
constexpr Duration kSaveTimeout = 1s;
/// From a forced attachment to its client's first request: the wait for the release, and a margin.
constexpr Duration kMaxAttachmentDuration = 4s;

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

Task FaultExcuses::start_silence(const std::string& machine) {
  silences_.push_back({machine, cluster_.get_simulation().get_elapsed()});
  return [this, index = silences_.size() - 1] {
    silences_[index].end_time = cluster_.get_simulation().get_elapsed();
  };
}

const HostNode& FaultExcuses::find_host(SimDisk& disk, const Request& request) const {
  const std::string& socket_path = disk.get_client(request.owner).get_socket_path();
  const auto host = std::ranges::find_if(cluster_.get_hosts(), [&](const HostNode* candidate) {
    return socket_path.starts_with(candidate->config.socket_directory + "/");
  });
  FLOWDISK_CHECK(host != cluster_.get_hosts().end());
  return **host;
}

bool FaultExcuses::was_silent(const HostNode& host, Duration start_time, Duration end_time) const {
  return std::ranges::any_of(silences_, [&](const Silence& silence) {
    return silence.machine == host.get_name() && silence.start_time <= end_time &&
           silence.end_time > start_time;
  });
}

bool FaultExcuses::is_replay_log_lost(SimDisk& disk, const Request& write, const Request& read,
                                      Duration crash_time) const {
  const HostNode& host = find_host(disk, write);
  const auto precedes_save = [&](Duration time) {
    // A paused or crashed agent saves nothing, and the simulator has no socket holder that would.
    return time >= write.issued && time <= read.completed &&
           (time <= crash_time + kSaveTimeout ||
            was_silent(host, crash_time + kSaveTimeout, crash_time + kSaveTimeout));
  };
  if (std::ranges::any_of(host.get_power_loss_times(), precedes_save)) {
    return true;
  }
  const auto& requests = disk.get_record().requests;
  const auto takeover = std::ranges::find_if(requests, [&](const Request& request) {
    return request.issued >= write.issued && request.issued <= read.completed &&
           request.owner != write.owner && &find_host(disk, request) != &host;
  });
  return takeover != requests.end() &&
         was_silent(host, std::max(write.issued, takeover->issued - kMaxAttachmentDuration),
                    takeover->issued);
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
             is_replay_log_lost(disk, request, read, rollback.restore_time);
    };
    const auto end = rollback.end_times.find(disk.get_id());
    return rollback.group == group && read.completed >= rollback.restore_time &&
           std::ranges::any_of(record.requests, is_missing) &&
           !has_mutation_between(record, offset, rollback.restore_time, read) &&
           (end == rollback.end_times.end() || read.issued < end->second);
  });
}

bool FaultExcuses::is_snapshot_rolled_back(const SimSnapshot& snapshot, uint64_t offset) const {
  const Request read{.issued = snapshot.issue_time, .completed = snapshot.completion_time};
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
