#include "server/space/orphan_scanner.h"

#include <limits>

#include "placement/striping.h"
#include "server/device/index_access.h"
#include "server/layers/extent_page.h"

namespace flowdisk {
namespace {

/// Together these bound the delay of requests, and the scan's share of the loop.
constexpr size_t kSliceExtentCount = 1024;
constexpr Duration kSliceInterval = 1ms;
/// Keeps the report within one frame.
constexpr size_t kMaxOrphanCount = 250'000;
/// The manager closes a connection on which no frame completes within `kControlSilenceTimeout`.
constexpr size_t kMaxStateReportBytes = 256 * kKiB;

void add_deletion(const RevocationTable& revocations, DiskId disk, pb::AccessReport& report) {
  if (revocations.is_purged(disk) || revocations.get_deletion_count(disk) > 0) {
    pb::Revocation& deletion = *report.add_deletions();
    deletion.set_disk(disk);
    deletion.set_is_deleted(revocations.is_purged(disk));
    deletion.set_deletion_count(revocations.get_deletion_count(disk));
  }
}

void add_access(const ServerContext& context, DiskId disk, pb::AccessReport& report) {
  const RevocationTable& revocations = context.access.get_revocations();
  const uint32_t minimum = revocations.get_minimum_attach_epoch(disk);
  if (const uint32_t epoch = context.store.get_fence(disk).attach_epoch;
      epoch != 0 && epoch >= minimum) {
    pb::AccessReport::Owner& owner = *report.add_owners();
    owner.set_disk(disk);
    owner.set_attach_epoch(epoch);
    owner.set_host(context.access.get_owner_name(disk));
  }
  add_deletion(revocations, disk, report);
  if (const uint32_t epoch = revocations.get_migration_epoch(disk); epoch != 0) {
    pb::Revocation& revocation = *report.add_revocations();
    revocation.set_disk(disk);
    revocation.set_minimum_attach_epoch(context.access.get_minimum_attach_epoch(disk));
    revocation.set_migration_epoch(epoch);
  }
}

}  // namespace

void OrphanScanner::start_scan(const pb::OrphanRequest& request) {
  known_disks_ = {request.known_disks().begin(), request.known_disks().end()};
  pb::ControlMessage message;
  pb::AccessReport& access_report = *message.mutable_access_report();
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
    if (request.attach_epochs(index) != std::numeric_limits<uint32_t>::max()) {
      add_access(context_, disk, access_report);
    }
  }
  for (const DiskId disk : request.orphans()) {
    if (context_.access.is_deleted(disk)) {
      pb::Revocation& revocation = *report_.add_revocations();
      revocation.set_disk(disk);
      revocation.set_is_deleted(true);
    }
  }
  orphans_.clear();
  // A disk has no extent without a fence.
  context_.store.visit_fences([&](DiskId disk, Session fence) {
    if (!known_disks_.contains(disk)) {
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
  for (const auto& [disk, orphan] : orphans_) {
    add_access(context_, disk, access_report);
  }
  access_report.mutable_revocations()->MergeFrom(report_.revocations());
  manager_.send_bulk(message);
  group_ = 0;
  cursor_ = {};
  lifetime_.emplace();
  timer_.start_soon();
}

void OrphanScanner::scan_slice() {
  for (size_t count = 0; count < kSliceExtentCount;) {
    if (std::cmp_equal(group_, context_.maps.get_map().groups_size())) {
      return send_report();
    }
    const std::optional<KeyRange> keys = find_next_range();
    if (!keys) {
      ++group_;
      cursor_ = {};
      ++count;
      continue;
    }
    const PinRequest request{*keys, kSliceExtentCount - count};
    const auto pin = context_.store.try_pin_range(request.range, request.extent_count);
    if (!pin) {
      return submit_load(context_, {.job_class = JobClass::kScrub}, lifetime_->get_token(), request,
                         [this](const Result<RangePin>& loaded) {
                           if (loaded) {
                             advance_cursor(*loaded, kSliceExtentCount);
                             timer_.start_soon();
                           }
                         });
    }
    count += advance_cursor(*pin, request.extent_count);
  }
  timer_.start_after(kSliceInterval);
}

std::optional<KeyRange> OrphanScanner::find_next_range() {
  for (auto orphan = orphans_.lower_bound(cursor_.disk); orphan != orphans_.end();
       orphan = orphans_.lower_bound(cursor_.disk)) {
    const std::optional<KeyRange> keys =
        find_next_layer(context_.store, group_, std::max(cursor_, {orphan->first, 0}));
    if (!keys || orphans_.contains(keys->start.disk)) {
      return keys;
    }
    cursor_ = {keys->start.disk, 0};
  }
  return std::nullopt;
}

size_t OrphanScanner::advance_cursor(const RangePin& pin, size_t max_count) {
  const ExtentPage page = list_extent_page(context_.store, pin.range, max_count);
  for (const Extent& extent : page.extents) {
    add_extent(orphans_.at(extent.disk), extent);
  }
  cursor_ = {page.end.disk, pin.range.first_layer * kMaxDiskBytes + page.end.offset};
  return 1 + page.extents.size();
}

void OrphanScanner::add_extent(pb::Orphan& orphan, const Extent& extent) const {
  const pb::ClusterMap& map = context_.maps.get_map();
  if (extent.kind == ExtentKind::kData) {
    orphan.set_stored_bytes(orphan.stored_bytes() + extent.range.length);
  }
  const Striping striping(context_.access.get_layers().get_placement_seed(extent.disk),
                          map.groups_size(), map.stripe_bytes());
  const uint64_t last_offset =
      striping.get_disk_offset(group_, strip_layer(extent.range).end() - 1);
  orphan.set_end_offset(std::clamp(last_offset + 1, orphan.end_offset(), kMaxDiskBytes));
}

void OrphanScanner::send_layer_states() {
  const LayerRegistry& layers = context_.access.get_layers();
  pb::ControlMessage message;
  size_t byte_count = 0;
  for (const DiskId disk : layers.list_disks()) {
    pb::DiskLayerState& entry = *message.mutable_orphan_report()->add_layer_states();
    entry.set_disk(disk);
    *entry.mutable_state() = layers.get_state(disk);
    entry.mutable_state()->clear_ancestors();
    if (!known_disks_.contains(disk)) {
      *entry.mutable_state()->mutable_ancestors() = layers.create_view(disk).ancestors();
    }
    byte_count += entry.ByteSizeLong();
    if (byte_count > kMaxStateReportBytes) {
      manager_.send_bulk(std::exchange(message, {}));
      byte_count = 0;
    }
  }
  if (byte_count > 0) {
    manager_.send_bulk(message);
  }
}

/// The manager takes the last message as proof of the others. All are queued in one task and none
/// is dropped, so a connection delivers either all of them or not the last.
void OrphanScanner::send_report() {
  send_layer_states();
  known_disks_.clear();
  pb::ControlMessage message;
  pb::OrphanReport& report = *message.mutable_orphan_report() = std::move(report_);
  for (auto& [disk, orphan] : std::exchange(orphans_, {})) {
    // A disk without data of its own may still use its ancestors, or have snapshots.
    const pb::LayerState& state = context_.access.get_layers().get_state(disk);
    if (orphan.end_offset() > 0 || !state.ancestors().empty() || state.sealed_layer() > 0) {
      *report.add_orphans() = std::move(orphan);
    }
  }
  manager_.send_bulk(message);
}

}  // namespace flowdisk
