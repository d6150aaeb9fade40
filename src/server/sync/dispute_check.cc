#include "server/sync/dispute_check.h"

#include "server/device/index_access.h"

namespace flowdisk {

bool DisputeCheck::have_disputes_ended() {
  if (is_running_ || has_ended_) {
    return has_ended_;
  }
  const std::vector<StoredRange> ranges = ledger_.list_open_disputes();
  if (ranges.empty()) {
    return true;
  }
  const auto has_part_ended = [this, ranges](size_t index, ByteRange part) {
    return select_ranges(
               context_.store, ranges[index].group, ranges[index].disk, part,
               [this](const Extent& local) { return !ledger_.list_disputed_ranges(local).empty(); })
        .empty();
  };
  is_running_ = true;
  check_pinned_parts(context_, {.job_class = JobClass::kRebuild}, lifetime_.get_token(), ranges,
                     has_part_ended, [this](bool has_ended) {
                       is_running_ = false;
                       has_ended_ = has_ended;
                       if (has_ended) {
                         on_ended_();
                       }
                     });
  return has_ended_;
}

}  // namespace flowdisk
