#include "server/space/space_balancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "placement/rebuild_space.h"
#include "placement/space_balance.h"

namespace flowdisk {
namespace {

constexpr Duration kReviewInterval = 500ms;

}  // namespace

SpaceBalancer::SpaceBalancer(const ServerContext& context, PeerMonitor& monitor,
                             const SyncPlanner& planner)
    : context_(context), monitor_(monitor), planner_(planner) {
  earlier_used_bytes_.fill(context_.store.get_space_usage().used_bytes);
  update_data_limit();
  timer_.start_after(kReviewInterval);
}

void SpaceBalancer::update_data_limit() {
  const pb::ClusterMap& map = context_.maps.get_map();
  std::vector<double> capacity_bytes(map.servers_size());
  for (ServerId server = 0; server < capacity_bytes.size(); ++server) {
    capacity_bytes[server] = server == context_.maps.get_own_id()
                                 ? context_.store.get_space_usage().capacity_bytes
                                 : monitor_.get_peer(server).reply.capacity_bytes();
  }
  context_.data_limit.set_share(compute_rebuild_space(map, capacity_bytes).data_limit_share);
}

double SpaceBalancer::get_growth_bytes() const {
  return std::max(0.0, needed_data_bytes_ - earlier_data_bytes_.front());
}

void SpaceBalancer::describe_space(pb::ServerReport& report) const {
  const SpaceUsage usage = context_.store.get_space_usage();
  report.set_used_bytes(usage.used_bytes);
  report.set_capacity_bytes(usage.capacity_bytes);
  report.set_needed_bytes(needed_data_bytes_);
  report.set_free_bytes(context_.data_limit.compute_free_bytes());
  const ReservedSpace& reserved = context_.data_limit.get_reserved_space();
  if (const std::optional<uint64_t> sequence = reserved.get_sequence()) {
    pb::ReservedSpaceReport& space = *report.mutable_reserved_space();
    space.set_sequence(*sequence);
    space.set_unwritten_bytes(reserved.get_unwritten_bytes());
    // A report and the poll for the reservation that it admits take about two reviews together.
    // New data raises both figures, a join only the needed bytes, and a rebuild only the used ones.
    const double new_bytes =
        std::clamp(static_cast<double>(usage.used_bytes) - earlier_used_bytes_.front(), 0.0,
                   get_growth_bytes());
    space.set_reservable_bytes(std::max(0.0, report.free_bytes() - new_bytes));
  }
}

void SpaceBalancer::review_space() {
  update_data_limit();
  earlier_data_bytes_ = {earlier_data_bytes_.back(), needed_data_bytes_};
  earlier_used_bytes_ = {earlier_used_bytes_.back(),
                         static_cast<double>(context_.store.get_space_usage().used_bytes)};
  const auto schedule_review = [this] { timer_.start_after(kReviewInterval); };
  if (!compute_next_map()) {
    context_.data_limit.set_needed_bytes(needed_data_bytes_);
    schedule_review();
    return;
  }
  spdlog::info("moving groups to balance space: the store is {:.0f}% full",
               100 * context_.store.get_space_usage().get_used_share());
  context_.maps.propose([this] { return compute_next_map(); }, schedule_review);
}

std::vector<double> SpaceBalancer::estimate_group_bytes() {
  const pb::ClusterMap& map = context_.maps.get_map();
  std::vector<double> group_bytes(map.groups_size());
  uint64_t stored_bytes = 0;
  for (GroupId group = 0; group < group_bytes.size(); ++group) {
    stored_bytes += context_.store.get_group_bytes(group);
  }
  const double metadata_factor = static_cast<double>(context_.store.get_space_usage().used_bytes) /
                                 std::max<uint64_t>(1, stored_bytes);
  const ReservedSpace& reserved = context_.data_limit.get_reserved_space();
  needed_data_bytes_ = 0;
  for (GroupId group = 0; group < group_bytes.size(); ++group) {
    if (is_staying_member(map, map.groups(group), context_.maps.get_own_id())) {
      const double held_bytes = metadata_factor * context_.store.get_group_bytes(group);
      const double missing_bytes = planner_.estimate_missing_bytes(group);
      needed_data_bytes_ += held_bytes + missing_bytes;
      // The missing data of the reserved disks is in both, so their sum would cause needless moves.
      group_bytes[group] =
          held_bytes + std::max(missing_bytes, reserved.get_unwritten_bytes(group));
    }
  }
  return group_bytes;
}

std::optional<pb::ClusterMap> SpaceBalancer::compute_next_map() {
  std::vector<double> group_bytes = estimate_group_bytes();
  pb::PeerHeartbeatReply& own_report = monitor_.get_own_report();
  // No peer may take this server for emptier than it can become.
  own_report.set_needed_bytes(needed_data_bytes_ +
                              context_.data_limit.get_reserved_space().get_unwritten_bytes());
  own_report.set_used_bytes(context_.store.get_space_usage().used_bytes);
  own_report.set_capacity_bytes(context_.store.get_space_usage().capacity_bytes);

  const pb::ClusterMap& map = context_.maps.get_map();
  const ServerId own_id = context_.maps.get_own_id();
  // The peers' reports are up to two reviews old, and their groups grow as this server's do.
  const double growth_bytes = get_growth_bytes();
  std::vector<ServerSpace> spaces(map.servers_size());
  for (ServerId server = 0; server < spaces.size(); ++server) {
    if (map.servers(server).is_up()) {
      const auto& report = monitor_.get_space_report(server);
      if (report.capacity_bytes() == 0) {
        return std::nullopt;
      }
      spaces[server] = {report.needed_bytes() + (server == own_id ? 0 : growth_bytes),
                        report.capacity_bytes(), report.used_bytes()};
    }
  }
  spaces[own_id].needed_bytes = std::reduce(group_bytes.begin(), group_bytes.end());
  const OwnSpace own{.server = own_id,
                     .group_bytes = std::move(group_bytes),
                     .limit_share = context_.data_limit.get_share(),
                     .is_full = context_.store.get_space_usage().get_used_share() >= 1};
  return context_.maps.is_up() ? balance_space(map, own, std::move(spaces)) : std::nullopt;
}

}  // namespace flowdisk
