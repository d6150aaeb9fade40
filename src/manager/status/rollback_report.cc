#include "manager/status/rollback_report.h"

#include <algorithm>

namespace flowdisk {
namespace {

std::string describe_rollback(const std::string& server_name, const std::string& disk_name) {
  return fmt::format(
      "{} has lacked acknowledged writes of disk '{}' after a store's rollback; reads may have "
      "returned older data, so check the disk",
      server_name, disk_name);
}

std::string describe_discard(const std::string& server_name, const std::string& disk_name) {
  return fmt::format(
      "{} has discarded an unconfirmed write of disk '{}', because its group had continued without "
      "it; if a device was rolled back or has lost its cache, that write may have been "
      "acknowledged, so check the disk",
      server_name, disk_name);
}

}  // namespace

void add_rollback_events(LeaderState& state, const std::string& server_name,
                         const pb::ServerReport& report) {
  const std::optional<ServerId> server = find_server(state.pool.get_map(), server_name);
  if (!server) {
    return;
  }
  const auto& stored = state.pool.get_server(*server).report;
  const pb::ServerReport& previous = stored ? *stored : pb::ServerReport::default_instance();
  const auto add_events = [&](const auto& disks, const auto& previous_disks, auto describe) {
    for (const DiskId id : disks) {
      const pb::DiskRecord* disk = state.catalog.find_disk(id);
      if (disk != nullptr && !std::ranges::binary_search(previous_disks, id)) {
        state.events.add_event(pb::EventRecord::DISK_CHANGED, server_name,
                               describe(server_name, disk->name()), disk->name());
      }
    }
  };
  add_events(report.rolled_back_disks(), previous.rolled_back_disks(), describe_rollback);
  add_events(report.discarded_write_disks(), previous.discarded_write_disks(), describe_discard);
}

void add_rollback_problem(const LeaderState& state, ServerId server,
                          std::vector<std::string>& problems) {
  const auto& report = state.pool.get_server(server).report;
  if (!report) {
    return;
  }
  for (const DiskId id : report->rolled_back_disks()) {
    if (const pb::DiskRecord* disk = state.catalog.find_disk(id)) {
      problems.push_back(
          fmt::format("{} (1 of {}, which the events list)",
                      describe_rollback(state.pool.get_map().servers(server).name(), disk->name()),
                      report->rolled_back_disks_size()));
      return;
    }
  }
}

}  // namespace flowdisk
