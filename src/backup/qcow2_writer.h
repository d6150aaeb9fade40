// Writes a qcow2 file of version 3 in one sequential pass. QEMU's driver needs five dependent
// writes for a block with an L2 table of its own; see journal/export-speed.md. Everything throws
// `Failure`.
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <fstream>
#include <span>
#include <vector>

#include "backup/image_chain.h"
#include "base/types.h"
#include "config/files.h"

namespace flowdisk::backup {

/// Returns the bytes of the image that one L2 table maps.
uint64_t get_table_span(uint64_t cluster_bytes);
uint64_t count_l1_table_bytes(uint64_t image_bytes, uint64_t cluster_bytes);

/// The ranges of all calls ascend. Each consists of whole clusters, or ends with the image.
class Qcow2Writer {
 public:
  struct Options {
    Path path;
    /// For errors.
    std::string name;
    uint64_t image_bytes = 0;
    uint64_t cluster_bytes = 0;
    /// A qcow2 file, relative to the directory of `path`, or empty.
    std::string backing_name;
  };

  explicit Qcow2Writer(Options options);

  /// A cluster of zeros takes no space.
  void write_data(uint64_t offset, std::span<const char> data);
  void write_zeros(ByteRange range);
  /// Adds the metadata, and closes the file without a sync.
  ImageChecksum finish_file();

 private:
  using Table = std::vector<boost::endian::big_uint64_t>;

  /// `offset` is in the image.
  void map_cluster(uint64_t offset, uint64_t entry);
  void finish_l2_table();
  /// Pads `bytes` to whole clusters, and returns their offset in the file.
  uint64_t append_clusters(std::span<const std::byte> bytes);
  /// Gives each cluster of the file one reference. Returns the range of the refcount table.
  ByteRange append_refcounts();
  void write_header(uint64_t l1_table_offset, ByteRange refcount_table);
  void write_bytes(std::span<const std::byte> bytes);
  void check_file() const;

  const Options options_;
  std::ofstream file_;
  uint64_t file_bytes_ = 0;
  uint32_t crc32c_ = 0;
  Table l1_table_;
  /// Empty until it has an entry.
  Table l2_table_;
  size_t l1_index_ = 0;
};

}  // namespace flowdisk::backup
