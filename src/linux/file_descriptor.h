#pragma once

#include <unistd.h>

#include <string_view>
#include <utility>

#include "base/error.h"

namespace flowdisk {

class FileDescriptor {
 public:
  FileDescriptor() = default;
  /// A negative `value` is the closed state.
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) {
      ::close(value_);
    }
  }

  int get() const { return value_; }
  bool is_open() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

/// Returns the error "`action` '`subject`': description of `error_number`".
std::unexpected<Error> make_system_error(int error_number, std::string_view action,
                                         std::string_view subject);

}  // namespace flowdisk
