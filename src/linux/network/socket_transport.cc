#include "linux/network/socket_transport.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>

#include "linux/network/peer_process.h"
#include "linux/network/socket_address.h"

namespace flowdisk {
namespace {

constexpr size_t kBatchBytes = TransferBuffers::kBatchBytes;
constexpr size_t kMaxVectorCount = 256;
/// The default of about 200 KiB is less than one large read reply. net.core.wmem_max caps this.
constexpr int kUnixSendBufferBytes = 1 * kMiB;

}  // namespace

EstablishedSocket prepare_unix_socket(FileDescriptor socket, const std::string& path) {
  setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &kUnixSendBufferBytes, sizeof(int));
  const Identity peer{.name = identify_peer_instance(socket.get())};
  return {std::move(socket), nullptr, peer, path};
}

Result<ReceivedBytes> SocketTransport::receive(TransferBuffers& buffers) {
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
    const std::lock_guard lock(tls_mutex_);
    const Result<size_t> plaintext_size = socket_.tls->decrypt(input, buffers.plaintext);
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
  const Result<ByteSpan> batch = encrypt_batch(buffers);
  if (!batch) {
    return std::unexpected(batch.error());
  }
  iovec vector{const_cast<std::byte*>(batch->data()), batch->size()};
  const Result<size_t> size = write_vectors({&vector, 1});
  if (!size) {
    return std::unexpected(size.error());
  }
  unsent_ciphertext_.append(batch->subspan(*size));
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

Result<ByteSpan> SocketTransport::encrypt_batch(TransferBuffers& buffers) {
  const std::lock_guard lock(tls_mutex_);
  size_t batch_size = 0;
  while (!queue_.is_empty() && batch_size < kBatchBytes) {
    const ByteSpan record = gather_record(buffers);
    const Result<size_t> size =
        socket_.tls->encrypt(record, std::span(buffers.ciphertext).subspan(batch_size));
    if (!size) {
      return std::unexpected(size.error());
    }
    queue_.consume(record.size());
    batch_size += *size;
  }
  return ByteSpan(buffers.ciphertext).first(batch_size);
}

ByteSpan SocketTransport::gather_record(TransferBuffers& buffers) const {
  std::array<iovec, kMaxVectorCount> storage;
  const std::span<iovec> vectors = queue_.peek(storage, TlsStream::kMaxRecordBytes);
  if (vectors.size() == 1) {
    return {static_cast<const std::byte*>(vectors[0].iov_base), vectors[0].iov_len};
  }
  size_t size = 0;
  for (const iovec& vector : vectors) {
    std::memcpy(buffers.plaintext.data() + size, vector.iov_base, vector.iov_len);
    size += vector.iov_len;
  }
  return ByteSpan(buffers.plaintext).first(size);
}

Result<size_t> SocketTransport::write_vectors(std::span<iovec> vectors) const {
  msghdr message{};
  message.msg_iov = vectors.data();
  message.msg_iovlen = vectors.size();
  const ssize_t size = socket_.recorder ? socket_.recorder->send_vectors(vectors)
                                        : sendmsg(get_descriptor(), &message, MSG_NOSIGNAL);
  static const bool kDelaysAcks = std::getenv("FD_DELAY_ACK") != nullptr;
  if (kDelaysAcks && size > 0) {
    const int value = 0;
    setsockopt(get_descriptor(), IPPROTO_TCP, TCP_QUICKACK, &value, sizeof(value));
  }
  if (size < 0 && errno != EAGAIN) {
    const Error error = make_socket_error(errno, "cannot send to", socket_.address);
    shutdown(get_descriptor(), SHUT_RDWR);
    return std::unexpected(error);
  }
  return std::max<ssize_t>(size, 0);
}

}  // namespace flowdisk
