#include "backup/qcow2_writer.h"

#include <algorithm>
#include <bit>

#include "backup/qcow2_format.h"
#include "base/checksum.h"
#include "config/failure.h"

namespace flowdisk::backup {
namespace {

/// In an L1 or L2 entry: the cluster's refcount is 1.
constexpr uint64_t kExclusiveFlag = uint64_t{1} << 63;

/// The header and its extensions. The backing file's name follows.
struct FirstCluster : Qcow2Header {
  /// The backing file's format.
  Qcow2Extension extension;
  std::array<char, 8> backing_format{};
  Qcow2Extension extension_end;
};
static_assert(sizeof(FirstCluster) == sizeof(Qcow2Header) + 24);
constexpr std::string_view kBackingFormat = "qcow2";

uint64_t count_clusters(uint64_t byte_count, uint64_t cluster_bytes) {
  return (byte_count + cluster_bytes - 1) / cluster_bytes;
}

}  // namespace

uint64_t get_table_span(uint64_t cluster_bytes) {
  return cluster_bytes / sizeof(uint64_t) * cluster_bytes;
}

uint64_t count_l1_table_bytes(uint64_t image_bytes, uint64_t cluster_bytes) {
  return count_clusters(image_bytes, get_table_span(cluster_bytes)) * sizeof(uint64_t);
}

Qcow2Writer::Qcow2Writer(Options options)
    : options_(std::move(options)),
      file_(options_.path, std::ios::binary),
      l1_table_(count_l1_table_bytes(options_.image_bytes, options_.cluster_bytes) /
                sizeof(uint64_t)) {
  if (options_.backing_name.size() > kMaxBackingNameBytes) {
    throw Failure("cannot write '{}': the path '{}' of its backing file has over {} bytes",
                  options_.name, options_.backing_name, kMaxBackingNameBytes);
  }
  append_clusters(std::vector<std::byte>(options_.cluster_bytes));
  // QEMU rewrites the first cluster when it adds a bitmap.
  crc32c_ = 0;
}

void Qcow2Writer::write_data(uint64_t offset, std::span<const char> data) {
  for (size_t start = 0; start < data.size(); start += options_.cluster_bytes) {
    const auto cluster = data.subspan(start, std::min(options_.cluster_bytes, data.size() - start));
    if (std::ranges::count(cluster, 0) == std::ssize(cluster)) {
      write_zeros({offset + start, cluster.size()});
    } else {
      map_cluster(offset + start, append_clusters(std::as_bytes(cluster)) | kExclusiveFlag);
    }
  }
}

void Qcow2Writer::write_zeros(ByteRange range) {
  if (options_.backing_name.empty()) {
    return;
  }
  for (uint64_t offset = range.offset; offset < range.end(); offset += options_.cluster_bytes) {
    map_cluster(offset, kZeroEntry);
  }
}

void Qcow2Writer::map_cluster(uint64_t offset, uint64_t entry) {
  const uint64_t span = get_table_span(options_.cluster_bytes);
  FLOWDISK_CHECK(offset % options_.cluster_bytes == 0 && offset < options_.image_bytes &&
                 offset / span >= l1_index_);
  if (offset / span != l1_index_) {
    finish_l2_table();
    l1_index_ = offset / span;
  }
  l2_table_.resize(span / options_.cluster_bytes);
  l2_table_[offset % span / options_.cluster_bytes] = entry;
}

void Qcow2Writer::finish_l2_table() {
  if (!l2_table_.empty()) {
    l1_table_[l1_index_] = append_clusters(std::as_bytes(std::span(l2_table_))) | kExclusiveFlag;
    l2_table_.clear();
  }
}

ImageChecksum Qcow2Writer::finish_file() {
  finish_l2_table();
  const uint64_t l1_table_offset = append_clusters(std::as_bytes(std::span(l1_table_)));
  const ImageChecksum checksum{options_.image_bytes, l1_table_offset, crc32c_};
  write_header(l1_table_offset, append_refcounts());
  file_.close();
  check_file();
  return checksum;
}

ByteRange Qcow2Writer::append_refcounts() {
  const uint64_t cluster_bytes = options_.cluster_bytes;
  // The refcount blocks and their table count too.
  uint64_t block_count = 0;
  uint64_t total_count = 0;
  do {
    ++block_count;
    total_count = file_bytes_ / cluster_bytes + block_count +
                  count_clusters(block_count * sizeof(uint64_t), cluster_bytes);
  } while (total_count * sizeof(uint16_t) > block_count * cluster_bytes);
  Table table;
  for (uint64_t remaining_count = total_count; table.size() < block_count;) {
    const std::vector<big_uint16_t> block(
        std::min(remaining_count, cluster_bytes / sizeof(uint16_t)), 1);
    FLOWDISK_CHECK(!block.empty());
    remaining_count -= block.size();
    table.emplace_back(append_clusters(std::as_bytes(std::span(block))));
  }
  const uint64_t table_offset = append_clusters(std::as_bytes(std::span(table)));
  return {table_offset, file_bytes_ - table_offset};
}

void Qcow2Writer::write_header(uint64_t l1_table_offset, ByteRange refcount_table) {
  FirstCluster header;
  header.cluster_bits = std::countr_zero(options_.cluster_bytes);
  header.image_bytes = options_.image_bytes;
  header.l1_entry_count = l1_table_.size();
  header.l1_table_offset = l1_table_offset;
  header.refcount_table_offset = refcount_table.offset;
  header.refcount_table_cluster_count = refcount_table.length / options_.cluster_bytes;
  if (!options_.backing_name.empty()) {
    header.backing_name_offset = sizeof(header);
    header.backing_name_bytes = options_.backing_name.size();
    header.extension = {kBackingFormatExtension, kBackingFormat.size()};
    std::ranges::copy(kBackingFormat, header.backing_format.begin());
  }
  file_.seekp(0);
  write_bytes(std::as_bytes(std::span(&header, 1)));
  write_bytes(std::as_bytes(std::span(options_.backing_name)));
}

uint64_t Qcow2Writer::append_clusters(std::span<const std::byte> bytes) {
  const uint64_t padded_bytes =
      count_clusters(bytes.size(), options_.cluster_bytes) * options_.cluster_bytes;
  write_bytes(bytes);
  write_bytes(std::vector<std::byte>(padded_bytes - bytes.size()));
  return std::exchange(file_bytes_, file_bytes_ + padded_bytes);
}

void Qcow2Writer::write_bytes(std::span<const std::byte> bytes) {
  file_.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  crc32c_ = compute_crc32c(bytes, crc32c_);
  check_file();
}

void Qcow2Writer::check_file() const {
  if (file_.fail()) {
    throw Failure("cannot write '{}': {}", options_.name, describe_errno());
  }
}

}  // namespace flowdisk::backup
