#include "server/repair/scrubber.h"

#include <algorithm>

#include "server/device/store_jobs.h"
#include "server/requests/extent_merge.h"

namespace flowdisk {
namespace {

constexpr Duration kMaxStepInterval = 1s;
constexpr size_t kPageExtentCount = 32;
/// The pages of tombstones that are skipped without a pause.
constexpr int kMaxSkipCount = 32;

}  // namespace

Scrubber::Scrubber(const ServerContext& context, RepairQueue& repairs, Duration period)
    : context_(context),
      repairs_(repairs),
      period_(period),
      // A random start keeps frequent restarts from scrubbing the same groups only.
      group_(context.loop.generate_random() % context.maps.get_map().groups_size()) {
  step_timer_.start_after(kMaxStepInterval);
}

void Scrubber::run_step() {
  if (ranges_.empty()) {
    return load_next_page();
  }
  scrub_range(ranges_.front());
  ranges_.pop_front();
}

void Scrubber::load_next_page() {
  for (int count = context_.maps.get_map().groups_size();
       count > 0 && !context_.store.has_extents(group_); --count) {
    advance_position(kLastExtentKey);
  }
  if (!context_.store.has_extents(group_) || skip_count_ == kMaxSkipCount) {
    skip_count_ = 0;
    return step_timer_.start_after(kMaxStepInterval);
  }
  pin_range(context_, {.job_class = JobClass::kScrub}, lifetime_.get_token(),
            {{group_, position_, kLastExtentKey}, kPageExtentCount},
            std::bind_front(&Scrubber::queue_extents, this));
}

void Scrubber::advance_position(ExtentKey position) {
  position_ = position;
  if (position == kLastExtentKey) {
    group_ = (group_ + 1) % context_.maps.get_map().groups_size();
    position_ = {};
  }
}

void Scrubber::queue_extents(const Result<RangePin>& pin) {
  if (pin) {
    context_.store.visit_layers(pin->range, [&](const Extent& extent) {
      for (uint64_t offset = extent.range.offset;
           extent.kind != ExtentKind::kZero && offset < extent.range.end();
           offset += kMaxFragmentBytes) {
        ranges_.push_back({group_,
                           extent.disk,
                           {offset, std::min(kMaxFragmentBytes, extent.range.end() - offset)}});
      }
    });
  }
  skip_count_ = ranges_.empty() ? skip_count_ + 1 : 0;
  advance_position(pin ? pin->range.end : kLastExtentKey);
  step_timer_.start_soon();
}

void Scrubber::scrub_range(const StoredRange& location) {
  const uint64_t used_bytes =
      std::max(context_.store.get_space_usage().used_bytes, location.range.length);
  const double fraction =
      static_cast<double>(location.range.length) / static_cast<double>(used_bytes);
  const Time next_time = context_.loop.now() +
                         std::min(kMaxStepInterval, from_seconds(to_seconds(period_) * fraction));
  submit_read(context_,
              {.job_class = JobClass::kScrub,
               .units = count_device_units(Operation::kRead, location.range.length)},
              lifetime_.get_token(), location,
              [this, location, next_time](const Result<Buffer>& data) {
                scrubbed_bytes_ += location.range.length;
                if (!data) {
                  repairs_.add_range(location.group, location.disk, location.range);
                }
                step_timer_.start_at(next_time);
              });
}

}  // namespace flowdisk
