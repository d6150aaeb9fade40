// Copies a snapshot to a qcow2 file, and an image file to a disk. Everything throws `Failure`.
#pragma once

#include "backup/image_file.h"

namespace flowdisk::backup {

/// These two are empty for a full export.
struct ExportBase {
  Path backing_path;
  /// Of the NBD export: the ranges that differ from the backing file.
  std::string bitmap_name;
};

/// Writes the NBD export `uri` to `file`, and publishes that. Returns the bytes read.
uint64_t export_image(const std::string& uri, const NewImageFile& file, const ExportBase& base,
                      const ImageLabel& label);
/// The NBD export `uri` reads as zeros, and has the size of `source`. Returns the bytes read.
uint64_t import_image(const NbdImage& source, const std::string& uri);

}  // namespace flowdisk::backup
