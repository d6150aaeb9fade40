#include "server/space_balancer.h"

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

void SpaceBalancer::review_space() {
  update_data_limit();
  earlier_needed_bytes_ = {earlier_needed_bytes_.back(), monitor_.get_own_report().needed_bytes()};
  const auto schedule_review = [this] { timer_.start_after(kReviewInterval); };
  if (!compute_next_map()) {
    context_.data_limit.set_needed_bytes(monitor_.get_own_report().needed_bytes());
    schedule_review();
    return;
  }
  spdlog::info("moving groups to balance space: the store is {:.0f}% full",
               100 * context_.store.get_space_usage().get_used_share());
  context_.maps.propose([this] { return compute_next_map(); }, schedule_review);
}

std::vector<double> SpaceBalancer::estimate_group_bytes() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  std::vector<double> group_bytes(map.groups_size());
  uint64_t stored_bytes = 0;
  for (GroupId group = 0; group < group_bytes.size(); ++group) {
    stored_bytes += context_.store.get_group_bytes(group);
  }
  const double metadata_factor = static_cast<double>(context_.store.get_space_usage().used_bytes) /
                                 std::max<uint64_t>(1, stored_bytes);
  for (GroupId group = 0; group < group_bytes.size(); ++group) {
    if (is_staying_member(map, map.groups(group), context_.maps.get_own_id())) {
      group_bytes[group] = metadata_factor * context_.store.get_group_bytes(group) +
                           planner_.estimate_missing_bytes(group);
    }
  }
  return group_bytes;
}

std::optional<pb::ClusterMap> SpaceBalancer::compute_next_map() {
  std::vector<double> group_bytes = estimate_group_bytes();
  pb::PeerHeartbeatReply& own_report = monitor_.get_own_report();
  own_report.set_needed_bytes(std::reduce(group_bytes.begin(), group_bytes.end()));
  own_report.set_used_bytes(context_.store.get_space_usage().used_bytes);
  own_report.set_capacity_bytes(context_.store.get_space_usage().capacity_bytes);

  const pb::ClusterMap& map = context_.maps.get_map();
  const ServerId own_id = context_.maps.get_own_id();
  // The peers' reports are up to two reviews old, and their groups grow as this server's do.
  const double growth_bytes =
      std::max(0.0, own_report.needed_bytes() - earlier_needed_bytes_.front());
  std::vector<ServerSpace> spaces(map.servers_size());
  for (ServerId server = 0; server < spaces.size(); ++server) {
    if (map.servers(server).is_up()) {
      const auto& report = server == own_id ? own_report : monitor_.get_peer(server).reply;
      if (report.capacity_bytes() == 0) {
        return std::nullopt;
      }
      spaces[server] = {report.needed_bytes() + (server == own_id ? 0 : growth_bytes),
                        report.capacity_bytes(), report.used_bytes()};
    }
  }
  const OwnSpace own{.server = own_id,
                     .group_bytes = std::move(group_bytes),
                     .limit_share = context_.data_limit.get_share(),
                     .is_full = context_.store.get_space_usage().get_used_share() >= 1};
  return context_.maps.is_up() ? balance_space(map, own, std::move(spaces)) : std::nullopt;
}

}  // namespace flowdisk
