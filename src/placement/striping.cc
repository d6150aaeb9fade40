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

uint64_t Striping::count_stripes(ByteRange range) const {
  return range.length == 0 ? 0
                           : (range.end() - 1) / stripe_bytes_ - range.offset / stripe_bytes_ + 1;
}

uint64_t Striping::count_group_bytes(GroupId group, uint64_t size_bytes) const {
  const uint64_t cycle_bytes = group_count_ * stripe_bytes_;
  const uint64_t rest_bytes = size_bytes % cycle_bytes;
  const uint64_t start = std::min(rest_bytes, get_disk_offset(group, 0));
  return size_bytes / cycle_bytes * stripe_bytes_ + std::min(stripe_bytes_, rest_bytes - start);
}

void Striping::visit_groups(ByteRange range,
                            absl::FunctionRef<void(const Location&)> visitor) const {
  const uint64_t visit_count = std::min(count_stripes(range), group_count_);
  for (uint64_t index = 0; index < visit_count; ++index) {
    const uint64_t first_stripe = range.offset / stripe_bytes_ + index;
    const uint64_t later_stripe_count = (range.end() - 1) / stripe_bytes_ - first_stripe;
    const uint64_t last_stripe = first_stripe + later_stripe_count / group_count_ * group_count_;
    const uint64_t start = get_group_offset(std::max(range.offset, first_stripe * stripe_bytes_));
    const uint64_t last_byte = std::min(range.end(), (last_stripe + 1) * stripe_bytes_) - 1;
    visitor({static_cast<GroupId>((first_stripe + first_group_) % group_count_),
             {start, get_group_offset(last_byte) + 1 - start}});
  }
}

uint64_t Striping::get_disk_offset(GroupId group, uint64_t offset) const {
  const uint64_t stripe_in_cycle = (group + group_count_ - first_group_) % group_count_;
  const uint64_t stripe =
      std::min(offset, kMaxDiskBytes) / stripe_bytes_ * group_count_ + stripe_in_cycle;
  return std::min(kMaxDiskBytes, stripe * stripe_bytes_ + offset % stripe_bytes_);
}

}  // namespace flowdisk
