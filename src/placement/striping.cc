#include "placement/striping.h"

#include <algorithm>

#include "base/checksum.h"

namespace flowdisk {

Striping::Striping(DiskId disk, uint32_t group_count, uint64_t stripe_bytes)
    : group_count_(group_count),
      stripe_bytes_(stripe_bytes),
      first_group_(mix_bits(disk) % group_count) {}

uint64_t Striping::get_group_offset(uint64_t disk_offset) const {
  return disk_offset / stripe_bytes_ / group_count_ * stripe_bytes_ + disk_offset % stripe_bytes_;
}

Striping::Location Striping::locate_fragment(ByteRange range) const {
  const uint64_t length =
      std::min({range.length, kMaxFragmentBytes, stripe_bytes_ - range.offset % stripe_bytes_});
  return {static_cast<GroupId>((range.offset / stripe_bytes_ + first_group_) % group_count_),
          {get_group_offset(range.offset), length}};
}

uint32_t Striping::count_groups(ByteRange range) const {
  if (range.length == 0) {
    return 0;
  }
  const uint64_t stripe_count =
      (range.end() - 1) / stripe_bytes_ - range.offset / stripe_bytes_ + 1;
  return static_cast<uint32_t>(std::min(stripe_count, group_count_));
}

void Striping::visit_groups(ByteRange range,
                            absl::FunctionRef<void(const Location&)> visitor) const {
  const uint32_t visit_count = count_groups(range);
  for (uint32_t index = 0; index < visit_count; ++index) {
    const uint64_t first_stripe = range.offset / stripe_bytes_ + index;
    const uint64_t later_stripe_count = (range.end() - 1) / stripe_bytes_ - first_stripe;
    const uint64_t last_stripe = first_stripe + later_stripe_count / group_count_ * group_count_;
    const uint64_t start = get_group_offset(std::max(range.offset, first_stripe * stripe_bytes_));
    const uint64_t last_byte = std::min(range.end(), (last_stripe + 1) * stripe_bytes_) - 1;
    visitor({static_cast<GroupId>((first_stripe + first_group_) % group_count_),
             {start, get_group_offset(last_byte) + 1 - start}});
  }
}

void Striping::visit_disk_ranges(const Location& location,
                                 absl::FunctionRef<void(ByteRange)> visitor) const {
  const uint64_t stripe_in_cycle = (location.group + group_count_ - first_group_) % group_count_;
  for (uint64_t offset = location.range.offset; offset < location.range.end();) {
    const uint64_t stripe = offset / stripe_bytes_ * group_count_ + stripe_in_cycle;
    const uint64_t length =
        std::min(location.range.end() - offset, stripe_bytes_ - offset % stripe_bytes_);
    visitor({stripe * stripe_bytes_ + offset % stripe_bytes_, length});
    offset += length;
  }
}

}  // namespace flowdisk
