#include "manager/pool/layout_planner.h"

#include <spdlog/spdlog.h>

#include "manager/rates/admission.h"
#include "placement/group_sets.h"
#include "placement/server_weights.h"

namespace flowdisk {
namespace {

constexpr Duration kReviewInterval = 5s;
/// A drive with more groups gets more requests, and saturates first. Weights that leave less of the
/// pool's IOPS, as for one large drive among small ones, wait until the space is needed.
constexpr double kMinKeptIopsShare = 0.7;
constexpr double kMaxUnweightedUsedShare = 0.4;

}  // namespace

LayoutPlanner::LayoutPlanner(LeaderState& state)
    : state_(state), review_timer_(state.loop, [this] { review_map(); }) {
  previous_server_count_ = state.pool.get_map().servers_size();
  review_timer_.start_after(kReviewInterval);
}

void LayoutPlanner::review_map() {
  // Servers that are added together lead to one change.
  const int server_count = state_.pool.get_map().servers_size();
  if (std::exchange(previous_server_count_, server_count) != server_count ||
      !plan_change(state_.pool.get_map())) {
    review_timer_.start_after(kReviewInterval);
    return;
  }
  state_.pool.change_map([this](const pb::ClusterMap& map) { return plan_change(map); },
                         [this](const Result<>& result) {
                           if (const pb::ClusterMap& map = state_.pool.get_map(); result) {
                             spdlog::info("adapted the layout: {} groups, of which {} are moving",
                                          map.groups_size(), summarize_groups(map).moving_count);
                           }
                           review_timer_.start_after(kReviewInterval);
                         });
}

Result<pb::ClusterMap> LayoutPlanner::plan_change(const pb::ClusterMap& map) const {
  std::optional<pb::ClusterMap> next = plan_weights(map);
  if (!next) {
    next = add_group_set(map, state_.config.layout.group_count);
  }
  if (!next) {
    return make_error(ErrorCode::kConflict, "the layout of map epoch {} stays", map.epoch());
  }
  return std::move(*next);
}

std::optional<pb::ClusterMap> LayoutPlanner::plan_weights(const pb::ClusterMap& map) const {
  std::vector<uint64_t> capacity_bytes(map.servers_size());
  bool needs_space = false;
  for (ServerId server = 0; server < capacity_bytes.size(); ++server) {
    if (const auto& report = state_.pool.get_server(server).report) {
      capacity_bytes[server] = report->capacity_bytes();
      needs_space |= report->used_bytes() > kMaxUnweightedUsedShare * report->capacity_bytes();
    }
  }
  std::optional<pb::ClusterMap> next =
      state_.pool.is_measured() ? weigh_servers(map, capacity_bytes) : std::nullopt;
  if (!next) {
    return std::nullopt;
  }
  const double present_iops = compute_capacity_iops(state_);
  const double next_iops = predict_capacity_iops(state_, *next);
  const bool is_affordable =
      next_iops >= present_iops ||
      (check_reservations_fit(state_.catalog.get_total_reservation(), next_iops) &&
       (needs_space || next_iops >= kMinKeptIopsShare * present_iops));
  return is_affordable ? std::move(next) : std::nullopt;
}

}  // namespace flowdisk
