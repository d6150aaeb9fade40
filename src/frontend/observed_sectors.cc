#include "frontend/observed_sectors.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/checksum.h"

namespace flowdisk::frontend {

void ObservedSectors::record_read(uint64_t client_id, ByteRange range,
                                  std::span<const Buffer> pieces) {
  if (observations_.size() + range.length / kSectorBytes > kMaxSectorCount) {
    is_complete_ = false;
    return;
  }
  uint64_t offset = range.offset;
  uint32_t checksum = 0;
  for (const Buffer& piece : pieces) {
    for (ByteSpan bytes = piece.span(); !bytes.empty();) {
      const size_t size = std::min<size_t>(bytes.size(), kSectorBytes - offset % kSectorBytes);
      checksum = compute_crc32c(bytes.first(size), checksum);
      bytes = bytes.subspan(size);
      offset += size;
      if (offset % kSectorBytes == 0) {
        const Observation observation{client_id, std::exchange(checksum, 0)};
        Observation& first =
            observations_.try_emplace(offset - kSectorBytes, observation).first->second;
        first.client_id = first.client_id == client_id ? client_id : 0;
      }
    }
  }
}

bool ObservedSectors::admit_write(uint64_t client_id, ByteRange range, ByteSpan data) {
  static constexpr std::array<std::byte, kSectorBytes> kZeros{};
  const auto has_observed_value = [&](const auto& entry) {
    return entry.second.checksum ==
           compute_crc32c(data.empty() ? kZeros
                                       : data.subspan(entry.first - range.offset, kSectorBytes));
  };
  const std::ranges::subrange entries(observations_.lower_bound(range.offset),
                                      observations_.lower_bound(range.end()));
  if (std::ranges::any_of(entries, [&](const auto& entry) {
        return entry.second.is_replaced && entry.second.client_id != client_id &&
               has_observed_value(entry);
      })) {
    return false;
  }
  for (auto& entry : entries) {
    entry.second.is_replaced |= !has_observed_value(entry);
  }
  return true;
}

}  // namespace flowdisk::frontend
