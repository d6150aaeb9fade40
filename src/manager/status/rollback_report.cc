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

}  // namespace

void add_rollback_events(LeaderState& state, const std::string& server_name,
                         const pb::ServerReport& report) {
  for (const DiskId id : report.rolled_back_disks()) {
    const std::optional<ServerId> server = find_server(state.pool.get_map(), server_name);
    const pb::DiskRecord* disk = state.catalog.find_disk(id);
    if (!server || disk == nullptr) {
      continue;
    }
    const auto& previous = state.pool.get_server(*server).report;
    if (!previous || !std::ranges::binary_search(previous->rolled_back_disks(), id)) {
      state.events.add_event(pb::EventRecord::DISK_CHANGED, server_name,
                             describe_rollback(server_name, disk->name()), disk->name());
    }
  }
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
