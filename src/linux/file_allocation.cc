#include "linux/file_allocation.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cerrno>

#include "linux/file_descriptor.h"

namespace flowdisk {
namespace {

constexpr double kMaxFreeSpaceFraction = 0.95;

}  // namespace

Result<> allocate_file(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  struct stat status{};
  struct statvfs file_system{};
  if (!file.is_open() || fstat(file.get(), &status) != 0 ||
      fstatvfs(file.get(), &file_system) != 0) {
    return make_system_error(errno, "cannot inspect", path);
  }
  const uint64_t missing_bytes =
      std::max<int64_t>(status.st_size - status.st_blocks * S_BLKSIZE, 0);
  if (!S_ISREG(status.st_mode) || missing_bytes == 0) {
    return {};
  }
  // A failed `fallocate` can keep what it has allocated, and so fill the file system.
  const uint64_t free_bytes = file_system.f_bavail * file_system.f_frsize;
  if (missing_bytes > kMaxFreeSpaceFraction * free_bytes) {
    return make_error(ErrorCode::kNoSpace,
                      "'{}' has {} unallocated bytes, and its file system has only {} free", path,
                      missing_bytes, free_bytes);
  }
  if (fallocate(file.get(), 0, 0, status.st_size) != 0 || fsync(file.get()) != 0) {
    return make_system_error(errno, "cannot allocate", path);
  }
  return {};
}

}  // namespace flowdisk
