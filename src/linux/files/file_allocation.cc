#include "linux/files/file_allocation.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cerrno>

#include "linux/file_descriptor.h"

namespace flowdisk {
namespace {

constexpr double kMaxFreeSpaceFraction = 0.95;
/// A prefix leaves this share of the file system to others. It depends on the file system's size,
/// so that each start does not take a further part of what is left.
constexpr double kMinFreeShare = 0.05;

uint64_t get_missing_bytes(const struct stat& status) {
  return S_ISREG(status.st_mode)
             ? std::max<int64_t>(status.st_size - status.st_blocks * S_BLKSIZE, 0)
             : 0;
}

}  // namespace

uint64_t compute_prefix_bytes(FileSystemSpace space, uint64_t allocated_bytes,
                              uint64_t needed_bytes) {
  const double spare_bytes = std::max(0.0, space.free_bytes - kMinFreeShare * space.total_bytes);
  const uint64_t max_bytes =
      allocated_bytes + static_cast<uint64_t>(kMaxFreeSpaceFraction * space.free_bytes);
  return std::max(allocated_bytes + static_cast<uint64_t>(spare_bytes),
                  std::min(needed_bytes, max_bytes));
}

Result<std::optional<uint64_t>> find_writable_prefix(const std::string& path,
                                                     uint64_t needed_bytes) {
  struct stat status{};
  struct statvfs file_system{};
  if (stat(path.c_str(), &status) != 0 || statvfs(path.c_str(), &file_system) != 0) {
    return make_system_error(errno, "cannot inspect", path);
  }
  const uint64_t missing_bytes = get_missing_bytes(status);
  const uint64_t free_bytes = file_system.f_bavail * file_system.f_frsize;
  // A tmpfs without a size limit reports no blocks.
  if (missing_bytes <= kMaxFreeSpaceFraction * free_bytes || file_system.f_blocks == 0) {
    return std::nullopt;
  }
  return compute_prefix_bytes({file_system.f_blocks * file_system.f_frsize, free_bytes},
                              status.st_size - missing_bytes, needed_bytes);
}

Result<> allocate_file(const std::string& path, std::optional<uint64_t> prefix_bytes) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  struct stat status{};
  if (!file.is_open() || fstat(file.get(), &status) != 0) {
    return make_system_error(errno, "cannot inspect", path);
  }
  // A full file system allows a prefix of 0, which `fallocate` would call an invalid argument.
  const uint64_t byte_count = std::max<uint64_t>(1, prefix_bytes.value_or(status.st_size));
  if (get_missing_bytes(status) > 0 &&
      (fallocate(file.get(), 0, 0, byte_count) != 0 || fsync(file.get()) != 0)) {
    return make_system_error(errno, "cannot allocate", path);
  }
  return {};
}

}  // namespace flowdisk
