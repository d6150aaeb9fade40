#include "server/sync/dispute_check.h"

#include "server/device/store_jobs.h"

namespace flowdisk {

DisputeCheck::DisputeCheck(const ServerContext& context, GroupId group,
                           Callback<void(bool)> on_done)
    : context_(context),
      ledger_(context.store, group),
      ranges_(ledger_.list_disputes()),
      on_done_(std::move(on_done)) {
  step_timer_.start_soon();
}

void DisputeCheck::load_next_range() {
  if (ranges_.empty()) {
    return std::exchange(on_done_, nullptr)(true);
  }
  const auto [group, disk, range] = ranges_.back();
  pin_range(context_, {.job_class = JobClass::kRebuild}, lifetime_.get_token(),
            {create_key_range(group, disk, range), kMaxPinExtentCount},
            std::bind_front(&DisputeCheck::check_range, this));
}

void DisputeCheck::check_range(const Result<RangePin>& pin) {
  auto& [group, disk, range] = ranges_.back();
  const auto is_disputed = [this](const Extent& local) {
    return !ledger_.list_disputed_ranges(local).empty();
  };
  if (!pin ||
      !select_ranges(context_.store, group, disk, clip_to_pin(range, *pin), is_disputed).empty()) {
    return std::exchange(on_done_, nullptr)(false);
  }
  const uint64_t end = clip_to_pin(range, *pin).end();
  range = {end, range.end() - end};
  if (range.length == 0) {
    ranges_.pop_back();
  }
  step_timer_.start_soon();
}

}  // namespace flowdisk
