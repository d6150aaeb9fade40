// The system calls and the encryption of an established socket.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "linux/file_descriptor.h"
#include "linux/network/send_queue.h"
#include "linux/tls/tls_stream.h"
#include "runtime/network.h"
#include "runtime/revocation_list.h"

namespace flowdisk {

/// Makes the system calls of an unencrypted socket, and records their results for the process that
/// inherits it.
class TransferRecorder {
 public:
  virtual ~TransferRecorder() = default;
  /// Like recv(2) of `TransferBuffers::kBatchBytes`.
  virtual ssize_t receive_bytes() = 0;
  /// Valid until the next receive.
  virtual ByteSpan get_received_bytes() const = 0;
  /// Like sendmsg(2).
  virtual ssize_t send_vectors(std::span<iovec> vectors) = 0;
};

struct EstablishedSocket {
  FileDescriptor descriptor;
  /// Null on an unencrypted socket.
  std::unique_ptr<TlsStream> tls;
  Identity peer;
  /// For error messages.
  std::string address;
  /// Shuts the socket down when the peer's key is revoked. Ends before `descriptor` is closed.
  RevocationList::Watch revocation_watch;
  /// Optional. Ends before `descriptor` is closed.
  std::unique_ptr<TransferRecorder> recorder;
};

/// Configures `socket`, which was accepted at `path`, and identifies its peer.
EstablishedSocket prepare_unix_socket(FileDescriptor socket, const std::string& path);

/// Scratch memory for the transfers of one thread.
struct TransferBuffers {
  /// The most that one transfer receives or sends, which bounds how long one connection delays the
  /// others.
  static constexpr size_t kBatchBytes = 256 * kKiB;

  /// A batch, and the record that crosses its start or end.
  using Bytes = std::array<std::byte, kBatchBytes + TlsStream::kMaxRecordBytes +
                                          TlsStream::kMaxRecordOverhead>;

  alignas(64) Bytes ciphertext;
  alignas(64) Bytes plaintext;
};

struct ReceivedBytes {
  /// Empty if the socket had no bytes or no complete TLS record.
  ByteSpan plaintext;
  /// False if the socket was drained.
  bool may_have_more = false;
};

/// Never blocks on the network. One thread may receive while another sends.
class SocketTransport {
 public:
  explicit SocketTransport(EstablishedSocket socket) : socket_(std::move(socket)) {}

  int get_descriptor() const { return socket_.descriptor.get(); }
  /// Null on an unencrypted socket.
  const TlsStream* get_tls() const { return socket_.tls.get(); }
  bool is_encrypted() const { return socket_.tls != nullptr; }

  /// The result refers to `buffers`. End of stream is an error. On an encrypted socket, it lacks
  /// the prefix that the optional `decoder` has consumed.
  Result<ReceivedBytes> receive(TransferBuffers& buffers, StreamDecoder* decoder);

  /// Takes the contents of `queue` if all earlier bytes are sent.
  void refill_from(SendQueue& queue);
  /// Sends one batch. Returns false if the socket buffer is full. After an error, `receive`
  /// returns the unread bytes and then fails.
  Result<bool> send(TransferBuffers& buffers);
  size_t get_unsent_bytes() const { return queue_.get_size() + unsent_ciphertext_.get_size(); }

 private:
  Result<bool> write_queue(SendQueue& queue);
  ByteSpan encrypt_batch(TransferBuffers& buffers);
  /// Returns the number of bytes that the socket accepted.
  Result<size_t> write_vectors(std::span<iovec> vectors) const;

  EstablishedSocket socket_;
  SendQueue queue_;
  SendQueue unsent_ciphertext_;
};

}  // namespace flowdisk
