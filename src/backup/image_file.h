// The files of an import and of an export. QEMU's tools read their data and add their labels.
// Everything throws `Failure`.
#pragma once

#include "backup/image_chain.h"
#include "backup/nbd_image.h"
#include "backup/qcow2_writer.h"
#include "backup/range_list.h"
#include "config/files.h"

namespace flowdisk::backup {

inline constexpr uint64_t kMinClusterBytes = 4 * kKiB;

/// Verifies the image and its backing files, and opens it read-only. `format` is "qcow2" or "raw".
NbdImage open_image(const Path& path, const std::string& format, ChainUse use);

/// Returns the largest cluster size at which a qcow2 file with `ranges` has nearly its least size.
uint64_t choose_cluster_bytes(const RangeList& ranges, uint64_t image_bytes);

/// A qcow2 file that appears at its path only once it is complete and durable.
class NewImageFile {
 public:
  /// Fails if `path` exists.
  explicit NewImageFile(const Path& path);
  NewImageFile(const NewImageFile&) = delete;
  NewImageFile& operator=(const NewImageFile&) = delete;
  ~NewImageFile();

  /// Fails unless an import could open this file on top of the chain of `backing_path`.
  ImageInfo inspect_backing_file(const Path& backing_path) const;
  /// `backing_path` may be empty. The file names it relative to its own directory.
  Qcow2Writer create_image(uint64_t size_bytes, uint64_t cluster_bytes,
                           const Path& backing_path) const;
  /// `checksum` is from the writer.
  void publish_file(const ImageLabel& label, const ImageChecksum& checksum) const;

 private:
  [[noreturn]] void refuse_used_path() const;
  Path get_backing_name(const Path& backing_path) const;
  void add_bitmap(const std::string& name) const;

  const Path path_;
  std::string temporary_path_;
};

}  // namespace flowdisk::backup
