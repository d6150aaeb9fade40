#include "server/space/orphan_scanner.h"

#include <absl/container/flat_hash_set.h>

#include "placement/striping.h"
#include "server/device/store_jobs.h"
#include "server/requests/extent_merge.h"

namespace flowdisk {
namespace {

/// Together these bound the delay of requests, and the scan's share of the loop.
constexpr size_t kSliceExtentCount = kMaxPinExtentCount;
constexpr Duration kSliceInterval = 1ms;
/// Keeps the report within one frame.
constexpr size_t kMaxOrphanCount = 250'000;
constexpr size_t kMaxStateReportBytes = 4 * kMiB;

}  // namespace

void OrphanScanner::start_scan(const pb::OrphanRequest& request) {
  const absl::flat_hash_set<DiskId> known_disks(request.known_disks().begin(),
                                                request.known_disks().end());
  report_.Clear();
  report_.set_request_id(request.id());
  for (int index = 0; index < std::min(request.known_disks_size(), request.attach_epochs_size());
       ++index) {
    const DiskId disk = request.known_disks(index);
    if (const uint32_t minimum = context_.access.get_minimum_attach_epoch(disk);
        minimum > request.attach_epochs(index)) {
      pb::Revocation& revocation = *report_.add_revocations();
      revocation.set_disk(disk);
      revocation.set_minimum_attach_epoch(minimum);
      revocation.set_is_deleted(context_.access.is_deleted(disk));
    }
  }
  orphans_.clear();
  // A disk has no extent without a fence.
  context_.store.visit_fences([&](DiskId disk, Session fence) {
    if (!known_disks.contains(disk)) {
      pb::Orphan& orphan = orphans_[disk];
      orphan.set_disk(disk);
      orphan.set_attach_epoch(fence.attach_epoch);
      orphan.set_host(context_.access.get_owner_name(disk));
      orphan.set_is_revoked(context_.access.get_minimum_attach_epoch(disk) > fence.attach_epoch);
    }
  });
  while (orphans_.size() > kMaxOrphanCount) {
    orphans_.erase(std::prev(orphans_.end()));
  }
  group_ = 0;
  cursor_ = {};
  lifetime_.emplace();
  timer_.start_soon();
}

void OrphanScanner::scan_slice() {
  for (size_t count = 0; count < kSliceExtentCount;) {
    const std::optional<KeyRange> range = find_next_range();
    if (!range) {
      return send_report();
    }
    const std::optional<RangePin> pin = context_.store.try_pin_range(*range, kSliceExtentCount);
    if (!pin) {
      return submit_load(context_, {.job_class = JobClass::kScrub}, lifetime_->get_token(),
                         {*range, kSliceExtentCount}, [this](const Result<RangePin>& loaded) {
                           if (loaded) {
                             advance_cursor(*loaded);
                           } else {
                             cursor_ = kLastExtentKey;
                           }
                           timer_.start_soon();
                         });
    }
    count += advance_cursor(*pin);
  }
  timer_.start_after(kSliceInterval);
}

std::optional<KeyRange> OrphanScanner::find_next_range() {
  for (; std::cmp_less(group_, context_.maps.get_map().groups_size()); ++group_, cursor_ = {}) {
    const auto orphan = orphans_.lower_bound(cursor_.disk);
    if (orphan != orphans_.end() && cursor_ != kLastExtentKey &&
        context_.store.has_extents(group_)) {
      return KeyRange{group_, std::max(cursor_, {orphan->first, 0}), kLastExtentKey};
    }
  }
  return std::nullopt;
}

size_t OrphanScanner::advance_cursor(const RangePin& pin) {
  size_t count = 1;
  cursor_ = pin.range.end;
  context_.store.visit_layers(pin.range, [&](const Extent& extent) {
    if (const auto orphan = orphans_.find(extent.disk); orphan != orphans_.end()) {
      add_extent(orphan->second, extent);
    }
    ++count;
  });
  return count;
}

void OrphanScanner::add_extent(pb::Orphan& orphan, const Extent& extent) const {
  const pb::ClusterMap& map = context_.maps.get_map();
  if (extent.kind == ExtentKind::kData) {
    orphan.set_stored_bytes(orphan.stored_bytes() + extent.range.length);
  }
  orphan.set_group_set(find_group_set(map, group_));
  const auto& ancestors = context_.access.get_layers().get_state(extent.disk).ancestors();
  const Striping striping(
      map, {ancestors.empty() ? extent.disk : ancestors.rbegin()->disk(), orphan.group_set()});
  const uint64_t last_offset =
      striping.get_disk_offset(group_, strip_layer(extent.range).end() - 1);
  orphan.set_end_offset(std::clamp(last_offset + 1, orphan.end_offset(), kMaxDiskBytes));
}

void OrphanScanner::send_layer_states() {
  pb::ControlMessage message;
  size_t byte_count = 0;
  context_.access.get_layers().visit_states([&](DiskId disk, const pb::LayerState& state) {
    pb::DiskLayerState& entry = *message.mutable_orphan_report()->add_layer_states();
    entry.set_disk(disk);
    *entry.mutable_state() = state;
    byte_count += entry.ByteSizeLong();
    if (byte_count > kMaxStateReportBytes) {
      manager_.send(std::exchange(message, {}));
      byte_count = 0;
    }
  });
  if (byte_count > 0) {
    manager_.send(message);
  }
}

void OrphanScanner::send_report() {
  send_layer_states();
  pb::ControlMessage message;
  pb::OrphanReport& report = *message.mutable_orphan_report() = std::move(report_);
  for (auto& [disk, orphan] : std::exchange(orphans_, {})) {
    if (orphan.end_offset() > 0 ||
        !context_.access.get_layers().get_state(disk).ancestors().empty()) {
      *report.add_orphans() = std::move(orphan);
    }
  }
  manager_.send(message);
}

}  // namespace flowdisk
