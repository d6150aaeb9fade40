// Messages with file descriptors on Unix sockets.
#pragma once

#include <span>
#include <vector>

#include "base/buffer.h"
#include "linux/file_descriptor.h"

namespace flowdisk {

struct ReceivedMessage {
  /// The result of recvmsg(2).
  ssize_t size = 0;
  std::vector<FileDescriptor> descriptors;
  /// There were over `kMaxReceivedDescriptorCount`, or the process has no number left.
  bool has_lost_descriptors = false;
};

/// Passes at most `kMaxReceivedDescriptorCount` descriptors too. Fails unless it sends all bytes.
Result<> send_with_descriptors(int socket, ByteSpan bytes, std::span<const int> descriptors,
                               bool may_block);
/// Passes `descriptor` unless it is negative, and does not block.
Result<> send_with_descriptor(int socket, ByteSpan bytes, int descriptor);
/// Does not block.
ReceivedMessage receive_with_descriptors(int socket, std::span<std::byte> bytes);

}  // namespace flowdisk
