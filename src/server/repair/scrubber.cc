#include "server/repair/scrubber.h"

#include <algorithm>

#include "server/device/callback_job.h"
#include "server/device/index_access.h"
#include "server/layers/extent_page.h"

namespace flowdisk {
namespace {

constexpr Duration kMaxStepInterval = 1s;
/// The tombstones, and ends of layers and groups, that one step may skip.
constexpr int kMaxSkipCount = 1024;
/// A pass is planned to leave this share of the period for delays.
constexpr double kSlackShare = 0.1;
/// Beyond this share of the period, a delay raises the scrub to the rank of a planned move.
constexpr double kMaxRoutineDelayShare = 0.02;
/// Of a late scrub. With one, a full drive of 8 KiB extents needs a latency under 1 ms.
constexpr int kMaxPendingReadCount = 8;

Duration scale_duration(Duration duration, double share) {
  return from_seconds(to_seconds(duration) * share);
}

}  // namespace

Scrubber::Scrubber(const ServerContext& context, RepairQueue& repairs, Duration period)
    : context_(context),
      repairs_(repairs),
      period_(period),
      // A random start keeps frequent restarts from scrubbing the same groups only.
      group_(context.loop.generate_random() % context.maps.get_map().groups_size()) {
  due_time_ += kMaxStepInterval;
  step_timer_.start_at(due_time_);
  log_timer_.start_after(scale_duration(period_, 1 - kSlackShare));
}

void Scrubber::renew_log() {
  context_.store.request_checkpoint();
  log_timer_.start_after(scale_duration(period_, 1 - kSlackShare));
}

Duration Scrubber::get_reported_delay() const {
  return get_delay() > scale_duration(period_, kSlackShare) ? get_delay() : 0s;
}

std::optional<Extent> Scrubber::take_next_extent(const RangePin& pin) {
  std::optional<Extent> found;
  const DiskId disk = pin.range.start.disk;
  const ByteRange range = get_layered_range(pin.range);
  position_ = {disk, range.end()};
  context_.store.visit_extents(group_, {disk, range.offset}, position_, [&](Extent extent) {
    if (extent.kind != ExtentKind::kZero) {
      extent.range.length = std::min(extent.range.length, kMaxFragmentBytes);
      found = extent;
    }
    position_.offset = extent.range.end();
    return false;
  });
  return found;
}

void Scrubber::find_next_extent(int skip_count, std::optional<RangePin> pin) {
  const bool is_empty = context_.store.get_space_usage().used_bytes == 0;
  for (; !is_empty && skip_count < kMaxSkipCount; ++skip_count, pin.reset()) {
    const std::optional<KeyRange> keys =
        pin ? pin->range : find_next_layer(context_.store, group_, position_);
    if (!keys) {
      group_ = (group_ + 1) % context_.maps.get_map().groups_size();
      position_ = {};
      continue;
    }
    const PinRequest request{*keys};
    pin = pin ? pin : context_.store.try_pin_range(request.range, request.extent_count);
    if (!pin) {
      return submit_load(context_, {.job_class = get_job_class()}, lifetime_.get_token(), request,
                         [this, skip_count](const Result<RangePin>& loaded) {
                           if (loaded) {
                             find_next_extent(skip_count, *loaded);
                           }
                         });
    }
    if (const std::optional<Extent> extent = take_next_extent(*pin)) {
      return scrub_extent(*extent, *pin);
    }
  }
  due_time_ = context_.loop.now() + kMaxStepInterval;
  step_timer_.start_at(due_time_);
}

JobClass Scrubber::get_job_class() const {
  return get_delay() > scale_duration(period_, kMaxRoutineDelayShare) ? JobClass::kRebalance
                                                                      : JobClass::kScrub;
}

void Scrubber::scrub_extent(const Extent& extent, const RangePin& pin) {
  const uint64_t used_bytes = context_.store.get_space_usage().used_bytes;
  const double fraction =
      static_cast<double>(extent.range.length) / static_cast<double>(used_bytes);
  // One whole pass makes up any delay.
  const Time next_time = std::min(context_.loop.now() + kMaxStepInterval,
                                  std::max(due_time_, context_.loop.now() - period_) +
                                      scale_duration(period_, (1 - kSlackShare) * fraction));
  auto read = [this, group = group_, extent, pin](Callback<void(Result<Buffer>)> on_done) {
    context_.store.read(group, extent.disk, extent.range, std::move(on_done));
  };
  auto on_read = [this, group = group_, extent](const Result<Buffer>& data) {
    scrubbed_bytes_ += extent.range.length;
    if (!data) {
      repairs_.add_range(group, extent.disk, extent.range);
    }
    --pending_read_count_;
    schedule_step_if_allowed();
  };
  ++pending_read_count_;
  next_due_time_ = next_time;
  context_.device.submit(
      {.job_class = get_job_class(),
       .units = count_device_units(Operation::kRead, extent.range.length)},
      std::make_unique<CallbackJob<Result<Buffer>>>(lifetime_.get_token(), read, on_read));
  schedule_step_if_allowed();
}

void Scrubber::schedule_step_if_allowed() {
  const int max_count = get_job_class() == JobClass::kScrub ? 1 : kMaxPendingReadCount;
  if (next_due_time_ && pending_read_count_ < max_count) {
    due_time_ = *std::exchange(next_due_time_, std::nullopt);
    step_timer_.start_at(due_time_);
  }
}

}  // namespace flowdisk
