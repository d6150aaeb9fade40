#include "manager/status/space_status.h"

#include "manager/status/node_status.h"
#include "manager/status/pool_status.h"
#include "placement/rebuild_space.h"

namespace flowdisk {
namespace {

constexpr double kNearlyFullFraction = 0.9;
/// Of the capacity. The writes in flight may end above 1, and a store accepts new data up to 1.09.
constexpr double kOvercommitFraction = 1.07;

/// Returns the reserved bytes that `needed_bytes` cannot contain as data that is yet to be copied.
uint64_t get_additional_reserved_bytes(const pb::ServerReport& report) {
  const uint64_t bytes = report.reserved_space().unwritten_bytes();
  return bytes - std::min(bytes, report.backfill_remaining_bytes());
}

}  // namespace

uint64_t get_committed_bytes(const pb::ServerReport& report) {
  return report.used_bytes() + report.reserved_space().unwritten_bytes();
}

uint64_t get_free_bytes(const pb::ServerReport& report) {
  // A server of version 1 accepts new data up to its capacity.
  return report.has_free_bytes()
             ? report.free_bytes()
             : report.capacity_bytes() - std::min(report.capacity_bytes(), report.used_bytes());
}

bool is_nearly_full(const pb::ServerReport& report) {
  const uint64_t committed_bytes = get_committed_bytes(report);
  return committed_bytes > kNearlyFullFraction * (committed_bytes + get_free_bytes(report));
}

SpaceStatus collect_space_status(const LeaderState& state, std::vector<std::string>& problems) {
  SpaceStatus status;
  const pb::ClusterMap& map = state.pool.get_map();
  // The map as if the servers that are down were gone for good.
  pb::ClusterMap survivors;
  *survivors.mutable_servers() = map.servers();
  std::vector<double> capacity_bytes(map.servers_size());
  double active_capacity_bytes = 0;
  // Unlike the used bytes, these omit leftover copies and include what a rebuild has yet to copy.
  uint64_t needed_bytes = 0;
  std::vector<std::string> full_names;
  std::vector<std::string> nearly_full_names;
  for (const auto& [name, server] : index_servers(map)) {
    const auto& report = state.pool.get_server(server).report;
    if (!map.servers(server).is_up()) {
      survivors.mutable_servers(server)->set_mode(pb::ServerEntry::REMOVED);
    } else if (report) {
      const uint64_t used_bytes = report->used_bytes();
      const uint64_t free_bytes = get_free_bytes(*report);
      status.used_bytes += used_bytes;
      const uint64_t reserved_bytes = report->reserved_space().unwritten_bytes();
      const uint64_t server_needed_bytes =
          (report->has_needed_bytes() ? report->needed_bytes() : used_bytes) +
          get_additional_reserved_bytes(*report);
      status.reserved_bytes += reserved_bytes;
      needed_bytes += server_needed_bytes;
      status.capacity_bytes += report->capacity_bytes();
      capacity_bytes[server] = report->capacity_bytes();
      if (map.servers(server).mode() == pb::ServerEntry::ACTIVE) {
        status.free_bytes += free_bytes;
        active_capacity_bytes += report->capacity_bytes();
      }
      if (lacks_rebuild_space(*report)) {
        problems.push_back(fmt::format("{}: the rebuild cannot finish: it needs {} bytes of {}",
                                       name, report->needed_bytes(), report->capacity_bytes()));
      } else if (get_additional_reserved_bytes(*report) > 0 &&
                 server_needed_bytes > kOvercommitFraction * report->capacity_bytes()) {
        problems.push_back(fmt::format(
            "{}: the reserved space does not fit, so writes may wait: it needs {} bytes of {}",
            name, server_needed_bytes, report->capacity_bytes()));
      }
      if (is_nearly_full(*report)) {
        (free_bytes == 0 ? full_names : nearly_full_names).push_back(name);
      }
    }
  }
  if (!full_names.empty()) {
    problems.push_back("the pool refuses new data, because these servers are full: " +
                       abbreviate_names(full_names));
  }
  if (!nearly_full_names.empty()) {
    problems.push_back("these servers have under 10% of their space left for new data: " +
                       abbreviate_names(nearly_full_names));
  }
  const RebuildSpace space = compute_rebuild_space(survivors, std::move(capacity_bytes));
  const double max_used_bytes = space.max_used_share * active_capacity_bytes;
  status.has_rebuild_space = !space.lacks_servers && needed_bytes <= max_used_bytes;
  status.is_above_data_limit = needed_bytes >= space.data_limit_share * active_capacity_bytes;
  if (needed_bytes > max_used_bytes && space.max_used_share < 1) {
    problems.push_back(fmt::format(
        "no room to rebuild after the loss of a machine: {} bytes are needed, and {:.0f} would fit",
        needed_bytes, max_used_bytes));
  }
  if (space.lacks_servers && !state.config.is_test_cluster) {
    problems.emplace_back("the loss of a machine would leave fewer than two servers");
  }
  return status;
}

}  // namespace flowdisk
