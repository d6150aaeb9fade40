#include "linux/network/socket_transport.h"

#include <absl/container/inlined_vector.h>
#include <sys/socket.h>

#include <cerrno>

#include "linux/network/peer_process.h"
#include "linux/network/socket_address.h"
#include "base/knob.h"
namespace flowdisk {
namespace {

constexpr size_t kBatchBytes = TransferBuffers::kBatchBytes;
constexpr size_t kMaxVectorCount = 256;
/// The default of about 200 KiB is less than one large read reply. net.core.wmem_max caps this.
constexpr int kUnixSendBufferBytes = 1 * kMiB;

}  // namespace

EstablishedSocket prepare_unix_socket(FileDescriptor socket, const std::string& path) {
  const int size = get_knob(kSndbuf, kUnixSendBufferBytes);
  setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &size, sizeof(int));
  const Identity peer{.name = identify_peer_instance(socket.get())};
  return {std::move(socket), nullptr, peer, path};
}

Result<ReceivedBytes> SocketTransport::receive(TransferBuffers& buffers, StreamDecoder* decoder) {
  TransferRecorder* const recorder = socket_.recorder.get();
  const ssize_t size = recorder != nullptr
                           ? recorder->receive_bytes()
                           : recv(get_descriptor(), buffers.ciphertext.data(), kBatchBytes, 0);
  if (size < 0 && errno == EAGAIN) {
    return ReceivedBytes();
  }
  if (size < 0) {
    return std::unexpected(make_socket_error(errno, "cannot receive from", socket_.address));
  }
  if (size == 0) {
    return make_error(ErrorCode::kUnavailable, "'{}' closed the connection", socket_.address);
  }
  const ByteSpan input = recorder != nullptr ? recorder->get_received_bytes()
                                             : ByteSpan(buffers.ciphertext).first(size);
  ReceivedBytes received{.plaintext = input, .may_have_more = size == kBatchBytes};
  if (socket_.tls) {
    const Result<size_t> plaintext_size = socket_.tls->decrypt(input, buffers.plaintext, decoder);
    if (!plaintext_size) {
      return std::unexpected(plaintext_size.error());
    }
    received.plaintext = ByteSpan(buffers.plaintext).first(*plaintext_size);
  }
  return received;
}

void SocketTransport::refill_from(SendQueue& queue) {
  if (queue_.is_empty()) {
    std::swap(queue_, queue);
  }
}

Result<bool> SocketTransport::send(TransferBuffers& buffers) {
  if (!socket_.tls) {
    return write_queue(queue_);
  }
  if (!unsent_ciphertext_.is_empty()) {
    return write_queue(unsent_ciphertext_);
  }
  const ByteSpan batch = encrypt_batch(buffers);
  iovec vector{const_cast<std::byte*>(batch.data()), batch.size()};
  const Result<size_t> size = write_vectors({&vector, 1});
  if (!size) {
    return std::unexpected(size.error());
  }
  unsent_ciphertext_.append(batch.subspan(*size));
  return *size > 0;
}

Result<bool> SocketTransport::write_queue(SendQueue& queue) {
  std::array<iovec, kMaxVectorCount> vectors;
  const Result<size_t> size = write_vectors(queue.peek(vectors, kBatchBytes));
  if (!size) {
    return std::unexpected(size.error());
  }
  queue.consume(*size);
  return *size > 0;
}

ByteSpan SocketTransport::encrypt_batch(TransferBuffers& buffers) {
  size_t batch_size = 0;
  while (!queue_.is_empty() && batch_size < kBatchBytes) {
    std::array<iovec, kMaxVectorCount> vectors;
    absl::InlinedVector<ByteSpan, 8> parts;
    size_t plaintext_size = 0;
    for (const iovec& vector : queue_.peek(vectors, TlsStream::kMaxRecordBytes)) {
      parts.emplace_back(static_cast<const std::byte*>(vector.iov_base), vector.iov_len);
      plaintext_size += vector.iov_len;
    }
    batch_size += socket_.tls->encrypt(parts, std::span(buffers.ciphertext).subspan(batch_size));
    queue_.consume(plaintext_size);
  }
  return ByteSpan(buffers.ciphertext).first(batch_size);
}

Result<size_t> SocketTransport::write_vectors(std::span<iovec> vectors) const {
  msghdr message{};
  message.msg_iov = vectors.data();
  message.msg_iovlen = vectors.size();
  const ssize_t size = socket_.recorder ? socket_.recorder->send_vectors(vectors)
                                        : sendmsg(get_descriptor(), &message, MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) {
    const Error error = make_socket_error(errno, "cannot send to", socket_.address);
    shutdown(get_descriptor(), SHUT_RDWR);
    return std::unexpected(error);
  }
  return std::max<ssize_t>(size, 0);
}

}  // namespace flowdisk
