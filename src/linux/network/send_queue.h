#pragma once

#include <sys/uio.h>

#include <span>
#include <vector>

#include "base/buffer.h"
#include "runtime/network.h"

namespace flowdisk {

/// A byte queue that copies small writes and references large ones. An empty queue retains a few
/// KiB at most.
class SendQueue {
 public:
  void append(ByteSpan bytes);
  void append(Buffer buffer);
  size_t get_size() const { return size_; }
  bool is_empty() const { return size_ == 0; }

  /// Describes at most the first `max_bytes` bytes in a prefix of `vectors`, and returns that
  /// prefix. It is valid until the queue changes.
  std::span<iovec> peek(std::span<iovec> vectors, size_t max_bytes) const;
  void consume(size_t byte_count);
  /// Sends all bytes to `connection`.
  void transfer_to(Connection& connection);

 private:
  /// The next `copied_size` bytes of `copied_bytes_`, followed by `buffer`.
  struct Segment {
    size_t copied_size = 0;
    Buffer buffer;
  };

  Segment& get_open_segment();
  void compact();

  std::vector<std::byte> copied_bytes_;
  size_t copied_offset_ = 0;
  std::vector<Segment> segments_;
  size_t first_segment_ = 0;
  size_t size_ = 0;
};

}  // namespace flowdisk
