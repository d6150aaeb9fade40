#include "sim/cluster/durability_monitor.h"

#include <algorithm>

namespace flowdisk::sim {
namespace {

constexpr size_t kMaxViolationCount = 4;

/// Returns 0 unless `sector` starts with the header of a stamp.
uint64_t hash_stamp(const std::byte* sector) {
  const std::optional<StampHeader> header = decode_stamp_header(sector);
  return header ? mix_bits(mix_bits(header->value + header->disk_key) + header->sector) : 0;
}

/// A server need not store a sector that a concurrent mutation has already superseded.
bool has_concurrent_mutation(const check::DiskRecord& record, const check::Request& write,
                             ByteRange sector) {
  return std::any_of(
      record.requests.rbegin(), record.requests.rend(), [&](const check::Request& other) {
        return &other != &write && other.is_mutation() && other.issued != check::kNever &&
               other.completed >= write.issued && sector.overlaps({other.offset, other.length});
      });
}

}  // namespace

void DurabilityMonitor::record_durable_page(const SimDevice& device, ByteSpan page) {
  for (size_t offset = 0; offset < page.size(); offset += kSectorBytes) {
    if (const uint64_t hash = hash_stamp(&page[offset]); hash != 0) {
      Copies& copies = copies_.try_emplace(hash, Copies{&device}).first->second;
      copies.has_second_device |= copies.first_device != &device;
    }
  }
}

void DurabilityMonitor::check_write(const DiskHistory& history, uint32_t index) {
  const check::Request& write = history.record.requests[index];
  const Buffer data = history.create_write_data(index);
  for (size_t offset = 0; offset < data.size(); offset += kSectorBytes) {
    const auto copies = copies_.extract(hash_stamp(data.data() + offset));
    if ((copies.empty() || !copies.mapped().has_second_device) &&
        violations_.size() < kMaxViolationCount &&
        !has_concurrent_mutation(history.record, write, {write.offset + offset, kSectorBytes})) {
      violations_.push_back(fmt::format(
          "{}: the write {}+{} was acknowledged at {:.6f} with {} durable copies of byte {}",
          history.record.info.name, write.offset, write.length, to_seconds(write.completed),
          copies.empty() ? 0 : 1, write.offset + offset));
      return;
    }
  }
}

}  // namespace flowdisk::sim
