#include "backup/image_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <algorithm>

#include "config/failure.h"
#include "config/subprocess.h"
#include "linux/files/file_operations.h"

namespace flowdisk::backup {
namespace {

/// QEMU's default.
constexpr uint64_t kDefaultClusterBytes = 64 * kKiB;
/// QEMU opens and reads a chain recursively, with a descriptor for each file. It has worked with
/// 1,000 files, and crashed with 1,500.
constexpr size_t kMaxChainFileCount = 500;
/// QEMU appends each relative name to the directory of the overlay without resolving `..`. This
/// leaves 1 KiB of PATH_MAX for the directory from which the chain is restored.
constexpr size_t kMaxRelativePathBytes = 3 * kKiB;

uint64_t estimate_file_bytes(const RangeList& ranges, uint64_t image_bytes,
                             uint64_t cluster_bytes) {
  const uint64_t span = get_table_span(cluster_bytes);
  const uint64_t table_count = (ranges.widen_ranges(span).count_bytes() + span - 1) / span;
  return ranges.widen_ranges(cluster_bytes).count_bytes() + table_count * cluster_bytes +
         count_l1_table_bytes(image_bytes, cluster_bytes);
}

}  // namespace

NbdImage open_image(const Path& path, const std::string& format, ChainUse use) {
  std::vector<ImageInfo> chain;
  if (format == "qcow2") {
    chain = inspect_image_chain(path, use);
  } else if (const std::string_view found = InputFile(path).detect_format(); found != "raw") {
    throw Failure(
        "'{}' starts like a {} file, so --format raw would store that container; 'qemu-img convert "
        "-O qcow2' converts its contents with '-f {}', or its bytes with '-f raw'",
        path.string(), found, found);
  }
  // QEMU takes a relative path with a colon for a protocol. The server's locks keep other QEMU
  // processes from changing the files after their verification.
  NbdImage image = NbdImage::start_server(
      {"qemu-nbd", "--format=" + format, "--read-only", absolute(path)}, path.string());
  verify_image_contents(chain, use);
  return image;
}

uint64_t choose_cluster_bytes(const RangeList& ranges, uint64_t image_bytes) {
  uint64_t chosen_bytes = kDefaultClusterBytes;
  uint64_t chosen_file_bytes = estimate_file_bytes(ranges, image_bytes, chosen_bytes);
  for (uint64_t cluster_bytes = chosen_bytes / 2;
       cluster_bytes >= kMinClusterBytes &&
       count_l1_table_bytes(image_bytes, cluster_bytes) <= kMaxL1TableBytes;
       cluster_bytes /= 2) {
    // Smaller clusters are slower, so they must save a fifth.
    if (const uint64_t file_bytes = estimate_file_bytes(ranges, image_bytes, cluster_bytes);
        5 * file_bytes < 4 * chosen_file_bytes) {
      chosen_bytes = cluster_bytes;
      chosen_file_bytes = file_bytes;
    }
  }
  return chosen_bytes;
}

NewImageFile::NewImageFile(const Path& path)
    : path_(absolute(path)), temporary_path_(path_.string() + ".partial-XXXXXX") {
  if (exists(symlink_status(path_))) {
    refuse_used_path();
  }
  if (!FileDescriptor(mkostemp(temporary_path_.data(), O_CLOEXEC)).is_open()) {
    throw Failure("cannot write '{}': {}", path_.string(), describe_errno());
  }
}

NewImageFile::~NewImageFile() { unlink(temporary_path_.c_str()); }

void NewImageFile::refuse_used_path() const {
  throw Failure("cannot write '{}': it exists, and may be the backing file of another backup",
                path_.string());
}

Path NewImageFile::get_backing_name(const Path& backing_path) const {
  const Path name = relative(backing_path, path_.parent_path());
  return name.string().contains(':') ? "." / name : name;
}

ImageInfo NewImageFile::inspect_backing_file(const Path& backing_path) const {
  const Path directory = path_.parent_path();
  const std::vector<ImageInfo> chain =
      inspect_image_chain(directory / get_backing_name(backing_path), ChainUse::kExport);
  if (chain.size() >= kMaxChainFileCount) {
    throw Failure("'{}' ends a chain of {} files, and the limit is {}; export without --backing",
                  backing_path.string(), chain.size(), kMaxChainFileCount);
  }
  for (const ImageInfo& image : chain) {
    if (image.path.native().size() > directory.native().size() + kMaxRelativePathBytes) {
      throw Failure(
          "the relative paths in the chain of '{}' add up to over {} bytes; export without "
          "--backing, or keep a chain in one directory",
          backing_path.string(), kMaxRelativePathBytes);
    }
  }
  return chain.front();
}

Qcow2Writer NewImageFile::create_image(uint64_t size_bytes, uint64_t cluster_bytes,
                                       const Path& backing_path) const {
  return Qcow2Writer({temporary_path_, path_, size_bytes, cluster_bytes,
                      backing_path.empty() ? Path() : get_backing_name(backing_path)});
}

void NewImageFile::add_bitmap(const std::string& name) const {
  // The bitmap is enabled, so it records each later write through QEMU.
  const ProgramResult result = execute_program(
      {"qemu-img", "bitmap", "--add", "-g", "1G", "-f", "qcow2", temporary_path_, name});
  // qemu-img stores the bitmap when it closes the file, and exits with 0 if that fails.
  const auto is_stored = [&](const Qcow2Bitmap& bitmap) {
    return bitmap.name == name && !bitmap.is_dirty;
  };
  if (result.exit_status != 0 ||
      std::ranges::none_of(read_qcow2_metadata(InputFile(temporary_path_)).bitmaps, is_stored)) {
    throw Failure("cannot write the label of '{}': {}", path_.string(),
                  result.errors.substr(0, result.errors.find('\n')));
  }
}

void NewImageFile::publish_file(const ImageLabel& label, const ImageChecksum& checksum) const {
  add_bitmap(format_bitmap_name(label));
  add_bitmap(format_bitmap_name(checksum));
  inspect_image_chain(temporary_path_, ChainUse::kExport);
  const FileDescriptor file(open(temporary_path_.c_str(), O_RDONLY | O_CLOEXEC));
  // An exclusive creation claims the path on every file system. NFS has no RENAME_NOREPLACE, and
  // exFAT no links.
  if (fsync(file.get()) != 0 ||
      !FileDescriptor(open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600))
           .is_open()) {
    if (errno == EEXIST) {
      refuse_used_path();
    }
    throw Failure("cannot write '{}': {}", path_.string(), describe_errno());
  }
  absl::Cleanup remove_file = [&] { unlink(path_.c_str()); };
  if (rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    throw Failure("cannot write '{}': {}", path_.string(), describe_errno());
  }
  get_or_throw(sync_parent_directory(path_));
  std::move(remove_file).Cancel();
}

}  // namespace flowdisk::backup
