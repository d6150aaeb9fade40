// Image files. They are read and labelled through qemu-img and qemu-nbd. Everything throws
// `Failure`.
#pragma once

#include <optional>

#include "backup/nbd_image.h"
#include "backup/qcow2_writer.h"
#include "backup/range_list.h"
#include "config/files.h"

namespace flowdisk::backup {

inline constexpr uint64_t kMinClusterBytes = 4 * kKiB;

/// What an export says about itself. The qcow2 file has it as the name of an empty bitmap.
struct ImageLabel {
  std::string snapshot_id;
  /// The id of the snapshot in the backing file, or empty.
  std::string base_id;
  /// DISK@NAME.
  std::string snapshot_name;
};

struct ImageInfo {
  Path path;
  uint64_t size_bytes = 0;
  std::optional<ImageLabel> label;
};

/// Returns the file and then its backing files. `format` is "qcow2" or "raw".
std::vector<ImageInfo> inspect_image_chain(const Path& path, const std::string& format);
/// Fails if a file's backing file holds another snapshot than the one that it was exported against.
void check_image_chain(const std::vector<ImageInfo>& chain);
/// The image is read-only.
NbdImage open_image(const Path& path, const std::string& format);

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

  /// `backing_path` may be empty. The file names it relative to its own directory.
  Qcow2Writer create_image(uint64_t size_bytes, uint64_t cluster_bytes,
                           const Path& backing_path) const;
  /// Requires that the writer has finished.
  void publish_file(const ImageLabel& label) const;

 private:
  void check_path_unused() const;

  const Path path_;
  std::string temporary_path_;
};

}  // namespace flowdisk::backup
