// Reads the metadata of one qcow2 file, without opening any file that it names. QEMU's tools
// follow those names, and read zeros beyond the end of a file. Everything throws `Failure`.
#pragma once

#include "backup/input_file.h"
#include "backup/qcow2_format.h"

namespace flowdisk::backup {

struct Qcow2Bitmap {
  std::string name;
  /// It has recorded a write, or a writer has not saved it.
  bool is_dirty = false;
};

struct Qcow2Metadata {
  static constexpr uint64_t kStaleRefcountsFeature = 1 << 0;
  static constexpr uint64_t kCorruptFeature = 1 << 1;
  static constexpr uint64_t kDataFileFeature = 1 << 2;
  static constexpr uint64_t kSubclusterFeature = 1 << 4;

  bool has_feature(uint64_t feature) const { return (header.incompatible_features & feature) != 0; }
  uint64_t get_cluster_bytes() const { return uint64_t{1} << header.cluster_bits; }

  Qcow2Header header;
  /// Each may be empty.
  std::string backing_name;
  std::string backing_format;
  std::vector<Qcow2Bitmap> bitmaps;
};

/// Fails if `file` has another format, is encrypted or is marked as corrupt.
Qcow2Metadata read_qcow2_metadata(const InputFile& file);
/// Fails if a table or data of the image lies beyond the end of `file`.
void check_qcow2_length(const InputFile& file, const Qcow2Metadata& metadata);

}  // namespace flowdisk::backup
