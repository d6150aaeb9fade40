#include "store/format.h"

#include "base/checksum.h"

namespace flowdisk::store {
namespace {

constexpr uint64_t kMinSegmentBytes = 512 * kKiB;
constexpr uint64_t kDefaultSegmentBytes = 8 * kMiB;
constexpr uint64_t kMaxSegmentBytes = 256 * kMiB;
constexpr uint64_t kMinSegmentCount = kMinStorageBytes / kMinSegmentBytes;

template <typename Header>
uint32_t compute_header_checksum(Header header) {
  header.checksum = 0;
  return compute_crc32c(view_bytes(header));
}

bool is_valid_entry(const Entry& entry, const Geometry& geometry) {
  if (entry.get_sector_count() == 0 || entry.get_end() > kSectorLimit) {
    return false;
  }
  if (!entry.has_data()) {
    return true;
  }
  const ByteRange block = entry.get_block();
  return entry.skipped_sectors + entry.data_sectors_minus_one <= entry.block_sectors_minus_one &&
         block.offset >= geometry.get_start(1) &&
         block.offset < geometry.get_start(geometry.segment_count) &&
         block.length <= geometry.get_room(block.offset);
}

bool is_valid_payload(RecordType type, ByteSpan payload, const Geometry& geometry) {
  switch (type) {
    case RecordType::kEntries:
    case RecordType::kCheckpointEntries:
      for (; payload.size() >= sizeof(Entry); payload = payload.subspan(sizeof(Entry))) {
        if (!is_valid_entry(load_value<Entry>(payload), geometry)) {
          return false;
        }
      }
      return payload.empty();
    case RecordType::kDropGroup:
    case RecordType::kDropDisk:
    case RecordType::kFence:
      return payload.empty();
    case RecordType::kCheckpointProgress:
      return payload.size() == sizeof(CheckpointProgress) &&
             load_value<CheckpointProgress>(payload).next_sector <= kSectorLimit;
    case RecordType::kWatermark:
      return payload.size() == sizeof(uint64_t);
    case RecordType::kLabelChunk: {
      if (payload.size() < sizeof(LabelChunkHeader)) {
        return false;
      }
      const auto chunk = load_value<LabelChunkHeader>(payload);
      return chunk.label_bytes <= kMaxLabelBytes &&
             chunk.offset + payload.size() - sizeof(chunk) <= chunk.label_bytes;
    }
  }
  return false;
}

}  // namespace

bool Geometry::is_commit_offset(uint64_t offset) const {
  return offset % kPageBytes == 0 && offset >= get_start(1) && offset < get_start(segment_count) &&
         get_room(offset) >= kMinCommitRoomBytes;
}

Geometry choose_geometry(uint64_t storage_bytes) {
  // Small stores need many segments to compact well. Large ones need few enough that selecting
  // victims, which looks at every segment, stays near a millisecond.
  uint64_t segment_bytes =
      std::clamp(std::bit_floor(storage_bytes / 256), kMinSegmentBytes, kDefaultSegmentBytes);
  segment_bytes = std::clamp(std::bit_floor(storage_bytes >> 16), segment_bytes, kMaxSegmentBytes);
  return {static_cast<uint32_t>(segment_bytes),
          static_cast<uint32_t>(storage_bytes / segment_bytes)};
}

Buffer encode_superblock(Superblock superblock) {
  superblock.checksum = compute_header_checksum(superblock);
  Buffer page = Buffer::allocate_zeroed(kPageBytes, kStorageAlignment);
  std::memcpy(page.data(), &superblock, sizeof(superblock));
  return page;
}

Result<Superblock> decode_superblock(ByteSpan page) {
  const auto superblock = load_value<Superblock>(page);
  if (superblock.magic != Superblock::kMagic) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the storage is neither blank nor a flowdisk store (magic {:#018x})",
                      superblock.magic);
  }
  if (superblock.format_version != kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the store has format_version {}, and this program supports {}",
                      superblock.format_version, kFormatVersion);
  }
  if (superblock.checksum != compute_header_checksum(superblock)) {
    return make_error(ErrorCode::kCorrupt, "the superblock fails its checksum");
  }
  const Geometry& geometry = superblock.geometry;
  if (!std::has_single_bit(geometry.segment_bytes) || geometry.segment_bytes < kMinSegmentBytes ||
      geometry.segment_bytes > kMaxSegmentBytes || geometry.segment_count < kMinSegmentCount ||
      !geometry.is_commit_offset(superblock.replay_start.offset) ||
      superblock.replay_start.sequence == 0 || superblock.replay_start.sequence >= kSequenceLimit) {
    return make_error(ErrorCode::kCorrupt,
                      "invalid superblock: segment_bytes {}, segment_count {}, replay sequence {}, "
                      "replay offset {}",
                      geometry.segment_bytes, geometry.segment_count,
                      superblock.replay_start.sequence, superblock.replay_start.offset);
  }
  return superblock;
}

Buffer encode_commit(CommitHeader header, ByteSpan records, std::span<const Buffer> data) {
  header.record_bytes = records.size();
  header.records_checksum = compute_crc32c(records);
  header.checksum = compute_header_checksum(header);
  Buffer commit =
      Buffer::allocate(get_commit_bytes(header.data_bytes, records.size()), kStorageAlignment);
  const size_t inline_bytes = std::min(records.size(), kInlineRecordBytes);
  std::byte* cursor = std::ranges::copy(view_bytes(header), commit.data()).out;
  cursor = std::ranges::copy(records.first(inline_bytes), cursor).out;
  cursor = std::fill_n(cursor, kInlineRecordBytes - inline_bytes, std::byte{});
  for (const Buffer& block : data) {
    std::memcpy(cursor, block.data(), block.size());
    cursor += block.size();
  }
  cursor = std::ranges::copy(records.subspan(inline_bytes), cursor).out;
  std::fill(cursor, commit.data() + commit.size(), std::byte{});
  return commit;
}

Buffer encode_seal(uint64_t salt, LogPosition position) {
  Buffer page =
      encode_commit({.salt = salt, .position = position, .next_offset = position.offset}, {}, {});
  std::memcpy(page.data() + kSealCopyOffset, page.data(), sizeof(CommitHeader));
  return page;
}

std::optional<CommitHeader> decode_commit_header(ByteSpan page, uint64_t offset,
                                                 const Superblock& superblock) {
  const auto header = load_value<CommitHeader>(page);
  if (header.salt != superblock.salt || header.position.offset != offset ||
      header.checksum != compute_header_checksum(header) ||
      get_commit_bytes(header.data_bytes, header.record_bytes) >
          std::min(kMaxCommitBytes, superblock.geometry.get_room(offset)) ||
      !superblock.geometry.is_commit_offset(header.next_offset)) {
    return std::nullopt;
  }
  return header;
}

std::optional<Buffer> extract_records(const CommitHeader& header, ByteSpan commit) {
  Buffer records = Buffer::allocate(header.record_bytes);
  const size_t inline_bytes = std::min(records.size(), kInlineRecordBytes);
  std::copy_n(commit.data() + sizeof(header), inline_bytes, records.data());
  std::copy_n(commit.data() + kPageBytes + header.data_bytes, records.size() - inline_bytes,
              records.data() + inline_bytes);
  if (compute_crc32c(records.span()) != header.records_checksum) {
    return std::nullopt;
  }
  return records;
}

void Entry::set_block(uint64_t device_offset, ByteSpan block) {
  const uint32_t checksum = compute_crc32c(block);
  kind = EntryKind::kData;
  data_sectors_minus_one = block.size() / kSectorBytes - 1;
  block_sectors_minus_one = data_sectors_minus_one;
  skipped_sectors = 0;
  checksum_low = checksum & 0xffff;
  checksum_high = checksum >> 16;
  location_or_length = device_offset / kSectorBytes;
}

void encode_record(RecordHeader header, ByteSpan payload, std::vector<std::byte>& records) {
  header.payload_bytes = payload.size();
  for (const ByteSpan bytes : {view_bytes(header), payload}) {
    records.insert(records.end(), bytes.begin(), bytes.end());
  }
}

Result<> visit_records(ByteSpan records, const Geometry& geometry,
                       absl::FunctionRef<void(const RecordHeader&, ByteSpan)> visitor) {
  while (!records.empty()) {
    if (records.size() < sizeof(RecordHeader)) {
      return make_error(ErrorCode::kCorrupt, "truncated record header of {} bytes", records.size());
    }
    const auto header = load_value<RecordHeader>(records);
    records = records.subspan(sizeof(header));
    if (header.payload_bytes > records.size() ||
        !is_valid_payload(header.type, records.first(header.payload_bytes), geometry)) {
      return make_error(ErrorCode::kCorrupt, "invalid record: type {}, payload_bytes {}",
                        std::to_underlying(header.type), header.payload_bytes);
    }
    visitor(header, records.first(header.payload_bytes));
    records = records.subspan(header.payload_bytes);
  }
  return {};
}

}  // namespace flowdisk::store
