#include "linux/network/socket_connection.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "base/prefetch.h"
#include "linux/loop/ring.h"
#include "linux/network/socket_address.h"

namespace flowdisk {
namespace {

/// An I/O thread delays no event, so it transfers several batches for one wake-up.
constexpr int kOffloadedBatchCount = 4;
/// Half of the kernel's timeout for a delayed acknowledgment. See journal/fewer-packets.md.
constexpr Duration kMinIdleTime = 20ms;

enum class TransferState : uint8_t { kIdle, kScheduled, kRunning };

/// The state of a connection. Its scheduled and running transfers keep it alive. I/O threads touch
/// only the transport and the result of their own transfer.
class Stream final : public std::enable_shared_from_this<Stream> {
 public:
  Stream(LinuxLoop& loop, TransferExecutor& executor, EstablishedSocket socket)
      : loop_(loop),
        executor_(executor),
        is_local_(socket.peer.role == Role::kLocal),
        transport_(std::in_place, std::move(socket)),
        read_watch_(loop.get_ring(), [this](uint32_t events) { handle_readable(events); }),
        write_watch_(loop.get_ring(), [this](uint32_t) { schedule_send(); }) {
    read_watch_.start_repeating(transport_->get_descriptor(), POLLIN | POLLRDHUP);
  }

  void set_handler(ConnectionHandler& handler) { handler_ = &handler; }
  size_t get_queued_bytes() const { return queue_.get_size() + transport_bytes_; }

  bool has_undelivered_bytes() const {
    int byte_count = 0;
    return get_queued_bytes() > 0 ||
           (!is_closed_ && ioctl(transport_->get_descriptor(), SIOCOUTQ, &byte_count) == 0 &&
            byte_count > 0);
  }

  void set_reading(bool is_enabled) {
    is_reading_ = is_enabled;
    schedule_receive();
  }

  void set_traffic_class(TrafficClass traffic_class, uint8_t priority_dscp) {
    is_surplus_ = traffic_class == TrafficClass::kSurplus;
    const uint8_t dscp = traffic_class == TrafficClass::kPriority ? priority_dscp : 0;
    if (!is_closed_ && std::exchange(dscp_, dscp) != dscp) {
      set_dscp(transport_->get_descriptor(), dscp);
    }
  }

  template <typename Bytes>
  void enqueue(Bytes bytes) {
    if (!is_closed_ && !bytes.empty()) {
      queue_.append(std::move(bytes));
      schedule_send();
    }
  }

  void close() {
    is_closed_ = true;
    read_watch_.cancel();
    write_watch_.cancel();
    queue_ = {};
    transport_bytes_ = 0;
    if (receive_state_ != TransferState::kRunning && send_state_ != TransferState::kRunning) {
      transport_.reset();
    }
  }

 private:
  struct Receiver final : Transfer {
    explicit Receiver(Stream& owner) : stream(owner) {}
    bool prepare() override { return stream.prepare_receive(); }
    bool choose_offload(bool is_loop_overloaded) override {
      // Unencrypted receives gain no throughput on I/O threads (journal/io-threads.md).
      if (!stream.transport_->is_encrypted()) {
        return false;
      }
      decoder = stream.get_handler().get_decoder();
      return is_loop_overloaded;
    }
    void run(TransferBuffers& buffers, bool is_offloaded) override {
      for (int batch_count = 1;; ++batch_count) {
        Result<ReceivedBytes>& received =
            result.emplace(stream.transport_->receive(buffers, decoder.get()));
        if (!received || !is_offloaded) {
          return;
        }
        storage = Buffer::copy_from(received->plaintext);
        received->plaintext = storage.span();
        if (!storage.empty() || !received->may_have_more || batch_count == kOffloadedBatchCount) {
          return;
        }
      }
    }
    void finish() override { stream.finish_receive(); }

    Stream& stream;
    // These stay set if reading was disabled while an I/O thread ran the transfer.
    std::shared_ptr<StreamDecoder> decoder;
    /// Follows the bytes that `decoder` has consumed.
    std::optional<Result<ReceivedBytes>> result;
    /// Owns the bytes of an offloaded `result`.
    Buffer storage;
  };

  struct Sender final : Transfer {
    explicit Sender(Stream& owner) : stream(owner) {}
    bool prepare() override { return stream.prepare_send(); }
    bool choose_offload(bool is_loop_overloaded) override { return is_loop_overloaded; }
    void run(TransferBuffers& buffers, bool is_offloaded) override {
      int batch_count = is_offloaded ? kOffloadedBatchCount : 1;
      do {
        result = stream.transport_->send(buffers);
      } while (--batch_count > 0 && result == true && stream.transport_->get_unsent_bytes() > 0);
    }
    void finish() override { stream.finish_send(result); }

    Stream& stream;
    Result<bool> result;
  };

  void handle_readable(uint32_t events) {
    // With hundreds of connections, none is in the cache at its next request.
    prefetch_object(*this);
    is_readable_ = true;
    has_hung_up_ |= is_local_ && (events & POLLHUP) != 0;
    is_peer_done_ |= (events & (POLLRDHUP | POLLHUP | POLLERR)) != 0;
    schedule_receive();
  }

  void schedule_receive() {
    if (is_readable_ && (is_reading_ || has_hung_up_) && !is_closed_ &&
        receive_state_ == TransferState::kIdle) {
      receive_state_ = TransferState::kScheduled;
      __builtin_prefetch(handler_);
      if (const TlsStream* const tls = transport_->get_tls()) {
        prefetch_object(*tls);
        tls->prefetch_receive_key();
      }
      executor_.schedule_receive({shared_from_this(), &receiver_}, is_surplus_);
    }
  }

  bool prepare_receive() {
    if (is_closed_ || !is_reading_ || receiver_.result) {
      finish_receive();
      return false;
    }
    receive_state_ = TransferState::kRunning;
    is_readable_ = false;
    activity_time_ = loop_.now();
    return true;
  }

  void finish_receive() {
    receive_state_ = TransferState::kIdle;
    if (is_closed_) {
      close();
      return;
    }
    if (!is_reading_) {
      is_readable_ = true;
      // Backpressure must not hide that a client has ended, or its queued writes would run late.
      if (has_hung_up_) {
        fail({ErrorCode::kUnavailable, "the peer has closed the Unix socket"});
      }
      return;
    }
    const bool was_decoded = std::exchange(receiver_.decoder, nullptr) != nullptr;
    if (was_decoded && !*receiver_.result) {
      // The next round reports the error.
      is_readable_ = true;
      schedule_receive();
      get_handler().handle_data({});
      return;
    }
    const Buffer storage = std::move(receiver_.storage);
    const Result<ReceivedBytes> received = *std::exchange(receiver_.result, std::nullopt);
    if (!received) {
      fail(received.error());
      return;
    }
    // A short read has drained the socket, but no further wake-up follows the end of the stream.
    is_readable_ |= received->may_have_more || is_peer_done_;
    schedule_receive();
    if (was_decoded || !received->plaintext.empty()) {
      get_handler().handle_data(received->plaintext);
    }
  }

  void schedule_send() {
    if (send_state_ == TransferState::kIdle && !write_watch_.is_pending()) {
      send_state_ = TransferState::kScheduled;
      if (!is_closed_ && transport_->is_encrypted()) {
        transport_->get_tls()->prefetch_send_key();
      }
      executor_.schedule_send({shared_from_this(), &sender_}, is_surplus_);
    }
  }

  bool prepare_send() {
    if (is_closed_) {
      return false;
    }
    send_state_ = TransferState::kRunning;
    // After an idle period, the kernel would acknowledge the reply in a packet of its own.
    if (const Time now = loop_.now(); !is_local_ && now - activity_time_ >= kMinIdleTime) {
      activity_time_ = now;
      delay_acknowledgments(transport_->get_descriptor());
    }
    transport_->refill_from(queue_);
    transport_bytes_ = transport_->get_unsent_bytes();
    return true;
  }

  void finish_send(const Result<bool>& is_writable) {
    send_state_ = TransferState::kIdle;
    if (is_closed_) {
      close();
      return;
    }
    transport_bytes_ = transport_->get_unsent_bytes();
    if (!is_writable && is_reading_) {
      // The peer's last bytes may say why it closed. The receive path reports the end after them.
      // The repeated send reports it if reading is disabled before then.
      handle_readable(POLLERR);
      schedule_send();
    } else if (!is_writable) {
      fail(is_writable.error());
    } else if (!*is_writable) {
      write_watch_.start_once(transport_->get_descriptor(), POLLOUT);
    } else if (get_queued_bytes() > 0) {
      schedule_send();
    } else {
      get_handler().handle_drained();
    }
  }

  void fail(const Error& error) {
    close();
    get_handler().handle_closed(error);
  }

  ConnectionHandler& get_handler() const {
    FLOWDISK_CHECK(handler_ != nullptr);
    return *handler_;
  }

  LinuxLoop& loop_;
  TransferExecutor& executor_;
  const bool is_local_;
  std::optional<SocketTransport> transport_;
  ConnectionHandler* handler_ = nullptr;
  ReadinessWatch read_watch_;
  ReadinessWatch write_watch_;
  Receiver receiver_{*this};
  Sender sender_{*this};
  SendQueue queue_;
  /// The transport's unsent bytes before or after its last send.
  size_t transport_bytes_ = 0;
  /// Of the latest receive or `delay_acknowledgments`.
  Time activity_time_;
  TransferState receive_state_ = TransferState::kIdle;
  TransferState send_state_ = TransferState::kIdle;
  uint8_t dscp_ = 0;
  bool is_surplus_ = false;
  bool is_closed_ = false;
  bool is_reading_ = true;
  bool is_readable_ = false;
  bool is_peer_done_ = false;
  /// The peer of a Unix socket has closed both directions.
  bool has_hung_up_ = false;
};

class SocketConnection final : public Connection {
 public:
  SocketConnection(LinuxLoop& loop, TransferExecutor& executor, EstablishedSocket socket,
                   uint8_t priority_dscp)
      : peer_(socket.peer),
        priority_dscp_(priority_dscp),
        stream_(std::make_shared<Stream>(loop, executor, std::move(socket))) {}
  ~SocketConnection() override { stream_->close(); }

  void set_handler(ConnectionHandler& handler) override { stream_->set_handler(handler); }
  void send(ByteSpan bytes) override { stream_->enqueue(bytes); }
  void send(Buffer buffer) override { stream_->enqueue(std::move(buffer)); }
  size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  bool has_undelivered_bytes() const override { return stream_->has_undelivered_bytes(); }
  void set_reading(bool is_enabled) override { stream_->set_reading(is_enabled); }
  void set_traffic_class(TrafficClass traffic_class) override {
    stream_->set_traffic_class(traffic_class, priority_dscp_);
  }
  const Identity& get_peer() const override { return peer_; }

 private:
  const Identity peer_;
  const uint8_t priority_dscp_;
  const std::shared_ptr<Stream> stream_;
};

}  // namespace

std::unique_ptr<Connection> create_socket_connection(LinuxLoop& loop, TransferExecutor& executor,
                                                     EstablishedSocket socket,
                                                     uint8_t priority_dscp) {
  return std::make_unique<SocketConnection>(loop, executor, std::move(socket), priority_dscp);
}

}  // namespace flowdisk
