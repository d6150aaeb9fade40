#include "placement/server_weights.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "placement/group_reconciler.h"
#include "placement/home_assignment.h"
#include "placement/map_transitions.h"
#include "placement/planned_restart.h"
#include "placement/pool_version.h"

namespace flowdisk {
namespace {

/// Drives whose sizes differ by less get one weight.
constexpr double kSameSizeFactor = 1.03;
/// Above `kSameSizeFactor`, so that new weights are stable.
constexpr double kMaxFillFactor = 1.05;
/// Fine enough for the smallest device, and the largest one still fits `ServerEntry::weight`.
constexpr uint64_t kWeightUnitBytes = 256 * kKiB;

}  // namespace

std::vector<double> list_weights(const pb::ClusterMap& map) {
  std::vector<double> weights;
  double total = 0;
  int known_count = 0;
  for (const pb::ServerEntry& entry : map.servers()) {
    weights.push_back(entry.weight());
    if (entry.weight() > 0 && entry.mode() == pb::ServerEntry::ACTIVE) {
      total += entry.weight();
      ++known_count;
    }
  }
  std::ranges::replace(weights, 0, known_count > 0 ? total / known_count : 1);
  return weights;
}

std::optional<pb::ClusterMap> weigh_servers(const pb::ClusterMap& map,
                                            std::span<const uint64_t> capacity_bytes) {
  const std::vector<double> weights = list_weights(map);
  std::vector<ServerId> servers;
  for (ServerId server = 0; server < weights.size(); ++server) {
    if (map.servers(server).mode() == pb::ServerEntry::ACTIVE && map.servers(server).is_up()) {
      servers.push_back(server);
    }
  }
  const auto is_unknown = [&](ServerId server) {
    return capacity_bytes[server] < kWeightUnitBytes;
  };
  if (servers.empty() || std::ranges::any_of(servers, is_unknown) || !is_upgrade_finalized(map) ||
      std::ranges::any_of(map.servers(), is_restarting)) {
    return std::nullopt;
  }
  const auto get_fill = [&](ServerId server) { return weights[server] / capacity_bytes[server]; };
  const auto [emptiest, fullest] = std::ranges::minmax(servers, {}, get_fill);
  if (get_fill(fullest) <= kMaxFillFactor * get_fill(emptiest)) {
    return std::nullopt;
  }
  std::ranges::sort(servers, {}, [&](ServerId server) { return capacity_bytes[server]; });
  pb::ClusterMap next = advance_epoch(map);
  uint64_t class_bytes = 0;
  for (const ServerId server : servers) {
    if (capacity_bytes[server] > kSameSizeFactor * class_bytes) {
      class_bytes = capacity_bytes[server];
    }
    next.mutable_servers(server)->set_weight(
        std::min<uint64_t>(class_bytes / kWeightUnitBytes, UINT32_MAX));
    // The groups that it has moved away were those beyond its new share.
    next.mutable_servers(server)->clear_is_short_of_space();
  }
  rebalance_homes(next);
  reconcile_groups(map, next);
  return next;
}

std::vector<double> limit_rates_to_weights(const pb::ClusterMap& map, std::vector<double> rates) {
  struct WeightClass {
    double rate = 0;
    double weight = 0;

    double get_density() const { return rate / weight; }
  };
  const std::vector<double> weights = list_weights(map);
  std::map<double, WeightClass> classes;
  for (ServerId server = 0; server < rates.size(); ++server) {
    if (rates[server] > 0) {
      classes[weights[server]].rate += rates[server];
      classes[weights[server]].weight += weights[server];
    }
  }
  if (classes.size() < 2) {
    return rates;
  }
  const double lowest_density =
      std::ranges::min(std::views::values(classes), {}, &WeightClass::get_density).get_density();
  for (ServerId server = 0; server < rates.size(); ++server) {
    if (rates[server] > 0) {
      rates[server] *= lowest_density / classes[weights[server]].get_density();
    }
  }
  return rates;
}

}  // namespace flowdisk
