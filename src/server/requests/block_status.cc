#include "server/requests/block_status.h"

namespace flowdisk {

size_t BlockStatusBuilder::count_remaining_extents() const {
  return (allows_partial_status() ? kMaxPartialStatusExtents
                                  : kMaxFragmentBytes / sizeof(ByteRange) - 1) -
         extent_count_;
}

bool BlockStatusBuilder::add_extents(const ExtentList& extents, uint64_t end,
                                     LayerId first_owned_layer) {
  end_ = end;
  for (const Extent& extent : extents) {
    ByteRange range = strip_layer(extent.range);
    if (range.offset >= end) {
      break;
    }
    if (count_remaining_extents() == 0) {
      end_ = range.offset;
      return false;
    }
    ++extent_count_;
    range.length = std::min(range.length, end - range.offset);
    if (allows_partial_status() && !lists_changes(request_) &&
        (extent.disk != request_.disk || get_layer(extent.range) < first_owned_layer)) {
      range.offset += kSharedRangeMark;
    }
    if (extent.kind != ExtentKind::kZero || lists_changes(request_)) {
      append_range(ranges_, range);
    }
  }
  return true;
}

std::pair<IoStatus, Buffer> BlockStatusBuilder::finish() {
  const uint64_t end = strip_layer({request_.offset, request_.length}).end();
  if (end_ < end) {
    // Without `kPartial`, the host takes the remainder as a range that may hold data.
    ranges_.push_back({end_, end - end_});
  }
  return {end_ < end && allows_partial_status() ? IoStatus::kPartial : IoStatus::kOk,
          Buffer::copy_from(std::as_bytes(std::span(ranges_)))};
}

}  // namespace flowdisk
