#include "manager/status/space_status.h"

#include "manager/status/pool_status.h"
#include "placement/capacity_factors.h"
#include "placement/rebuild_space.h"

namespace flowdisk {

std::vector<double> list_capacity_factors(const PoolMonitor& pool) {
  std::vector<IndexUsage> usages(pool.get_map().servers_size());
  for (ServerId server = 0; server < usages.size(); ++server) {
    if (const auto& report = pool.get_server(server).report) {
      usages[server] = decode_index_usage(*report);
    }
  }
  return compute_capacity_factors(pool.get_map(), usages);
}

std::optional<PoolSize> estimate_pool_size(const PoolMonitor& pool) {
  const pb::ClusterMap& map = pool.get_map();
  PoolSize size{.capacity_bytes = std::vector<double>(map.servers_size())};
  const std::vector<double> factors = list_capacity_factors(pool);
  double group_bytes = 0;
  double group_count = 0;
  for (ServerId server = 0; server < size.capacity_bytes.size(); ++server) {
    if (const auto& report = pool.get_server(server).report) {
      size.capacity_bytes[server] = factors[server] * report->capacity_bytes();
      if (map.servers(server).is_up()) {
        const bool is_exact = report->has_complete_group_count();
        group_bytes +=
            factors[server] * (is_exact ? report->complete_group_bytes() : report->used_bytes());
        group_count += is_exact ? report->complete_group_count() : count_memberships(map, server);
      }
    }
  }
  if (group_count == 0) {
    return std::nullopt;
  }
  size.data_bytes = 2 * map.groups_size() * group_bytes / group_count;
  return size;
}

uint64_t get_free_bytes(const pb::ServerReport& report) {
  // A server of version 1 accepts new data up to its capacity.
  return report.has_free_bytes()
             ? report.free_bytes()
             : report.capacity_bytes() - std::min(report.capacity_bytes(), report.used_bytes());
}

bool is_nearly_full(const pb::ServerReport& report) {
  const uint64_t taken_bytes = report.used_bytes() + report.reserved_bytes();
  return taken_bytes > kNearlyFullFraction * (taken_bytes + get_free_bytes(report));
}

SpaceStatus collect_space_status(const LeaderState& state, std::vector<std::string>& problems) {
  SpaceStatus status;
  const pb::ClusterMap& map = state.pool.get_map();
  // The map as if the servers that are down were gone for good.
  pb::ClusterMap survivors = map;
  std::vector<double> capacity_bytes(map.servers_size());
  const std::vector<double> factors = list_capacity_factors(state.pool);
  double active_capacity_bytes = 0;
  // Unlike the used bytes, these omit leftover copies and include what a rebuild has yet to copy.
  uint64_t needed_bytes = 0;
  for (const auto& [name, server] : index_servers(map)) {
    const auto& report = state.pool.get_server(server).report;
    if (!map.servers(server).is_up()) {
      survivors.mutable_servers(server)->set_mode(pb::ServerEntry::REMOVED);
    } else if (report) {
      const uint64_t used_bytes = report->used_bytes();
      const uint64_t free_bytes = get_free_bytes(*report);
      status.used_bytes += used_bytes;
      status.reserved_bytes += report->reserved_bytes();
      needed_bytes += static_cast<uint64_t>(
          factors[server] * (report->has_needed_bytes() ? report->needed_bytes() : used_bytes));
      status.capacity_bytes += report->capacity_bytes();
      capacity_bytes[server] = factors[server] * report->capacity_bytes();
      if (map.servers(server).mode() == pb::ServerEntry::ACTIVE) {
        status.free_bytes += free_bytes;
        active_capacity_bytes += capacity_bytes[server];
      }
      if (lacks_rebuild_space(*report)) {
        problems.push_back(fmt::format("{}: the rebuild cannot finish: it needs {} bytes of {}",
                                       name, report->needed_bytes(), report->capacity_bytes()));
      }
      if (is_nearly_full(*report)) {
        problems.push_back(fmt::format(
            "{}: {} bytes are used{}, and it {}", name, used_bytes,
            report->reserved_bytes() > 0 ? fmt::format(" and {} reserved", report->reserved_bytes())
                                         : "",
            free_bytes == 0 ? "refuses new data" : fmt::format("accepts {} more", free_bytes)));
        if (report->index_bytes() > kNearlyFullFraction * used_bytes / report->capacity_bytes() *
                                        report->index_capacity_bytes()) {
          problems.back() += fmt::format(
              "; its memory is the limit: the index takes {} bytes of {}, which counts as used "
              "space",
              report->index_bytes(), report->index_capacity_bytes());
        }
      }
    }
  }
  const RebuildSpace space = compute_rebuild_space(survivors, std::move(capacity_bytes));
  const double max_used_bytes = space.max_used_share * active_capacity_bytes;
  status.has_rebuild_space = !space.lacks_servers && needed_bytes <= max_used_bytes;
  status.is_above_data_limit = needed_bytes >= space.data_limit_bytes;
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
