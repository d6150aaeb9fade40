// Reads every stored extent once per period, so that corruption is repaired while the other copy is
// still intact.
#pragma once

#include "server/repair_queue.h"

namespace flowdisk {

class Scrubber {
 public:
  Scrubber(const ServerContext& context, RepairQueue& repairs, Duration period);

  uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  void scrub_next_extent();
  std::optional<Extent> find_next_extent();

  const ServerContext context_;
  RepairQueue& repairs_;
  const Duration period_;
  GroupId group_;
  ExtentKey position_;
  uint64_t scrubbed_bytes_ = 0;
  Timer step_timer_{context_.loop, [this] { scrub_next_extent(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
