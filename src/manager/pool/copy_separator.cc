#include "manager/pool/copy_separator.h"

#include <spdlog/spdlog.h>

#include "manager/status/space_status.h"
#include "placement/copy_separation.h"
#include "placement/machines.h"

namespace flowdisk {
namespace {

constexpr Duration kReviewInterval = 5s;

}  // namespace

CopySeparator::CopySeparator(EventLoop& loop, PoolMonitor& pool)
    : pool_(pool), review_timer_(loop, [this] { review_map(); }) {
  review_timer_.start_after(kReviewInterval);
}

void CopySeparator::review_map() {
  if (count_colocated_groups(pool_.get_map()) == 0 || !plan_moves(pool_.get_map())) {
    review_timer_.start_after(kReviewInterval);
    return;
  }
  pool_.change_map([this](const pb::ClusterMap& map) { return plan_moves(map); },
                   [this](const Result<>& result) {
                     if (result) {
                       spdlog::info("moving {} groups whose copies are on one machine",
                                    summarize_groups(pool_.get_map()).moving_count);
                     }
                     review_timer_.start_after(kReviewInterval);
                   });
}

Result<pb::ClusterMap> CopySeparator::plan_moves(const pb::ClusterMap& map) const {
  std::vector<ServerSpace> spaces(map.servers_size());
  const std::vector<double> factors = list_capacity_factors(pool_);
  for (ServerId server = 0; server < std::min(spaces.size(), factors.size()); ++server) {
    if (const auto& report = pool_.get_server(server).report) {
      spaces[server] = {.needed_bytes = static_cast<double>(report->used_bytes()),
                        .capacity_bytes = static_cast<double>(report->capacity_bytes())};
      spaces[server].scale_sizes(factors[server]);
    }
  }
  if (auto next = pool_.is_measured() ? separate_copies(map, std::move(spaces)) : std::nullopt) {
    return std::move(*next);
  }
  return make_error(ErrorCode::kConflict, "no group can move in map epoch {}", map.epoch());
}

}  // namespace flowdisk
