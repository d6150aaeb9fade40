#include "server/space/data_limit.h"

#include <algorithm>

#include "placement/pool_version.h"

namespace flowdisk {
namespace {

/// Above the limit, the sum over the groups is computed this often at most.
constexpr Duration kResultLifetime = 2ms;

}  // namespace

bool DataLimit::is_first_pool_version() const {
  return maps_.get_map().pool_version() < kSecondPoolVersion;
}

double DataLimit::compute_home_share(bool needs_full_copy) const {
  const pb::ClusterMap& map = maps_.get_map();
  double stored_bytes = 0;
  double omitted_bytes = 0;
  for (int group = 0; group < map.groups_size(); ++group) {
    const auto bytes = static_cast<double>(store_.get_group_bytes(group));
    stored_bytes += bytes;
    const pb::Member* member = maps_.find_own_member(group);
    const bool is_counted = is_home_server(map.groups(group), maps_.get_own_id()) &&
                            (!needs_full_copy || (member != nullptr && is_full_copy(*member)));
    omitted_bytes += is_counted ? 0 : bytes;
  }
  return store_.get_space_usage().get_used_share() *
         (1 - omitted_bytes / std::max(1.0, stored_bytes));
}

uint64_t DataLimit::compute_free_bytes() const {
  const SpaceUsage usage = store_.get_space_usage();
  const double home_share = compute_home_share(/*needs_full_copy=*/true);
  const double taken_share = std::max(usage.get_used_share(), needed_bytes_ / usage.capacity_bytes);
  return static_cast<uint64_t>(std::max(0.0, std::min(share_ - home_share, 1 - taken_share)) *
                               static_cast<double>(usage.capacity_bytes));
}

bool DataLimit::is_reached() {
  if (const SpaceUsage usage = store_.get_space_usage();
      usage.get_used_share() < share_ && needed_bytes_ < usage.capacity_bytes) {
    return false;
  }
  if (const Time now = loop_.now(); now >= expiry_) {
    was_reached_ = compute_free_bytes() == 0;
    expiry_ = now + kResultLifetime;
  }
  return was_reached_;
}

}  // namespace flowdisk
