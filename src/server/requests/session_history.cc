#include "server/requests/session_history.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// The fences of 120,000 disks then still fit into one frame.
constexpr size_t kMaxWatermarkCount = 3;

}  // namespace

void SessionHistory::raise_fence(DiskId disk, Session session, Session predecessor) {
  const Session fence = store_.get_fence(disk);
  if (session > fence) {
    predecessor = std::max(predecessor, fence);
  } else {
    predecessor = std::max(session == fence ? predecessor : session, get_predecessor(disk));
  }
  store_.raise_fence(disk, session);
  layers_.save_state(disk);
  Disk& entry = disks_[disk];
  entry.fence = std::max(fence, session);
  entry.predecessor = predecessor;
}

Session SessionHistory::get_predecessor(DiskId disk) const {
  return get_recent_sessions(disk, store_.get_fence(disk)).predecessor;
}

void SessionHistory::advance_watermark(DiskId disk, Version watermark) {
  store_.advance_watermark(disk, watermark);
  auto& watermarks = disks_[disk].watermarks;
  auto* position = std::ranges::lower_bound(watermarks, watermark.session, {}, &Version::session);
  if (position != watermarks.end() && position->session == watermark.session) {
    *position = std::max(*position, watermark);
    return;
  }
  watermarks.insert(position, watermark);
  if (watermarks.size() > kMaxWatermarkCount) {
    watermarks.erase(watermarks.begin());
  }
}

bool SessionHistory::is_acknowledged(DiskId disk, Version version) const {
  const auto entry = disks_.find(disk);
  return entry != disks_.end() &&
         std::ranges::any_of(entry->second.watermarks, [&](Version watermark) {
           return watermark.session == version.session && version < watermark;
         });
}

bool SessionHistory::has_watermark(DiskId disk) const {
  const auto entry = disks_.find(disk);
  return entry != disks_.end() && !entry->second.watermarks.empty();
}

absl::flat_hash_map<DiskId, Version> SessionHistory::list_latest_watermarks() const {
  absl::flat_hash_map<DiskId, Version> watermarks;
  for (const auto& [disk, entry] : disks_) {
    if (!entry.watermarks.empty()) {
      watermarks.emplace(disk, entry.watermarks.back());
    }
  }
  return watermarks;
}

void SessionHistory::drop_disk(DiskId disk) {
  disks_.erase(disk);
  layers_.drop_disk(disk);
  limit_records_.drop_disk(disk);
}

FenceSnapshot SessionHistory::list_fences() const {
  FenceSnapshot fences;
  store_.visit_fences([&](DiskId disk, Session session) { fences.emplace_back(disk, session); });
  return fences;
}

RecentSessions SessionHistory::get_recent_sessions(DiskId disk, Session fence) const {
  const auto entry = disks_.find(disk);
  if (entry == disks_.end()) {
    return {.predecessor = fence};
  }
  return {entry->second.fence == fence ? entry->second.predecessor : fence,
          entry->second.watermarks};
}

void SessionHistory::adopt_fence(DiskId disk, Session session, const RecentSessions& recent) {
  if (const auto entry = disks_.find(disk); entry == disks_.end() ||
                                            entry->second.fence != session ||
                                            entry->second.predecessor < recent.predecessor) {
    raise_fence(disk, session, recent.predecessor);
  }
  for (const Version watermark : recent.watermarks) {
    if (watermark.sequence <= kMaxSequence) {
      advance_watermark(disk, watermark);
    }
  }
}

void SessionHistory::record_join(GroupId group, Epoch join_epoch,
                                 std::shared_ptr<const FenceSnapshot> fences) {
  if (Join& join = joins_[group]; join.epoch != join_epoch) {
    join = {join_epoch, std::move(fences)};
  }
}

bool SessionHistory::is_listed_to_later_sessions(GroupId group, Epoch join_epoch,
                                                 const Extent& extent) const {
  const auto join = joins_.find(group);
  return join != joins_.end() && join->second.epoch == join_epoch &&
         !is_superseded(*join->second.fences, extent);
}

}  // namespace flowdisk
