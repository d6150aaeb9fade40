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

/// Passes `descriptor` too, unless it is negative. Fails unless it sends all bytes.
Result<> send_with_descriptor(int socket, ByteSpan bytes, int descriptor, bool may_block = false);
/// Does not block.
ReceivedMessage receive_with_descriptors(int socket, std::span<std::byte> bytes);

}  // namespace flowdisk
