#include "dispatch/split_request.h"

#include <algorithm>
#include <cstring>

#include "base/byte_ranges.h"

namespace flowdisk {
namespace {

Buffer get_zero_buffer(size_t size) {
  thread_local const Buffer zeros = Buffer::allocate_zeroed(kMaxFragmentBytes);
  return zeros.slice(0, size);
}

}  // namespace

uint64_t SplitRequest::estimate_unsent_device_units() const {
  if (!has_unsent_fragments()) {
    return 0;
  }
  const uint64_t units = count_device_units(get_operation(), request_.range.length - sent_bytes_);
  return is_mutation() ? 2 * units : units;
}

Striping::Location SplitRequest::locate_next_fragment(const Striping& striping) {
  if (has_data()) {
    return striping.locate_fragment(
        {request_.range.offset + sent_bytes_, request_.range.length - sent_bytes_});
  }
  if (group_locations_.empty()) {
    striping.visit_groups(request_.range, [this](const Striping::Location& location) {
      group_locations_.push_back(location);
    });
  }
  return group_locations_[sent_count_];
}

double SplitRequest::get_policy_cost(const Striping::Location& location) const {
  if (!has_data()) {
    return 1;
  }
  return static_cast<double>(count_units(request_.range.length) * location.range.length) /
         static_cast<double>(request_.range.length);
}

uint32_t SplitRequest::take_fragment(Fragment& fragment) {
  const uint64_t length = fragment.location.range.length;
  if (request_.operation == Operation::kWrite) {
    fragment.data = request_.data.slice(sent_bytes_, length);
  } else if (request_.operation == Operation::kRead) {
    reply_.data.push_back(get_zero_buffer(length));
  }
  sent_bytes_ += length;
  ++outstanding_count_;
  return sent_count_++;
}

void SplitRequest::complete_fragment(const Striping& striping, uint32_t index, IoResult result,
                                     Buffer data) {
  --outstanding_count_;
  if (result != IoResult::kOk) {
    if (reply_.result == IoResult::kOk) {
      reply_.result = result;
    }
  } else if (request_.operation == Operation::kRead && !data.empty()) {
    reply_.data[index] = std::move(data);
  } else if (request_.operation == Operation::kBlockStatus) {
    const auto& [group, requested] = group_locations_[index];
    for (size_t offset = 0; offset + sizeof(ByteRange) <= data.size();
         offset += sizeof(ByteRange)) {
      ByteRange range;
      std::memcpy(&range, data.data() + offset, sizeof(range));
      const uint64_t start = std::clamp(range.offset, requested.offset, requested.end());
      const uint64_t end = std::clamp(range.end(), start, requested.end());
      striping.visit_disk_ranges({group, {start, end - start}}, [this](ByteRange disk_range) {
        reply_.allocated_ranges.push_back(disk_range);
      });
    }
  }
}

void SplitRequest::discard_fragments() {
  sent_bytes_ = request_.range.length;
  reply_.result.reset();
}

void SplitRequest::deliver_reply() {
  if (reply_.result != IoResult::kOk) {
    reply_ = {.result = reply_.result};
  }
  reply_.allocated_ranges = merge_ranges(std::move(reply_.allocated_ranges));
  request_.on_done(std::move(reply_));
}

}  // namespace flowdisk
