#include "server/space/space_balancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "placement/space_balance.h"

namespace flowdisk {
namespace {

constexpr Duration kReviewInterval = 500ms;
/// Machines of one model differ slightly in their memory.
constexpr double kMemoryTolerance = 0.02;

/// Indexed by server: it is a member without a full copy in some group.
std::vector<bool> find_copying_servers(const pb::ClusterMap& map) {
  std::vector<bool> is_copying(map.servers_size());
  for (const pb::Group& group : map.groups()) {
    for (const pb::Member& member : group.members()) {
      is_copying[member.server()] = is_copying[member.server()] || !is_full_copy(member);
    }
  }
  return is_copying;
}

/// A server learns the size of a group only once it copies it, and its report is older than the
/// map. So a server that has yet to copy a group counts as needing at least the mean size of
/// `group_bytes` for each of its groups.
void add_unreported_groups(const pb::ClusterMap& map, std::span<const double> group_bytes,
                           ServerId own_id, const std::vector<bool>& is_copying,
                           std::vector<ServerSpace>& spaces) {
  std::vector<int> group_counts(spaces.size());
  for (const pb::Group& group : map.groups()) {
    for (const pb::Member& member : group.members()) {
      group_counts[member.server()] += is_staying_member(map, group, member.server()) ? 1 : 0;
    }
  }
  const double mean_bytes =
      std::reduce(group_bytes.begin(), group_bytes.end()) / std::max(1, group_counts[own_id]);
  for (ServerId server = 0; server < spaces.size(); ++server) {
    if (is_copying[server] && spaces[server].capacity_bytes > 0) {
      spaces[server].needed_bytes =
          std::max(spaces[server].needed_bytes, group_counts[server] * mean_bytes);
    }
  }
}

}  // namespace

SpaceBalancer::SpaceBalancer(const ServerContext& context, PeerMonitor& monitor,
                             SyncPlanner& planner, const ExtentCollector& collector)
    : context_(context), monitor_(monitor), planner_(planner), collector_(collector) {
  context_.data_limit.set_outdated_bytes_source(
      std::bind_front(&SyncPlanner::estimate_outdated_bytes, &planner));
  update_data_limit();
  timer_.start_after(kReviewInterval);
}

void SpaceBalancer::update_data_limit() {
  const pb::ClusterMap& map = context_.maps.get_map();
  std::vector<double> capacity_bytes(map.servers_size());
  const std::vector<double> factors = monitor_.list_capacity_factors();
  const double min_equal_index_bytes =
      (1 - kMemoryTolerance) * context_.store.get_space_usage().index_capacity_bytes;
  is_limit_estimated_ = false;
  is_limit_reduced_ = context_.store.get_space_usage().is_capacity_reduced;
  for (ServerId server = 0; server < capacity_bytes.size(); ++server) {
    capacity_bytes[server] = server == context_.maps.get_own_id()
                                 ? context_.store.get_space_usage().capacity_bytes
                                 : monitor_.get_peer(server).reply.capacity_bytes();
    if (server != context_.maps.get_own_id() &&
        map.servers(server).mode() == pb::ServerEntry::ACTIVE) {
      is_limit_estimated_ |= capacity_bytes[server] == 0;
      const pb::PeerHeartbeatReply& reply = monitor_.get_peer(server).reply;
      // Tombstones that await a merge lower the factor of a peer with less memory for a while.
      is_limit_reduced_ |=
          reply.is_capacity_reduced() ||
          (factors[server] < 1 && reply.index_capacity_bytes() < min_equal_index_bytes);
    }
    if (capacity_bytes[server] == 0) {
      capacity_bytes[server] = map.servers(server).capacity_bytes();
    }
    capacity_bytes[server] *= factors[server];
  }
  if (context_.data_limit.has_rebuild_reserve()) {
    rebuild_space_ = compute_rebuild_space(map, std::move(capacity_bytes));
  } else {
    rebuild_space_ = {.usable_shares = std::vector<double>(capacity_bytes.size(), 1)};
  }
  context_.data_limit.set_share(rebuild_space_.get_limit_share(context_.maps.get_own_id()));
}

void SpaceBalancer::report_space(pb::ServerReport& report, bool has_unmerged_tombstones) {
  const SpaceUsage usage = context_.store.get_space_usage();
  ReservedSpace& reserved = context_.data_limit.get_reserved_space();
  report.set_used_bytes(usage.used_bytes);
  report.set_reserved_bytes(reserved.get_unwritten_bytes());
  report.set_capacity_bytes(usage.capacity_bytes);
  report.set_stored_bytes(usage.stored_bytes);
  report.set_index_bytes(usage.index_bytes);
  report.set_index_capacity_bytes(usage.index_capacity_bytes);
  report.set_needed_bytes(monitor_.get_own_report().needed_bytes());
  report.set_free_bytes(context_.data_limit.compute_free_bytes());
  report.set_home_bytes(context_.data_limit.compute_home_share(/*needs_full_copy=*/true) *
                        usage.capacity_bytes);
  // An earlier process or a copy may have left such tombstones on a backfilling member.
  if (has_unmerged_tombstones ||
      find_copying_servers(context_.maps.get_map())[context_.maps.get_own_id()]) {
    report.set_unmerged_tombstone_bytes(usage.tombstone_bytes);
  }
  // A purge is irreversible, so the manager gets the limit's upper bound instead of an estimate.
  report.set_data_limit_bytes((is_limit_estimated_ ? 1 : context_.data_limit.get_share()) *
                              usage.capacity_bytes);
  report.set_is_limit_reduced(is_limit_reduced_);
  report.set_has_collection_backlog(collector_.has_backlog());
  uint64_t complete_bytes = 0;
  uint64_t unwritten_bytes = 0;
  uint32_t complete_count = 0;
  for (int group = 0; group < context_.maps.get_map().groups_size(); ++group) {
    if (const pb::Member* member = context_.maps.find_own_member(group);
        member != nullptr && is_full_copy(*member)) {
      complete_bytes += context_.store.get_group_bytes(group);
      unwritten_bytes += reserved.get_unwritten_bytes(group);
      ++complete_count;
    }
  }
  report.set_complete_group_bytes(compute_metadata_factor() * complete_bytes + unwritten_bytes);
  report.set_complete_group_count(complete_count);
  if (const auto request = std::exchange(usage_request_, std::nullopt)) {
    auto& usages = *report.mutable_disk_usages()->mutable_used_bytes();
    for (const DiskId disk : request->disks()) {
      if (const uint64_t used_bytes = context_.store.get_disk_used_bytes(disk); used_bytes > 0) {
        usages[disk] = used_bytes;
      }
    }
    report.mutable_disk_usages()->set_discarded_bytes(count_discarded_bytes(*request));
  }
}

uint64_t SpaceBalancer::count_discarded_bytes(const pb::DiskUsageRequest& request) const {
  const absl::flat_hash_set<DiskId> requested_disks(request.disks().begin(), request.disks().end());
  const LayerRegistry& layers = context_.access.get_layers();
  uint64_t byte_count = 0;
  for (const DiskId disk : layers.list_disks()) {
    const pb::LayerTable& table = layers.get_table(disk);
    if (!is_released(table, kMaxLayer) || requested_disks.contains(disk)) {
      continue;
    }
    const LayerId first_layer = find_lowest_hidden_layer(table, kMaxLayer);
    for (int group = 0; group < context_.maps.get_map().groups_size(); ++group) {
      byte_count += count_layer_bytes(context_.store, group, disk, first_layer);
    }
  }
  // The reservation of a successor may arrive before the release of these layers.
  byte_count -=
      std::min(byte_count, context_.data_limit.get_reserved_space().count_inherited_bytes());
  return compute_metadata_factor() * byte_count;
}

void SpaceBalancer::review_space() {
  earlier_needed_bytes_ = {earlier_needed_bytes_.back(), monitor_.get_own_report().needed_bytes()};
  const auto schedule_review = [this] { timer_.start_after(kReviewInterval); };
  if (!compute_next_map()) {
    context_.data_limit.set_needed_bytes(
        monitor_.get_own_report().needed_bytes() -
        context_.data_limit.get_reserved_space().get_unwritten_bytes());
    planner_.approve_copies();
    schedule_review();
    return;
  }
  spdlog::info("moving groups to balance space: the store is {:.0f}% full",
               100 * context_.store.get_space_usage().get_used_share());
  context_.maps.propose([this] { return compute_next_map(); }, schedule_review);
}

uint64_t SpaceBalancer::count_data_bytes() const {
  uint64_t stored_bytes = 0;
  for (int group = 0; group < context_.maps.get_map().groups_size(); ++group) {
    stored_bytes += context_.store.get_group_bytes(group);
  }
  return stored_bytes;
}

double SpaceBalancer::compute_metadata_factor() const {
  return static_cast<double>(context_.store.get_space_usage().used_bytes) /
         std::max<uint64_t>(1, count_data_bytes());
}

std::vector<double> SpaceBalancer::estimate_group_bytes(double capacity_factor) const {
  const pb::ClusterMap& map = context_.maps.get_map();
  const ServerId own_id = context_.maps.get_own_id();
  std::vector<double> group_bytes(map.groups_size());
  const double metadata_factor = compute_metadata_factor();
  ReservedSpace& reserved = context_.data_limit.get_reserved_space();
  // The missing data of the disks with reserved space counts as unwritten. Striping gives them
  // about the same share of each group.
  const double thin_share = 1 - static_cast<double>(reserved.get_written_bytes()) /
                                    std::max<uint64_t>(1, count_data_bytes());
  for (GroupId group = 0; group < group_bytes.size(); ++group) {
    // A server that is about to rejoin is no member yet, and must not look empty.
    if (is_home_server(map.groups(group), own_id) ||
        is_staying_member(map, map.groups(group), own_id)) {
      group_bytes[group] = metadata_factor * context_.store.get_group_bytes(group) +
                           thin_share * planner_.estimate_missing_bytes(group) / capacity_factor +
                           reserved.get_unwritten_bytes(group);
    }
  }
  return group_bytes;
}

std::optional<pb::ClusterMap> SpaceBalancer::compute_next_map() {
  update_data_limit();
  const ServerId own_id = context_.maps.get_own_id();
  const SpaceUsage usage = context_.store.get_space_usage();
  const std::vector<double> factors = monitor_.list_capacity_factors();
  std::vector<double> group_bytes = estimate_group_bytes(factors[own_id]);
  pb::PeerHeartbeatReply& own_report = monitor_.get_own_report();
  own_report.set_needed_bytes(std::reduce(group_bytes.begin(), group_bytes.end()));
  own_report.set_used_bytes(usage.used_bytes);
  own_report.set_capacity_bytes(usage.capacity_bytes);
  own_report.set_is_capacity_reduced(usage.is_capacity_reduced);
  own_report.set_stored_bytes(usage.stored_bytes);
  own_report.set_index_bytes(usage.index_bytes);
  own_report.set_index_capacity_bytes(usage.index_capacity_bytes);

  const pb::ClusterMap& map = context_.maps.get_map();
  // The peers' reports are up to two reviews old, and their groups grow as this server's do,
  // unless this server alone has got new groups.
  const std::vector<bool> is_copying = find_copying_servers(map);
  const double growth_bytes =
      factors[own_id] * std::max(0.0, own_report.needed_bytes() - earlier_needed_bytes_.front());
  std::vector<ServerSpace> spaces(map.servers_size());
  for (ServerId server = 0; server < spaces.size(); ++server) {
    if (map.servers(server).is_up()) {
      const auto& report = server == own_id ? own_report : monitor_.get_peer(server).reply;
      if (report.capacity_bytes() == 0) {
        return std::nullopt;
      }
      const bool has_grown = server != own_id && (is_copying[server] || !is_copying[own_id]);
      spaces[server] = {report.needed_bytes(), report.capacity_bytes(), report.used_bytes(),
                        rebuild_space_.usable_shares[server]};
      spaces[server].scale_sizes(factors[server]);
      spaces[server].needed_bytes += has_grown ? growth_bytes : 0;
    }
  }
  for (double& bytes : group_bytes) {
    bytes *= factors[own_id];
  }
  add_unreported_groups(map, group_bytes, own_id, is_copying, spaces);
  const OwnSpace own{.server = own_id,
                     .group_bytes = std::move(group_bytes),
                     .limit_share = rebuild_space_.data_limit_share,
                     .is_full = usage.get_used_share() >= 1};
  return context_.maps.is_up() ? balance_space(map, own, std::move(spaces)) : std::nullopt;
}

}  // namespace flowdisk
