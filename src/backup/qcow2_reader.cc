#include "backup/qcow2_reader.h"

#include <algorithm>
#include <bit>

#include "config/failure.h"
#include "config/interruption.h"

namespace flowdisk::backup {
namespace {

constexpr uint32_t kBitmapsExtension = 0x23852875;
/// In `autoclear_features`: no writer has ignored the bitmaps.
constexpr uint64_t kValidBitmapsFeature = 1;
constexpr uint32_t kBitmapInUseFlag = 1;
/// These are of L1 and L2 entries.
constexpr uint64_t kOffsetMask = 0x00ff'ffff'ffff'fe00;
constexpr uint64_t kCompressedFlag = uint64_t{1} << 62;
constexpr uint64_t kSubclusterCount = 32;
/// QEMU's limits.
constexpr uint32_t kMinClusterBits = 9;
constexpr uint32_t kMaxClusterBits = 21;
constexpr uint32_t kMaxBitmapCount = 65535;
constexpr uint32_t kMaxNameBytes = 1023;

struct BitmapsExtension {
  big_uint32_t bitmap_count;
  big_uint32_t reserved;
  big_uint64_t directory_bytes;
  big_uint64_t directory_offset;
};

/// The extra data and the name follow, padded to a multiple of 8 bytes.
struct BitmapEntry {
  big_uint64_t table_offset;
  big_uint32_t table_entry_count;
  big_uint32_t flags;
  uint8_t type;
  uint8_t granularity_bits;
  big_uint16_t name_bytes;
  big_uint32_t extra_bytes;
};

uint64_t add_padding(uint64_t byte_count) { return (byte_count + 7) / 8 * 8; }

uint64_t check_field(const InputFile& file, std::string_view field, uint64_t value,
                     uint64_t min_value, uint64_t max_value) {
  if (value < min_value || value > max_value) {
    throw Failure("'{}' is damaged: its {} is {}, expected {} to {}", file.get_name(), field, value,
                  min_value, max_value);
  }
  return value;
}

/// QEMU ends a name at its first null byte.
std::string read_name(const InputFile& file, uint64_t offset, uint64_t length) {
  const std::string text =
      file.read_text(offset, check_field(file, "length of a name", length, 0, kMaxNameBytes));
  return text.substr(0, text.find('\0'));
}

std::vector<Qcow2Bitmap> read_bitmaps(const InputFile& file, const BitmapsExtension& extension) {
  std::vector<Qcow2Bitmap> bitmaps(
      check_field(file, "bitmap count", extension.bitmap_count, 1, kMaxBitmapCount));
  uint64_t offset = extension.directory_offset;
  for (Qcow2Bitmap& bitmap : bitmaps) {
    const auto entry = file.read_value<BitmapEntry>(offset);
    bitmap.name = read_name(file, offset + sizeof(entry) + entry.extra_bytes, entry.name_bytes);
    // The table of an export's bitmap has at most 8 entries. A clean cluster's entry is 0.
    const auto table = file.read_array<big_uint64_t>(
        entry.table_offset, std::min<uint32_t>(entry.table_entry_count, 64));
    bitmap.is_dirty = (entry.flags & kBitmapInUseFlag) != 0 ||
                      std::ranges::any_of(table, [](uint64_t value) { return value != 0; });
    offset += add_padding(sizeof(entry) + entry.extra_bytes + entry.name_bytes);
  }
  return bitmaps;
}

void read_extensions(const InputFile& file, Qcow2Metadata& metadata) {
  const Qcow2Header& header = metadata.header;
  const uint64_t end = header.backing_name_offset != 0 ? uint64_t{header.backing_name_offset}
                                                       : metadata.get_cluster_bytes();
  for (uint64_t offset = header.header_bytes; offset < end;) {
    const auto extension = file.read_value<Qcow2Extension>(offset);
    offset += sizeof(extension);
    if (extension.type == 0) {
      return;
    }
    if (extension.type == kBackingFormatExtension) {
      metadata.backing_format = read_name(file, offset, extension.data_bytes);
    } else if (extension.type == kBitmapsExtension &&
               (header.autoclear_features & kValidBitmapsFeature) != 0) {
      metadata.bitmaps = read_bitmaps(file, file.read_value<BitmapsExtension>(offset));
    }
    offset += add_padding(extension.data_bytes);
  }
}

/// Returns the bytes of the file that an L2 entry, of one or two words, makes QEMU read.
ByteRange get_data_range(const Qcow2Metadata& metadata, std::span<const big_uint64_t> entry) {
  if ((entry[0] & kCompressedFlag) != 0) {
    // The data may end within its last sector. If its end is missing, the decompression fails.
    const uint32_t offset_bits = 70 - metadata.header.cluster_bits;
    return {entry[0] & ((uint64_t{1} << offset_bits) - 1), 1};
  }
  const uint64_t offset = entry[0] & kOffsetMask;
  if (offset == 0 || (entry[0] & kZeroEntry) != 0) {
    return {};
  }
  const uint64_t subcluster_count =
      entry.size() == 1 ? kSubclusterCount : std::bit_width(static_cast<uint32_t>(entry[1]));
  return {offset, metadata.get_cluster_bytes() / kSubclusterCount * subcluster_count};
}

}  // namespace

Qcow2Metadata read_qcow2_metadata(const InputFile& file) {
  if (const std::string_view format = file.detect_format(); format != "qcow2") {
    throw Failure("'{}' is not in qcow2 format; {}", file.get_name(),
                  format == "raw"
                      ? "import a raw image with --format raw"
                      : fmt::format("convert it with 'qemu-img convert -f {} -O qcow2'", format));
  }
  Qcow2Metadata metadata{.header = file.read_value<Qcow2Header>(0)};
  Qcow2Header& header = metadata.header;
  if (check_field(file, "qcow2 version", header.version, 2, 3) == 2) {
    header.incompatible_features = header.autoclear_features = 0;
    header.header_bytes = offsetof(Qcow2Header, incompatible_features);
  }
  check_field(file, "cluster_bits", header.cluster_bits, kMinClusterBits, kMaxClusterBits);
  check_field(file, "l1_size", header.l1_entry_count, 0, kMaxL1TableBytes / sizeof(uint64_t));
  check_field(file, "backing_file_offset", header.backing_name_offset, 0,
              metadata.get_cluster_bytes());
  if (header.encryption_method != 0) {
    throw Failure("'{}' is encrypted; decrypt it with 'qemu-img convert'", file.get_name());
  }
  if (metadata.has_feature(Qcow2Metadata::kCorruptFeature)) {
    throw Failure("'{}' is damaged: QEMU has marked it as corrupt; see 'qemu-img check'",
                  file.get_name());
  }
  if (header.backing_name_offset != 0) {
    metadata.backing_name = read_name(file, header.backing_name_offset, header.backing_name_bytes);
  }
  read_extensions(file, metadata);
  return metadata;
}

void check_qcow2_length(const InputFile& file, const Qcow2Metadata& metadata) {
  const Qcow2Header& header = metadata.header;
  const uint64_t cluster_bytes = metadata.get_cluster_bytes();
  const size_t table_words = cluster_bytes / sizeof(uint64_t);
  const size_t entry_words = metadata.has_feature(Qcow2Metadata::kSubclusterFeature) ? 2 : 1;
  const auto l1_table =
      file.read_array<big_uint64_t>(header.l1_table_offset, header.l1_entry_count);
  for (size_t l1_index = 0; l1_index < l1_table.size(); ++l1_index) {
    const uint64_t table_offset = l1_table[l1_index] & kOffsetMask;
    if (table_offset == 0) {
      continue;
    }
    check_interruption();
    const auto table = file.read_array<big_uint64_t>(table_offset, table_words);
    for (size_t word = 0; word < table_words; word += entry_words) {
      const uint64_t image_offset = (l1_index * table_words + word) / entry_words * cluster_bytes;
      const ByteRange data = get_data_range(metadata, std::span(table).subspan(word, entry_words));
      if (data.length > 0 && image_offset < header.image_bytes &&
          !metadata.has_feature(Qcow2Metadata::kDataFileFeature)) {
        file.check_range(
            {data.offset, std::min<uint64_t>(data.length, header.image_bytes - image_offset)});
      }
    }
  }
}

}  // namespace flowdisk::backup
