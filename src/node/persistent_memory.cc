#include "node/persistent_memory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "linux/file_descriptor.h"

namespace flowdisk {
namespace {

class MappedFile {
 public:
  explicit MappedFile(std::string path) : path_(std::move(path)) {}
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile() { replace_mapping({}); }

  std::span<std::byte> extend_mapping(size_t min_bytes) {
    const int error = map_file(min_bytes);
    if (std::exchange(last_error_, error) != error && error != 0 && min_bytes > 0) {
      spdlog::warn("cannot extend '{}' to {} bytes: {}; a restart could lose part of it", path_,
                   min_bytes, std::strerror(error));
    }
    return bytes_;
  }

 private:
  /// Returns an `errno` value, or 0.
  int map_file(size_t min_bytes) {
    struct stat status{};
    if (file_.is_open() && fstat(file_.get(), &status) == 0 && status.st_nlink == 0) {
      file_ = FileDescriptor();
    } else if (last_error_ == 0 && !bytes_.empty() && min_bytes <= bytes_.size()) {
      return 0;
    }
    if (!file_.is_open()) {
      file_ = FileDescriptor(open(
          path_.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW | (min_bytes > 0 ? O_CREAT : 0), 0600));
    }
    if (!file_.is_open() || fstat(file_.get(), &status) != 0) {
      return errno;
    }
    const off_t size = std::max(status.st_size, static_cast<off_t>(min_bytes));
    // A store to an unallocated page of a full file system would raise SIGBUS.
    if (const int error = posix_fallocate(file_.get(), 0, size); error != 0) {
      return error;
    }
    void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
    if (address == MAP_FAILED) {
      return errno;
    }
    replace_mapping({static_cast<std::byte*>(address), static_cast<size_t>(size)});
    return 0;
  }

  void replace_mapping(std::span<std::byte> bytes) {
    if (const std::span<std::byte> old = std::exchange(bytes_, bytes); !old.empty()) {
      munmap(old.data(), old.size());
    }
  }

  const std::string path_;
  FileDescriptor file_;
  std::span<std::byte> bytes_;
  int last_error_ = 0;
};

}  // namespace

PersistentMemory map_persistent_memory(std::string path) {
  return std::bind_front(&MappedFile::extend_mapping,
                         std::make_shared<MappedFile>(std::move(path)));
}

}  // namespace flowdisk
