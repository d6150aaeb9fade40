// Reads every stored extent once per period, so that corruption is repaired while the other copy is
// still intact.
#pragma once

#include <deque>

#include "server/repair/repair_queue.h"

namespace flowdisk {

class Scrubber {
 public:
  Scrubber(const ServerContext& context, RepairQueue& repairs, Duration period);

  uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  void run_step();
  void load_next_page();
  void queue_extents(const Result<RangePin>& pin);
  void scrub_range(const StoredRange& location);
  void advance_position(ExtentKey position);

  const ServerContext context_;
  RepairQueue& repairs_;
  const Duration period_;
  GroupId group_;
  ExtentKey position_;
  /// The extents with data of the page before `position_`.
  std::deque<StoredRange> ranges_;
  /// The pages without data since the latest extent or pause.
  int skip_count_ = 0;
  uint64_t scrubbed_bytes_ = 0;
  Timer step_timer_{context_.loop, [this] { run_step(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
