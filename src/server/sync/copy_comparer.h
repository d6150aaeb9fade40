// Compares each complete copy with another one once per scrub period, and fetches the acknowledged
// writes that it lacks. No fault of the fault model leaves any. This is the check of that claim,
// because a catch-up compares only the ranges in a journal.
#pragma once

#include <optional>

#include "server/sync/range_sync.h"

namespace flowdisk {

class CopyComparer {
 public:
  CopyComparer(const ServerContext& context, PeerLinks& links, Duration period);

  /// Ends the comparison of a page whose group has changed.
  void handle_map();

 private:
  /// Returns no value unless this server and another one are complete.
  std::optional<CopySource> find_source() const;
  void load_page();
  void compare_page(const Result<RangePin>& pin);
  /// Continues at `position`, after the share of the period that `byte_count` takes.
  void schedule_page(ExtentKey position, uint64_t byte_count);

  const ServerContext context_;
  PeerLinks& links_;
  const Duration period_;
  GroupId group_;
  ExtentKey position_;
  /// These three are of the current page.
  std::optional<CopySource> source_;
  std::optional<RangeSync> sync_;
  uint64_t page_bytes_ = 0;
  Timer page_timer_{context_.loop, [this] { load_page(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
