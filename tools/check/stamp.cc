#include "check/stamp.h"

#include <array>
#include <cstring>

#include "base/checksum.h"

namespace flowdisk::check {
namespace {

constexpr size_t kWordCount = kSectorBytes / sizeof(uint64_t);
using SectorWords = std::array<uint64_t, kWordCount>;

constexpr SectorWords kPayloadMasks = [] {
  SectorWords masks{};
  for (size_t index = 0; index < kWordCount; ++index) {
    masks[index] = mix_bits(index + 1);
  }
  return masks;
}();

/// Four header words, then a payload that depends on all of them.
SectorWords encode_sector(uint64_t run_id, uint64_t disk_key, uint64_t sector, uint64_t value) {
  const uint64_t seed = mix_bits(mix_bits(run_id ^ sector) + (disk_key ^ value));
  SectorWords words;
  for (size_t index = 0; index < kWordCount; ++index) {
    words[index] = seed ^ kPayloadMasks[index];
  }
  words[0] = run_id;
  words[1] = value;
  words[2] = disk_key;
  words[3] = sector;
  return words;
}

}  // namespace

SectorStamper::SectorStamper(uint64_t run_id, std::string_view disk_name) : run_id_(run_id) {
  for (const char character : disk_name) {
    disk_key_ = mix_bits(disk_key_ + static_cast<uint8_t>(character));
  }
}

void SectorStamper::stamp_sectors(std::span<uint8_t> data, uint64_t offset,
                                  uint32_t request_index) const {
  for (size_t position = 0; position < data.size(); position += kSectorBytes) {
    const SectorWords words =
        encode_sector(run_id_, disk_key_, (offset + position) / kSectorBytes, request_index + 1);
    std::memcpy(&data[position], words.data(), kSectorBytes);
  }
}

SectorValue SectorStamper::decode_sector(const uint8_t* data, uint64_t sector) const {
  static constexpr SectorWords kZeroSector{};
  std::array<uint64_t, 2> header;
  std::memcpy(header.data(), data, sizeof(header));
  const auto [run_id, value] = header;
  if (value == 0) {
    return std::memcmp(data, kZeroSector.data(), kSectorBytes) == 0 ? kZeroValue : kCorruptValue;
  }
  const SectorWords expected = encode_sector(run_id, disk_key_, sector, value);
  if (value >= kEarlierRunValue || std::memcmp(data, expected.data(), kSectorBytes) != 0) {
    return kCorruptValue;
  }
  return run_id == run_id_ ? static_cast<SectorValue>(value) : kEarlierRunValue;
}

void SectorStamper::observe_sectors(std::span<const uint8_t> data, uint64_t offset,
                                    uint32_t request_index,
                                    std::deque<Observation>& observations) const {
  for (size_t position = 0; position < data.size(); position += kSectorBytes) {
    const uint64_t sector = (offset + position) / kSectorBytes;
    const SectorValue value = decode_sector(&data[position], sector);
    if (position > 0 && observations.back().value == value) {
      ++observations.back().sector_count;
    } else {
      observations.push_back({request_index, value, sector, 1});
    }
  }
}

}  // namespace flowdisk::check
