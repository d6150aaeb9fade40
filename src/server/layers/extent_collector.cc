#include "server/layers/extent_collector.h"

#include <algorithm>
#include <ranges>

#include "base/byte_ranges.h"
#include "server/device/callback_job.h"
#include "server/device/index_access.h"

namespace flowdisk {
namespace {

/// A write that is followed by others is confirmed within a round trip, and any other within 1 s.
constexpr Duration kConfirmationDelay = 250ms;
constexpr Duration kRetryDelay = 1s;
/// Further writes mark their whole layer.
constexpr size_t kMaxPendingWriteCount = 65'536;
/// The extents and pins that one device job pays for.
constexpr size_t kStepCost = 128;
constexpr JobTag kJobTag{.job_class = JobClass::kMaintenance};

}  // namespace

ExtentCollector::ExtentCollector(const ServerContext& context) : context_(context) {
  context_.access.get_layers().set_observer(
      {.on_release = std::bind_front(&ExtentCollector::handle_release, this),
       .on_write = [this](const StoredRange& location) { add_write(location, std::nullopt); }});
  handle_map();
}

ExtentCollector::~ExtentCollector() { context_.access.get_layers().set_observer({}); }

// A merged read scans several servers at different times, so none of them may erase meanwhile.
bool ExtentCollector::can_collect(GroupId group) const {
  const pb::Member* member = context_.maps.find_own_member(group);
  return member != nullptr && member->state() == pb::Member::COMPLETE &&
         std::ranges::count(context_.maps.get_map().groups(static_cast<int>(group)).members(),
                            pb::Member::UNVERIFIED, &pb::Member::state) == 0;
}

void ExtentCollector::handle_map() {
  collectable_groups_.resize(context_.maps.get_map().groups_size());
  for (GroupId group = 0; group < collectable_groups_.size(); ++group) {
    const bool is_collectable = can_collect(group);
    if (is_collectable && !collectable_groups_[group] && !context_.access.get_layers().is_empty()) {
      mark_group(group);
    }
    collectable_groups_[group] = is_collectable;
  }
}

bool ExtentCollector::has_backlog() const {
  if (!marked_layers_.empty() || (scan_ && !scanned_write_)) {
    return true;
  }
  for (GroupId group = 0; group < collectable_groups_.size(); ++group) {
    if (!collectable_groups_[group] && context_.maps.find_own_member(group) != nullptr) {
      return !context_.access.get_layers().is_empty();
    }
  }
  return false;
}

void ExtentCollector::mark_group(GroupId group) {
  std::optional<DiskId> marked_disk;
  context_.store.visit_layer_bytes(group, 0, [&](DiskId disk, LayerId, uint64_t) {
    if (std::exchange(marked_disk, disk) != disk) {
      mark_layers(group, disk, pb::LayerTable::default_instance());
    }
    return true;
  });
}

void ExtentCollector::handle_release(DiskId disk, const pb::LayerTable& previous) {
  for (GroupId group = 0; group < collectable_groups_.size(); ++group) {
    if (collectable_groups_[group]) {
      mark_layers(group, disk, previous);
    }
  }
}

void ExtentCollector::mark_layers(GroupId group, DiskId disk, const pb::LayerTable& previous) {
  for (const pb::LayerInterval& interval :
       context_.access.get_layers().get_table(disk).released()) {
    const uint32_t added = find_unreleased_layer(previous, static_cast<LayerId>(interval.first()));
    if (added <= interval.last()) {
      // Nothing of the last interval of a deleted disk is visible.
      const uint32_t layer = interval.last() == kMaxLayer ? interval.first() : added + 1;
      mark_layer(group, {disk, static_cast<LayerId>(layer)});
    }
  }
}

void ExtentCollector::mark_layer(GroupId group, DiskLayer layer) {
  std::vector<bool>& groups = marked_layers_[layer];
  groups.resize(std::max<size_t>(groups.size(), group + 1));
  groups[group] = true;
  step_timer_.start_no_later_than(context_.loop.now() + kConfirmationDelay);
}

void ExtentCollector::add_write(const StoredRange& location, std::optional<Time> seal_time) {
  if (pending_writes_.size() >= kMaxPendingWriteCount) {
    return mark_layer(location.group, {location.disk, get_layer(location.range)});
  }
  pending_writes_.push_back({location, context_.loop.now() + kConfirmationDelay, seal_time});
  step_timer_.start_no_later_than(pending_writes_.back().check_time);
}

// On a complete member, a sealed layer has only acknowledged writes. But an evicted server may
// learn of the seal before it learns of its eviction, so etcd must have confirmed its map since.
void ExtentCollector::take_pending_write() {
  const PendingWrite write = pending_writes_.front();
  pending_writes_.pop_front();
  if (write.seal_time && context_.maps.get_confirmation_time() <= *write.seal_time) {
    return add_write(write.location, write.seal_time);
  }
  const auto [group, disk, range] = write.location;
  start_scan(group, {disk, get_layer(range)}, strip_layer(range));
  scanned_write_ = write;
}

bool ExtentCollector::select_scan() {
  while (!scan_ && !pending_writes_.empty() &&
         pending_writes_.front().check_time <= context_.loop.now()) {
    take_pending_write();
  }
  if (!scan_ && !marked_layers_.empty()) {
    auto& [layer, groups] = *marked_layers_.begin();
    start_scan(groups.size() - 1, layer, {0, kMaxDiskBytes});
    groups.pop_back();
    while (!groups.empty() && !groups.back()) {
      groups.pop_back();
    }
    if (groups.empty()) {
      marked_layers_.erase(marked_layers_.begin());
    }
  }
  return scan_.has_value();
}

void ExtentCollector::start_scan(GroupId group, DiskLayer layer, ByteRange range) {
  const pb::LayerTable& table = context_.access.get_layers().get_table(layer.disk);
  const LayerSpan span{layer.disk, find_lowest_hidden_layer(table, layer.layer),
                       static_cast<LayerId>(std::min<uint32_t>(
                           kMaxLayer, find_unreleased_layer(table, layer.layer)))};
  scan_.emplace(group, span, layer.layer, range);
  scanned_write_.reset();
}

void ExtentCollector::run_steps() {
  if (has_job_) {
    return;
  }
  size_t cost = 0;
  for (is_out_of_room_ = false; cost < kStepCost && !is_out_of_room_ && (scan_ || select_scan());
       ++cost) {
    if (!collectable_groups_[scan_->get_group()]) {
      scan_.reset();
      continue;
    }
    const PinRequest request = scan_->create_request();
    if (const auto pin = context_.store.try_pin_range(request.range, request.extent_count)) {
      cost += advance_scan(*pin);
      continue;
    }
    has_job_ = true;
    return submit_load(context_, kJobTag, lifetime_.get_token(), request,
                       [this](const Result<RangePin>& pin) {
                         has_job_ = false;
                         if (pin && collectable_groups_[scan_->get_group()]) {
                           advance_scan(*pin);
                         } else {
                           scan_.reset();
                         }
                         step_timer_.start_soon();
                       });
  }
  if (is_out_of_room_) {
    step_timer_.start_after(kRetryDelay);
  } else if (cost >= kStepCost || has_erased_) {
    submit_commit();
  } else if (!pending_writes_.empty()) {
    // The writes that become due meanwhile share one commit.
    step_timer_.start_after(kConfirmationDelay);
  }
}

void ExtentCollector::submit_commit() {
  has_job_ = true;
  JobTag tag = kJobTag;
  tag.is_write = std::exchange(has_erased_, false);
  auto commit = [this](Callback<void(bool)> on_done) {
    context_.store.wait_until_durable(std::bind_front(std::move(on_done), true));
  };
  auto on_committed = [this](bool) {
    has_job_ = false;
    const bool has_work = scan_ || !marked_layers_.empty() || pending_writes_.size() >= kStepCost;
    step_timer_.start_after(has_work ? Duration::zero() : kConfirmationDelay);
  };
  context_.device.submit(
      tag, std::make_unique<CallbackJob<bool>>(lifetime_.get_token(), commit, on_committed));
}

size_t ExtentCollector::advance_scan(const RangePin& pin) {
  LayerScan next = *scan_;
  const std::vector<Extent> extents = next.advance(context_.store, pin);
  is_out_of_room_ = !erase_hidden_extents(extents);
  if (!is_out_of_room_) {
    scan_ = next.is_finished() ? std::nullopt : std::optional(next);
  }
  return extents.size();
}

bool ExtentCollector::erase_hidden_extents(std::span<const Extent> extents) {
  const GroupId group = scan_->get_group();
  const pb::LayerTable& table = context_.access.get_layers().get_table(scan_->get_span().disk);
  const bool is_all_hidden =
      find_unreleased_layer(table, scan_->get_span().first_layer) > kMaxLayer;
  // The plain ranges that the higher layers cover for good, and with any final extent. A tombstone
  // in doubt hides no tombstone: `RangeReplacer` may erase it, because its source has omitted it.
  std::vector<ByteRange> lasting_ranges;
  std::vector<ByteRange> covered_ranges;
  std::optional<LayerId> layer;
  std::vector<ByteRange> hides_tombstones;
  std::vector<ByteRange> hides_data;
  for (const Extent& extent : std::views::reverse(extents)) {
    if (std::exchange(layer, get_layer(extent.range)) != get_layer(extent.range)) {
      hides_tombstones = lasting_ranges = merge_ranges(std::move(lasting_ranges));
      hides_data = covered_ranges = merge_ranges(std::move(covered_ranges));
    }
    const ByteRange range = strip_layer(extent.range);
    const std::vector<ByteRange> hidden_ranges =
        is_all_hidden
            ? std::vector{range}
            : intersect_ranges({range},
                               extent.kind == ExtentKind::kZero ? hides_tombstones : hides_data);
    for (const ByteRange hidden : hidden_ranges) {
      if (!context_.store.can_accept(ExtentKind::kZero)) {
        return false;
      }
      context_.store.erase(group, extent.disk, move_to_layer(hidden, *layer));
      has_erased_ = true;
    }
    // The extents in doubt of other layers have pending writes of their own.
    const bool is_scanned_write =
        scanned_write_ && layer == get_layer(scanned_write_->location.range);
    if (!extent.is_in_doubt ||
        (is_scanned_write && scanned_write_->seal_time && extent.kind != ExtentKind::kLost)) {
      covered_ranges.push_back(range);
      if (extent.kind != ExtentKind::kZero || !extent.is_in_doubt) {
        lasting_ranges.push_back(range);
      }
    } else if (!is_all_hidden && (is_scanned_write || !scanned_write_) &&
               *layer > get_layer(extents.front().range)) {
      add_write({group, extent.disk, extent.range},
                *layer < table.sealed_layer() ? std::optional(context_.loop.now()) : std::nullopt);
    }
  }
  return true;
}

}  // namespace flowdisk
