// The one definition of a chain of image files that is safe to import. An export applies it before
// it publishes its file. Everything throws `Failure`.
#pragma once

#include <optional>

#include "backup/qcow2_reader.h"

namespace flowdisk::backup {

/// What an export says about itself. The qcow2 file has it as the name of an empty bitmap.
struct ImageLabel {
  std::string snapshot_id;
  /// The id of the snapshot in the backing file, or empty.
  std::string base_id;
  /// DISK@NAME.
  std::string snapshot_name;
};

/// The name of a second bitmap, which the exports of 0.3.0 lack.
struct ImageChecksum {
  uint64_t image_bytes = 0;
  uint64_t l1_table_offset = 0;
  /// Of the file from its second cluster to the end of the L1 table's last cluster.
  uint32_t crc32c = 0;
};

std::string format_bitmap_name(const ImageLabel& label);
std::string format_bitmap_name(const ImageChecksum& checksum);

struct ImageInfo {
  /// As QEMU composes it from the names in the chain.
  Path path;
  std::string name;
  Qcow2Metadata metadata;
  std::optional<ImageLabel> label;
  std::optional<ImageChecksum> checksum;
};

enum class ChainUse { kExport, kImport, kTrustedImport };

/// Returns the qcow2 file `path` and then its qcow2 backing files. Reads only their headers.
/// Unless `use` is `kTrustedImport`, each export must be unchanged, and no file may name another,
/// except that an export names the export against which it was made.
std::vector<ImageInfo> inspect_image_chain(const Path& path, ChainUse use);
/// Fails if a file of `chain` is truncated or damaged. Reads each export with a checksum in full.
void verify_image_contents(const std::vector<ImageInfo>& chain, ChainUse use);

}  // namespace flowdisk::backup
