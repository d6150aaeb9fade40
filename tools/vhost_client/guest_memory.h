// The memory that the client shares with the back end.
#pragma once

#include <cstdint>
#include <span>

#include "linux/file_descriptor.h"

namespace flowdisk::vhost_client {

inline constexpr size_t kPageBytes = 4096;

constexpr size_t round_up_to_page(size_t byte_count) {
  return (byte_count + kPageBytes - 1) / kPageBytes * kPageBytes;
}

/// A zeroed memfd. Only the pages that are touched take memory.
class GuestMemory {
 public:
  /// Not 0, so that a back end that confuses a guest address with a file offset fails.
  static constexpr uint64_t kGuestBaseAddress = uint64_t{1} << 32;

  /// Throws `Failure`.
  explicit GuestMemory(size_t byte_count);
  GuestMemory(const GuestMemory&) = delete;
  ~GuestMemory();

  std::span<uint8_t> get_bytes() const { return bytes_; }
  int get_descriptor() const { return file_.get(); }
  uint64_t get_guest_address(const void* pointer) const {
    return kGuestBaseAddress + (static_cast<const uint8_t*>(pointer) - bytes_.data());
  }

 private:
  FileDescriptor file_;
  std::span<uint8_t> bytes_;
};

}  // namespace flowdisk::vhost_client
