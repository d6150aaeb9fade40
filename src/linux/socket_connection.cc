#include "linux/socket_connection.h"

#include <poll.h>
#include <sys/socket.h>

#include <cerrno>

#include "base/lifetime.h"
#include "linux/ring.h"
#include "linux/send_queue.h"
#include "linux/socket_address.h"

namespace flowdisk {
namespace {

constexpr size_t kBatchBytes = TransferBuffers::kBatchBytes;
constexpr size_t kMaxVectorCount = 256;

class SocketConnection final : public Connection {
 public:
  SocketConnection(LinuxLoop& loop, TransferBuffers& buffers, EstablishedSocket socket)
      : loop_(loop), buffers_(buffers), socket_(std::move(socket)) {
    read_watch_.start_repeating(socket_.descriptor.get(), POLLIN | POLLRDHUP);
  }

  void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }
  void send(ByteSpan bytes) override { enqueue(bytes); }
  void send(Buffer buffer) override { enqueue(std::move(buffer)); }

  size_t get_queued_bytes() const override {
    return queue_.get_size() + unsent_ciphertext_.get_size();
  }

  void set_reading(bool is_enabled) override {
    is_reading_ = is_enabled;
    schedule_receive();
  }

  const Identity& get_peer() const override { return socket_.peer; }

 private:
  bool is_open() const { return socket_.descriptor.is_open(); }

  void handle_readable(uint32_t events) {
    is_readable_ = true;
    is_peer_done_ |= (events & (POLLRDHUP | POLLHUP | POLLERR)) != 0;
    schedule_receive();
  }

  void schedule_receive() {
    if (is_readable_ && is_reading_ && !std::exchange(is_receive_scheduled_, true)) {
      loop_.add_receive_task(lifetime_.guard([this] { receive(); }));
    }
  }

  void receive() {
    is_receive_scheduled_ = false;
    if (!is_reading_ || !is_open()) {
      return;
    }
    std::byte* const input = socket_.tls ? buffers_.ciphertext.data() : buffers_.plaintext.data();
    const ssize_t size = recv(socket_.descriptor.get(), input, kBatchBytes, 0);
    if (size < 0 && errno == EAGAIN) {
      is_readable_ = false;
      return;
    }
    if (size <= 0) {
      close(size < 0 ? make_socket_error(errno, "cannot receive from", socket_.address)
                     : Error{ErrorCode::kUnavailable,
                             fmt::format("'{}' closed the connection", socket_.address)});
      return;
    }
    // A short read has drained the socket, but no further wake-up follows the end of the stream.
    is_readable_ = size == kBatchBytes || is_peer_done_;
    schedule_receive();
    const Result<size_t> plaintext_size =
        socket_.tls ? socket_.tls->decrypt(ByteSpan(input, size), buffers_.plaintext)
                    : Result<size_t>(size);
    if (!plaintext_size) {
      close(plaintext_size.error());
    } else if (*plaintext_size > 0) {
      get_handler().handle_data(ByteSpan(buffers_.plaintext).first(*plaintext_size));
    }
  }

  template <typename Bytes>
  void enqueue(Bytes bytes) {
    if (is_open() && !bytes.empty()) {
      queue_.append(std::move(bytes));
      schedule_flush();
    }
  }

  void schedule_flush() {
    if (!is_flush_scheduled_ && !write_watch_.is_pending()) {
      is_flush_scheduled_ = true;
      loop_.add_flush_task(lifetime_.guard([this] { flush(); }));
    }
  }

  void flush() {
    is_flush_scheduled_ = false;
    if (!is_open()) {
      return;
    }
    const Result<> result = !socket_.tls                    ? write_queue(queue_)
                            : unsent_ciphertext_.is_empty() ? write_encrypted_batch()
                                                            : write_queue(unsent_ciphertext_);
    if (!result && is_reading_ && has_unread_bytes()) {
      // The peer's last bytes may say why it closed. The receive path reports the end after them.
      queue_ = {};
      unsent_ciphertext_ = {};
      handle_readable(POLLERR);
    } else if (!result) {
      close(result.error());
    } else if (get_queued_bytes() > 0) {
      schedule_flush();
    } else {
      get_handler().handle_drained();
    }
  }

  bool has_unread_bytes() const {
    std::byte byte{};
    return recv(socket_.descriptor.get(), &byte, 1, MSG_PEEK) > 0;
  }

  Result<> write_queue(SendQueue& queue) {
    std::array<iovec, kMaxVectorCount> vectors;
    const Result<size_t> size = write_vectors(queue.peek(vectors, kBatchBytes));
    if (!size) {
      return std::unexpected(size.error());
    }
    queue.consume(*size);
    return {};
  }

  Result<> write_encrypted_batch() {
    size_t batch_size = 0;
    while (!queue_.is_empty() && batch_size < kBatchBytes) {
      const ByteSpan record = gather_record();
      const Result<size_t> size =
          socket_.tls->encrypt(record, std::span(buffers_.ciphertext).subspan(batch_size));
      if (!size) {
        return std::unexpected(size.error());
      }
      queue_.consume(record.size());
      batch_size += *size;
    }
    iovec vector{buffers_.ciphertext.data(), batch_size};
    const Result<size_t> size = write_vectors({&vector, 1});
    if (!size) {
      return std::unexpected(size.error());
    }
    unsent_ciphertext_.append(ByteSpan(buffers_.ciphertext).subspan(*size, batch_size - *size));
    return {};
  }

  /// Returns the plaintext of the next record as contiguous bytes.
  ByteSpan gather_record() {
    std::array<iovec, kMaxVectorCount> storage;
    const std::span<iovec> vectors = queue_.peek(storage, TlsStream::kMaxRecordBytes);
    if (vectors.size() == 1) {
      return {static_cast<const std::byte*>(vectors[0].iov_base), vectors[0].iov_len};
    }
    size_t size = 0;
    for (const iovec& vector : vectors) {
      std::memcpy(buffers_.plaintext.data() + size, vector.iov_base, vector.iov_len);
      size += vector.iov_len;
    }
    return ByteSpan(buffers_.plaintext).first(size);
  }

  /// Returns the number of bytes that the socket accepted.
  Result<size_t> write_vectors(std::span<iovec> vectors) {
    msghdr message{};
    message.msg_iov = vectors.data();
    message.msg_iovlen = vectors.size();
    const ssize_t size = sendmsg(socket_.descriptor.get(), &message, MSG_NOSIGNAL);
    if (size >= 0) {
      return size;
    }
    if (errno != EAGAIN) {
      return std::unexpected(make_socket_error(errno, "cannot send to", socket_.address));
    }
    write_watch_.start_once(socket_.descriptor.get(), POLLOUT);
    return 0;
  }

  void close(const Error& error) {
    read_watch_.cancel();
    write_watch_.cancel();
    socket_.descriptor = {};
    queue_ = {};
    unsent_ciphertext_ = {};
    get_handler().handle_closed(error);
  }

  ConnectionHandler& get_handler() const {
    FLOWDISK_CHECK(handler_ != nullptr);
    return *handler_;
  }

  LinuxLoop& loop_;
  TransferBuffers& buffers_;
  EstablishedSocket socket_;
  ConnectionHandler* handler_ = nullptr;
  ReadinessWatch read_watch_{loop_.get_ring(),
                             [this](uint32_t events) { handle_readable(events); }};
  ReadinessWatch write_watch_{loop_.get_ring(), [this](uint32_t) { schedule_flush(); }};
  SendQueue queue_;
  SendQueue unsent_ciphertext_;
  bool is_reading_ = true;
  bool is_readable_ = false;
  bool is_peer_done_ = false;
  bool is_receive_scheduled_ = false;
  bool is_flush_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Connection> create_socket_connection(LinuxLoop& loop, TransferBuffers& buffers,
                                                     EstablishedSocket socket) {
  return std::make_unique<SocketConnection>(loop, buffers, std::move(socket));
}

}  // namespace flowdisk
