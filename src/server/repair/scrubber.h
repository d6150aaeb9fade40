// Reads every stored extent once per period, so that corruption is repaired while the other copy is
// still intact. It renews the log as often, which only a start would read.
#pragma once

#include "server/repair/repair_queue.h"

namespace flowdisk {

class Scrubber {
 public:
  Scrubber(const ServerContext& context, RepairQueue& repairs, Duration period);

  uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }
  /// Returns how far the scrub is behind its period, or 0 while it can still make that up.
  Duration get_reported_delay() const;

 private:
  void renew_log();
  /// `pin`, if any, is of the first layer from the position on.
  void find_next_extent(int skip_count, std::optional<RangePin> pin);
  /// Advances the position past one extent, or to the end of `pin`. Omits a tombstone.
  std::optional<Extent> take_next_extent(const RangePin& pin);
  void schedule_step_if_allowed();
  void scrub_extent(const Extent& extent, const RangePin& pin);
  JobClass get_job_class() const;
  Duration get_delay() const { return context_.loop.now() - due_time_; }

  const ServerContext context_;
  RepairQueue& repairs_;
  const Duration period_;
  GroupId group_;
  /// Layered.
  ExtentKey position_;
  uint64_t scrubbed_bytes_ = 0;
  /// When the next step should start.
  Time due_time_ = context_.loop.now();
  /// Set while the next step waits for a read to end.
  std::optional<Time> next_due_time_;
  int pending_read_count_ = 0;
  Timer step_timer_{context_.loop, [this] { find_next_extent(0, std::nullopt); }};
  Timer log_timer_{context_.loop, [this] { renew_log(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
