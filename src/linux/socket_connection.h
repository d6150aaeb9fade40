// Data transfer on an established socket. io_uring reports readiness; the transfers are
// non-blocking system calls on buffers that all connections of a thread share.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "linux/file_descriptor.h"
#include "linux/linux_loop.h"
#include "linux/tls_stream.h"
#include "runtime/network.h"

namespace flowdisk {

struct EstablishedSocket {
  FileDescriptor descriptor;
  /// Null on an unencrypted socket.
  std::unique_ptr<TlsStream> tls;
  Identity peer;
  /// For error messages.
  std::string address;
};

/// Scratch memory for the connections of one loop.
struct TransferBuffers {
  /// The most that a connection receives or sends per loop iteration, which bounds how long one
  /// connection delays the others.
  static constexpr size_t kBatchBytes = 256 * kKiB;

  std::array<std::byte, kBatchBytes + TlsStream::kMaxRecordBytes + TlsStream::kMaxRecordOverhead>
      ciphertext;
  std::array<std::byte, kBatchBytes + TlsStream::kMaxRecordBytes> plaintext;
};

/// `loop` and `buffers` outlive the connection.
std::unique_ptr<Connection> create_socket_connection(LinuxLoop& loop, TransferBuffers& buffers,
                                                     EstablishedSocket socket);

}  // namespace flowdisk
