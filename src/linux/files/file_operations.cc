#include "linux/files/file_operations.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>
#include <filesystem>
#include <thread>

#include "base/types.h"

namespace flowdisk {

Result<> lock_file(const FileDescriptor& file, const std::string& path) {
  const auto deadline = std::chrono::steady_clock::now() + 1s;
  while (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      return make_system_error(errno, "cannot lock", path);
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kConflict, "'{}' is in use by another process", path);
    }
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

Result<> sync_parent_directory(const std::string& path) {
  const std::string directory = (std::filesystem::path(path).parent_path() / ".").string();
  const FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open() || fsync(descriptor.get()) != 0) {
    return make_system_error(errno, "cannot sync directory", directory);
  }
  return {};
}

Result<> replace_file(const std::string& path, std::string_view contents,
                      const std::string& temporary_path, const FileDescriptor& file) {
  while (file.is_open() && !contents.empty()) {
    const ssize_t byte_count = write(file.get(), contents.data(), contents.size());
    if (byte_count < 0) {
      break;
    }
    contents.remove_prefix(byte_count);
  }
  if (!file.is_open() || !contents.empty() || fsync(file.get()) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    const int error_number = errno;
    if (file.is_open()) {
      unlink(temporary_path.c_str());
    }
    return make_system_error(error_number, "cannot write", path);
  }
  return sync_parent_directory(path);
}

}  // namespace flowdisk
