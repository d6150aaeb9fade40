#include "store/commit_mirror.h"

#include "base/checksum.h"

namespace flowdisk::store {
namespace {

constexpr uint64_t kSlotCount = 2;
/// The capacity probe overwrites segment 0 between these two areas.
constexpr ByteRange kSmallArea{128 * kKiB, 128 * kKiB};
constexpr ByteRange kLargeArea{2 * kMiB, 512 * kKiB};
/// A commit has at least its first page and its trailer.
constexpr uint64_t kMinPayloadBytes = 2 * kPageBytes;

/// Starts each sector, so that recovery can tell one that a crash has left unwritten from a damaged
/// one.
struct SectorStamp {
  uint32_t checksum = 0;
  uint32_t mirror_payload_bytes = 0;
  uint64_t sequence = 0;
};

constexpr uint64_t kSectorPayloadBytes = kSectorBytes - sizeof(SectorStamp);

uint64_t get_stamped_bytes(uint64_t payload_bytes) {
  return round_up(round_up(payload_bytes, kSectorPayloadBytes) / kSectorPayloadBytes * kSectorBytes,
                  kPageBytes);
}

uint32_t compute_sector_checksum(uint64_t salt, uint64_t device_offset, ByteSpan sector) {
  return compute_crc32c(sector.subspan(sizeof(SectorStamp::checksum)),
                        static_cast<uint32_t>(mix_bits(salt + device_offset)));
}

void stamp_sectors(const Buffer& pages, uint64_t salt, uint64_t device_offset, SectorStamp stamp) {
  for (uint64_t offset = 0; offset < pages.size(); offset += kSectorBytes) {
    std::memcpy(pages.data() + offset, &stamp, sizeof(stamp));
    const uint32_t checksum = compute_sector_checksum(salt, device_offset + offset,
                                                      pages.span().subspan(offset, kSectorBytes));
    std::memcpy(pages.data() + offset, &checksum, sizeof(checksum));
  }
}

/// Addresses the bytes between the stamps of consecutive sectors as one stream.
class PayloadCursor {
 public:
  explicit PayloadCursor(std::byte* sectors) : sectors_(sectors) {}

  uint64_t get_position() const { return position_; }
  void write(ByteSpan source) {
    while (!source.empty()) {
      const std::span<std::byte> part = take_part(source.size());
      std::memcpy(part.data(), source.data(), part.size());
      source = source.subspan(part.size());
    }
  }
  Buffer read(uint64_t byte_count) {
    Buffer destination = Buffer::allocate(byte_count, kStorageAlignment);
    for (uint64_t offset = 0; offset < byte_count;) {
      const std::span<std::byte> part = take_part(byte_count - offset);
      std::memcpy(destination.data() + offset, part.data(), part.size());
      offset += part.size();
    }
    return destination;
  }

 private:
  std::span<std::byte> take_part(uint64_t max_bytes) {
    const uint64_t offset = position_ % kSectorPayloadBytes;
    const std::span part(
        sectors_ + position_ / kSectorPayloadBytes * kSectorBytes + sizeof(SectorStamp) + offset,
        std::min(max_bytes, kSectorPayloadBytes - offset));
    position_ += part.size();
    return part;
  }

  std::byte* sectors_;
  uint64_t position_ = 0;
};

uint64_t count_bytes(const DeviceWrite& write) {
  uint64_t byte_count = 0;
  for (const Buffer& part : write.parts) {
    byte_count += part.size();
  }
  return byte_count;
}

bool is_page_range_of_one_segment(ByteRange range, const Geometry& geometry) {
  return (range.offset | range.length) % kPageBytes == 0 && range.length > 0 &&
         range.offset >= geometry.get_start(1) &&
         range.offset < geometry.get_start(geometry.segment_count) &&
         range.length <= geometry.get_room(range.offset);
}

}  // namespace

ByteRange get_mirror_area(const Geometry& geometry) {
  return geometry.segment_bytes >= kLargeArea.end() ? kLargeArea : kSmallArea;
}

ByteRange get_mirror_slot(const Geometry& geometry, uint64_t sequence) {
  const ByteRange area = get_mirror_area(geometry);
  const uint64_t slot_bytes = area.length / kSlotCount;
  return {area.offset + sequence % kSlotCount * slot_bytes, slot_bytes};
}

uint64_t get_mirror_bytes(uint64_t write_count, uint64_t byte_count) {
  return get_stamped_bytes(write_count * sizeof(ByteRange) + byte_count);
}

Buffer encode_mirror(const Superblock& superblock, uint64_t sequence,
                     std::span<const DeviceWrite> writes) {
  uint64_t byte_count = 0;
  for (const DeviceWrite& write : writes) {
    byte_count += count_bytes(write);
  }
  const ByteRange slot = get_mirror_slot(superblock.geometry, sequence);
  Buffer mirror = Buffer::allocate(get_mirror_bytes(writes.size(), byte_count), kStorageAlignment);
  FLOWDISK_CHECK(mirror.size() <= slot.length);
  // Only the last page has padding.
  std::memset(mirror.data() + mirror.size() - kPageBytes, 0, kPageBytes);
  PayloadCursor cursor(mirror.data());
  for (const DeviceWrite& write : writes) {
    cursor.write(view_bytes(ByteRange{write.offset, count_bytes(write)}));
    for (const Buffer& part : write.parts) {
      cursor.write(part.span());
    }
  }
  stamp_sectors(
      mirror, superblock.salt, slot.offset,
      {.mirror_payload_bytes = static_cast<uint32_t>(cursor.get_position()), .sequence = sequence});
  return mirror;
}

Buffer encode_blank_mirror_area(const Superblock& superblock) {
  const ByteRange area = get_mirror_area(superblock.geometry);
  Buffer contents = Buffer::allocate_zeroed(area.length, kStorageAlignment);
  stamp_sectors(contents, superblock.salt, area.offset, {});
  return contents;
}

MirrorArea::MirrorArea(const Superblock& superblock, Buffer contents)
    : geometry_(superblock.geometry), contents_(std::move(contents)) {
  const ByteRange area = get_mirror_area(geometry_);
  for (uint64_t offset = 0; offset < area.length; offset += kSectorBytes) {
    const ByteSpan sector = contents_.span().subspan(offset, kSectorBytes);
    const auto stamp = load_value<SectorStamp>(sector);
    const bool is_valid =
        stamp.checksum == compute_sector_checksum(superblock.salt, area.offset + offset, sector) &&
        get_stamped_bytes(stamp.mirror_payload_bytes) <= area.length / kSlotCount &&
        stamp.sequence < kSequenceLimit;
    sectors_.push_back(is_valid ? std::optional(Sector{stamp.sequence, stamp.mirror_payload_bytes})
                                : std::nullopt);
  }
}

MirrorArea::Sectors MirrorArea::get_needed_sectors(uint64_t sequence) const {
  if (sectors_.empty()) {
    return {};
  }
  const size_t slot_sector_count = sectors_.size() / kSlotCount;
  const Sectors slot =
      std::span(sectors_).subspan(sequence % kSlotCount * slot_sector_count, slot_sector_count);
  uint64_t payload_bytes = kMinPayloadBytes;
  for (const std::optional<Sector>& sector : slot) {
    if (sector && sector->sequence == sequence) {
      payload_bytes = std::max<uint64_t>(payload_bytes, sector->mirror_payload_bytes);
    }
  }
  return slot.first(get_stamped_bytes(payload_bytes) / kSectorBytes);
}

bool MirrorArea::is_complete(uint64_t sequence) const {
  const Sectors sectors = get_needed_sectors(sequence);
  return !sectors.empty() && std::ranges::all_of(sectors, [&](const auto& sector) {
    return sector && sector->sequence == sequence;
  });
}

bool MirrorArea::is_damaged(uint64_t sequence) const {
  const Sectors sectors = get_needed_sectors(sequence);
  return !sectors.empty() && !is_complete(sequence) &&
         std::ranges::none_of(
             sectors, [&](const auto& sector) { return sector && sector->sequence != sequence; });
}

std::vector<StoredPages> MirrorArea::decode_writes(uint64_t sequence) const {
  std::vector<StoredPages> writes;
  if (!is_complete(sequence)) {
    return writes;
  }
  const uint64_t payload_bytes = get_needed_sectors(sequence).front()->mirror_payload_bytes;
  PayloadCursor cursor(contents_.data() + get_mirror_slot(geometry_, sequence).offset -
                       get_mirror_area(geometry_).offset);
  while (cursor.get_position() + sizeof(ByteRange) <= payload_bytes) {
    const auto range = load_value<ByteRange>(cursor.read(sizeof(ByteRange)).span());
    if (!is_page_range_of_one_segment(range, geometry_) ||
        range.length > payload_bytes - cursor.get_position()) {
      return {};
    }
    writes.push_back({range.offset, cursor.read(range.length)});
  }
  return writes;
}

uint64_t MirrorArea::find_covered_sequence() const {
  uint64_t sequence = 0;
  for (const std::optional<Sector>& sector : sectors_) {
    sequence = std::max(sequence, sector ? sector->sequence : 0);
  }
  return sequence == 0 || is_complete(sequence) ? sequence : sequence - 1;
}

bool MirrorArea::is_reusable(uint64_t next_sequence) const {
  return !sectors_.empty() && std::ranges::all_of(sectors_, [&](const auto& sector) {
    return sector && sector->sequence < next_sequence;
  });
}

}  // namespace flowdisk::store
