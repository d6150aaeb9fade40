// An image file or block device that is open for reading. Everything throws `Failure`.
#pragma once

#include <span>
#include <vector>

#include "base/types.h"
#include "config/files.h"
#include "linux/file_descriptor.h"

namespace flowdisk::backup {

class InputFile {
 public:
  explicit InputFile(const Path& path);

  /// The absolute path without `..` and links, for errors.
  const std::string& get_name() const { return name_; }
  uint64_t get_size() const { return size_bytes_; }
  /// Returns a path through which a child process opens this same file.
  std::string get_descriptor_path() const;
  /// Returns QEMU's name of the container format whose signature the file starts with, or "raw".
  std::string_view detect_format() const;

  /// Fails if the file ends before the end of `range`.
  void check_range(ByteRange range) const;
  void read_bytes(uint64_t offset, std::span<std::byte> bytes) const;

  template <typename Value>
  std::vector<Value> read_array(uint64_t offset, uint64_t count) const {
    check_range({offset, count * sizeof(Value)});
    std::vector<Value> values(count);
    read_bytes(offset, std::as_writable_bytes(std::span(values)));
    return values;
  }
  template <typename Value>
  Value read_value(uint64_t offset) const {
    return read_array<Value>(offset, 1).front();
  }
  std::string read_text(uint64_t offset, uint64_t length) const;

 private:
  std::string name_;
  FileDescriptor file_;
  uint64_t size_bytes_ = 0;
};

}  // namespace flowdisk::backup
