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

void DataLimit::set_needed_bytes(double needed_bytes) {
  needed_bytes_ =
      is_first_pool_version() ? 0 : needed_bytes - compute_outdated_bytes(store_.get_space_usage());
}

SpaceUsage DataLimit::get_committed_usage() {
  SpaceUsage usage = store_.get_space_usage();
  usage.used_bytes += reserved_.get_unwritten_bytes();
  return usage;
}

double DataLimit::compute_home_share(bool needs_full_copy) {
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
  const SpaceUsage usage = store_.get_space_usage();
  return usage.get_used_share() * (1 - omitted_bytes / std::max(1.0, stored_bytes)) +
         static_cast<double>(reserved_.get_unwritten_home_bytes()) / usage.capacity_bytes;
}

uint64_t DataLimit::compute_outdated_bytes(const SpaceUsage& usage) {
  const pb::ClusterMap& map = maps_.get_map();
  uint64_t byte_count = 0;
  for (int group = 0; group < map.groups_size(); ++group) {
    if (const pb::Member* member = maps_.find_own_member(group);
        (member == nullptr || !is_full_copy(*member)) &&
        is_home_server(map.groups(group), maps_.get_own_id())) {
      byte_count += estimate_outdated_bytes_(group);
    }
  }
  // The catch-up may take a second quarter, and the writes in flight the rest.
  return std::min(byte_count, (usage.max_used_bytes - usage.capacity_bytes) / 4);
}

double DataLimit::compute_headroom_bytes() {
  const SpaceUsage usage = store_.get_space_usage();
  const auto capacity_bytes = static_cast<double>(usage.capacity_bytes);
  const double home_share = compute_home_share(/*needs_full_copy=*/true);
  const double taken_bytes =
      std::max<double>(usage.used_bytes - compute_outdated_bytes(usage), needed_bytes_) +
      reserved_.get_unwritten_bytes();
  return std::min((share_ - home_share) * capacity_bytes, capacity_bytes - taken_bytes);
}

bool DataLimit::is_reached() {
  if (const SpaceUsage usage = get_committed_usage();
      usage.get_used_share() < share_ &&
      needed_bytes_ + reserved_.get_unwritten_bytes() < usage.capacity_bytes) {
    return false;
  }
  if (const Time now = loop_.now(); now >= expiry_) {
    was_reached_ = compute_free_bytes() == 0;
    expiry_ = now + kResultLifetime;
  }
  return was_reached_;
}

}  // namespace flowdisk
