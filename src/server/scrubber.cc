#include "server/scrubber.h"

#include <algorithm>

#include "server/callback_job.h"
#include "server/extent_merge.h"

namespace flowdisk {
namespace {

constexpr Duration kMaxStepInterval = 1s;
/// The tombstones and empty groups that one step may skip.
constexpr int kMaxSkipCount = 1024;

}  // namespace

Scrubber::Scrubber(const ServerContext& context, RepairQueue& repairs, Duration period)
    : context_(context),
      repairs_(repairs),
      period_(period),
      // A random start keeps frequent restarts from scrubbing the same groups only.
      group_(context.loop.generate_random() % context.maps.get_map().groups_size()) {
  step_timer_.start_after(kMaxStepInterval);
}

std::optional<Extent> Scrubber::find_next_extent() {
  std::optional<Extent> found;
  for (int skip_count = 0; !found && skip_count < kMaxSkipCount; ++skip_count) {
    bool is_group_finished = true;
    context_.store.visit_extents(group_, position_, kLastExtentKey, [&](Extent extent) {
      if (extent.kind != ExtentKind::kZero) {
        extent.range.length = std::min(extent.range.length, kMaxFragmentBytes);
        found = extent;
      }
      position_ = {extent.disk, extent.range.end()};
      is_group_finished = false;
      return false;
    });
    if (is_group_finished) {
      group_ = (group_ + 1) % context_.maps.get_map().groups_size();
      position_ = {};
    }
  }
  return found;
}

void Scrubber::scrub_next_extent() {
  const uint64_t used_bytes = context_.store.get_space_usage().used_bytes;
  const std::optional<Extent> extent = used_bytes > 0 ? find_next_extent() : std::nullopt;
  if (!extent) {
    step_timer_.start_after(kMaxStepInterval);
    return;
  }
  const double fraction =
      static_cast<double>(extent->range.length) / static_cast<double>(used_bytes);
  const Time next_time = context_.loop.now() +
                         std::min(kMaxStepInterval, from_seconds(to_seconds(period_) * fraction));
  auto read = [this, extent](Callback<void(Result<Buffer>)> on_done) {
    context_.store.read(group_, extent->disk, extent->range, std::move(on_done));
  };
  auto on_read = [this, extent, next_time](const Result<Buffer>& data) {
    scrubbed_bytes_ += extent->range.length;
    if (!data) {
      repairs_.add_range(group_, extent->disk, extent->range);
    }
    step_timer_.start_at(next_time);
  };
  context_.device.submit(
      {.job_class = JobClass::kScrub,
       .units = count_device_units(Operation::kRead, extent->range.length)},
      std::make_unique<CallbackJob<Result<Buffer>>>(lifetime_.get_token(), read, on_read));
}

}  // namespace flowdisk
