#include "config/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "config/failure.h"
#include "linux/files/file_operations.h"

namespace flowdisk {

std::string describe_errno() { return std::generic_category().message(errno); }

std::string read_file(const Path& path, size_t max_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string contents;
  std::array<char, 65536> chunk;
  while (file.is_open()) {
    const ssize_t byte_count = read(file.get(), chunk.data(), chunk.size());
    if (byte_count == 0) {
      return contents;
    }
    if (byte_count < 0) {
      break;
    }
    contents.append(chunk.data(), byte_count);
    if (contents.size() > max_bytes) {
      throw Failure("cannot read '{}': expected at most {} bytes", path.string(), max_bytes);
    }
  }
  throw Failure("cannot read '{}': {}", path.string(), describe_errno());
}

void write_private_file(const Path& path, std::string_view contents) {
  if (std::filesystem::is_regular_file(path) &&
      std::filesystem::file_size(path) == contents.size() &&
      read_file(path, contents.size()) == contents) {
    return;
  }
  if (const auto status = std::filesystem::symlink_status(path);
      exists(status) && !is_regular_file(status)) {
    throw Failure("cannot write '{}': it exists and is not a regular file", path.string());
  }
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  get_or_throw(replace_file(path.native(), contents, temporary_path, file));
}

void create_directory_tree(const Path& path, std::filesystem::perms permissions) {
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, permissions, error);
  }
  if (error) {
    throw Failure("cannot create directory '{}': {}", path.string(), error.message());
  }
}

}  // namespace flowdisk
