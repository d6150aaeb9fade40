#include "server/repair/torn_write_recovery.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace flowdisk {
namespace {

constexpr Duration kAttemptInterval = 100ms;
constexpr Duration kWarningDelay = 10s;

bool replaces_torn_extent(const Extent& /*incoming*/, const Extent& local) { return local.is_torn; }

}  // namespace

TornWriteRecovery::TornWriteRecovery(const ServerContext& context, PeerLinks& links)
    : context_(context), links_(links) {
  for (const StoredRange& torn : context.store.list_torn_ranges()) {
    groups_[torn.group].ranges.push_back(torn);
  }
  attempt_timer_.start_soon();
  warning_timer_.start_after(kWarningDelay);
}

void TornWriteRecovery::log_waiting_groups() const {
  for (const auto& [index, group] : groups_) {
    if (const pb::Member* member = context_.maps.find_own_member(index);
        member != nullptr && is_full_copy(*member)) {
      spdlog::warn(
          "group {} has sectors whose last write is torn or damaged; their reads wait until "
          "every server that may hold it has returned or is abandoned",
          index);
    }
  }
}

void TornWriteRecovery::start_attempts() {
  // An attempt may wait for a server that the new map has abandoned.
  if (const Epoch epoch = context_.maps.get_map().epoch();
      std::exchange(map_epoch_, epoch) != epoch) {
    for (auto& [index, group] : groups_) {
      group.resolver.reset();
    }
  }
  for (auto group = groups_.begin(); group != groups_.end();) {
    group = group->second.resolver || start_attempt(group->first, group->second)
                ? std::next(group)
                : groups_.erase(group);
  }
  if (!groups_.empty()) {
    attempt_timer_.start_after(kAttemptInterval);
  }
}

bool TornWriteRecovery::start_attempt(GroupId index, Group& group) {
  std::map<ExtentKey, Extent> extents;
  for (const auto& [group_index, disk, range] : group.ranges) {
    context_.store.visit_in_doubt_extents(create_key_range(index, disk, range),
                                          [&](const Extent& extent) {
                                            if (extent.is_torn) {
                                              extents[{disk, extent.range.offset}] = extent;
                                            }
                                            return true;
                                          });
  }
  // This process's join has changed the group epoch, so a host that still waits for one of these
  // writes sends it again. On any other member, the synchronization replaces them.
  const pb::Member* member = context_.maps.find_own_member(index);
  if (extents.empty() || member == nullptr || !is_full_copy(*member)) {
    return !extents.empty();
  }
  const auto values = std::views::values(extents);
  group.resolver = std::make_unique<LostWriteResolver>(
      context_, links_, CopySource{.group = index, .server = context_.maps.get_own_id()},
      replaces_torn_extent, std::deque(values.begin(), values.end()),
      [&group](bool) { group.resolver.reset(); });
  return true;
}

}  // namespace flowdisk
