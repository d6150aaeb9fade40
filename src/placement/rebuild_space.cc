#include "placement/rebuild_space.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <optional>
#include <ranges>
#include <string>

#include "placement/machines.h"

namespace flowdisk {
namespace {

constexpr double kDataLimitFactor = 0.95;
/// Where whole groups take more than `kDataLimitFactor` leaves, the writes in flight need this.
constexpr double kWholeGroupFactor = 0.98;
constexpr int kBisectionStepCount = 40;

/// Servers that fail together.
using ServerSet = std::vector<ServerId>;
using Partition = std::vector<ServerSet>;
/// Indexed by server.
using Capacities = std::vector<double>;

/// Returns the active servers by failure domain, if there are several, and then by machine. On one
/// machine, each server is a set.
std::vector<Partition> list_partitions(const pb::ClusterMap& map, Partition all_machines) {
  // Keyed by a failure domain's name, or by the first server of a machine that has none.
  std::map<std::pair<std::string, ServerId>, ServerSet> domains;
  Partition machines;
  Partition servers;
  for (ServerSet& machine : all_machines) {
    std::erase_if(machine, [&](ServerId server) {
      return map.servers(server).mode() != pb::ServerEntry::ACTIVE;
    });
    for (const ServerId server : machine) {
      const std::string domain = get_normalized_domain(map.servers(server));
      domains[{domain, domain.empty() ? machine.front() : 0}].push_back(server);
      servers.push_back({server});
    }
    if (!machine.empty()) {
      machines.push_back(std::move(machine));
    }
  }
  std::vector<Partition> partitions;
  if (domains.size() > 1) {
    std::ranges::move(std::views::values(domains), std::back_inserter(partitions.emplace_back()));
  }
  partitions.push_back(std::move(machines.size() > 1 ? machines : servers));
  return partitions;
}

void estimate_unknown_capacities(Capacities& capacities) {
  const auto known_count = std::ssize(capacities) - std::ranges::count(capacities, 0);
  const double total_bytes = std::reduce(capacities.begin(), capacities.end());
  std::ranges::replace(capacities, 0, known_count > 0 ? total_bytes / known_count : 1);
}

double sum_capacities(const ServerSet& set, const Capacities& capacities) {
  return std::accumulate(set.begin(), set.end(), 0.0,
                         [&](double sum, ServerId server) { return sum + capacities[server]; });
}

struct PartitionSize {
  size_t server_count = 0;
  double total_bytes = 0;
  /// Of the largest and the second largest set.
  std::array<double, 2> largest_bytes{};
};

PartitionSize measure_partition(const Partition& partition, const Capacities& capacities) {
  PartitionSize size;
  for (const ServerSet& set : partition) {
    const double bytes = sum_capacities(set, capacities);
    size.server_count += set.size();
    size.total_bytes += bytes;
    auto& [first, second] = size.largest_bytes;
    second = std::max(second, std::min(first, bytes));
    first = std::max(first, bytes);
  }
  return size;
}

/// Each group has one of its copies outside any one set.
double compute_mirrored_bytes(double total_bytes, double largest_set_bytes) {
  return std::min(total_bytes, 2 * (total_bytes - largest_set_bytes));
}

double compute_mirrored_bytes(const std::vector<Partition>& partitions,
                              const Capacities& capacities) {
  return std::ranges::min(partitions | std::views::transform([&](const Partition& partition) {
                            const PartitionSize size = measure_partition(partition, capacities);
                            return compute_mirrored_bytes(size.total_bytes, size.largest_bytes[0]);
                          }));
}

struct Losses {
  /// Both copies of the data that fit after the worst loss that leaves two servers.
  std::optional<double> remaining_bytes;
  bool lacks_servers = false;
  /// After the loss that leaves the fewest servers, but two at least.
  size_t remaining_server_count = std::numeric_limits<size_t>::max();
};

Losses evaluate_losses(const std::vector<Partition>& partitions, const Capacities& capacities) {
  Losses losses;
  for (const Partition& partition : partitions) {
    const PartitionSize size = measure_partition(partition, capacities);
    for (const ServerSet& lost : partition) {
      if (size.server_count - lost.size() < 2) {
        losses.lacks_servers = true;
        continue;
      }
      losses.remaining_server_count =
          std::min(losses.remaining_server_count, size.server_count - lost.size());
      const double lost_bytes = sum_capacities(lost, capacities);
      double bytes = size.total_bytes - lost_bytes;
      if (partition.size() > 2) {
        bytes = compute_mirrored_bytes(
            bytes, size.largest_bytes[lost_bytes < size.largest_bytes[0] ? 0 : 1]);
      }
      losses.remaining_bytes = std::min(losses.remaining_bytes.value_or(bytes), bytes);
    }
  }
  return losses;
}

/// Reduces each set to at most `max_set_bytes`, at the expense of its largest servers.
Capacities clip_sets(Partition partition, Capacities capacities, double max_set_bytes) {
  for (ServerSet& set : partition) {
    std::ranges::sort(set, {}, [&](ServerId server) { return capacities[server]; });
    double remaining_bytes = max_set_bytes;
    size_t remaining_count = set.size();
    for (const ServerId server : set) {
      capacities[server] = std::min(capacities[server], remaining_bytes / remaining_count--);
      remaining_bytes -= capacities[server];
    }
  }
  return capacities;
}

/// Returns the most even capacities with which `rebuild_bytes` still fit after each loss.
Capacities find_usable_capacities(const std::vector<Partition>& partitions,
                                  const Capacities& capacities, double rebuild_bytes) {
  const Partition& sets = partitions.front();
  double low_bytes = 0;
  double high_bytes = measure_partition(sets, capacities).largest_bytes[0];
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const double middle_bytes = std::midpoint(low_bytes, high_bytes);
    // The tolerance covers the rounding of sums.
    const bool fits =
        evaluate_losses(partitions, clip_sets(sets, capacities, middle_bytes)).remaining_bytes >=
        rebuild_bytes * (1 - 1e-12);
    (fits ? high_bytes : low_bytes) = middle_bytes;
  }
  return clip_sets(sets, capacities, high_bytes);
}

/// Returns the mean over the highest number of copies of groups on `server_count` servers.
double compute_group_evenness(const pb::ClusterMap& map, size_t server_count) {
  const double mean_count = 2.0 * map.groups_size() / static_cast<double>(server_count);
  return mean_count / std::ceil(mean_count);
}

}  // namespace

RebuildSpace compute_rebuild_space(const pb::ClusterMap& map, std::vector<double> capacity_bytes) {
  estimate_unknown_capacities(capacity_bytes);
  const std::vector<Partition> partitions = list_partitions(map, list_machines(map));
  const Losses losses = evaluate_losses(partitions, capacity_bytes);
  RebuildSpace space;
  space.lacks_servers = losses.lacks_servers;
  Capacities usable_bytes = capacity_bytes;
  if (const std::optional<double> bytes = losses.remaining_bytes) {
    usable_bytes = find_usable_capacities(partitions, capacity_bytes, *bytes);
    const PartitionSize size = measure_partition(partitions[0], capacity_bytes);
    // A substitute takes whole groups. The limit applies to the server that has the most of them.
    const double evenness = compute_group_evenness(map, losses.remaining_server_count);
    const double limit_factor =
        std::min(kDataLimitFactor,
                 kWholeGroupFactor * evenness / compute_group_evenness(map, size.server_count));
    space.max_used_share = evenness * *bytes / size.total_bytes;
    space.data_limit_share =
        limit_factor * *bytes / measure_partition(partitions[0], usable_bytes).total_bytes;
  }
  std::ranges::transform(usable_bytes, capacity_bytes, std::back_inserter(space.usable_shares),
                         std::divides());
  space.data_limit_bytes =
      space.data_limit_share * compute_mirrored_bytes(partitions, usable_bytes);
  return space;
}

double compute_mirrored_capacity(const pb::ClusterMap& map,
                                 std::vector<std::vector<ServerId>> machines,
                                 std::vector<double> capacity_bytes) {
  estimate_unknown_capacities(capacity_bytes);
  return compute_mirrored_bytes(list_partitions(map, std::move(machines)), capacity_bytes);
}

}  // namespace flowdisk
