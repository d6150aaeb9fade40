// The server's side of one NBD connection.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "nbd/handshake.h"
#include "nbd/memory_budget.h"
#include "nbd/request.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace flowdisk::nbd {

inline constexpr size_t kMaxConnectionRequestCount = 1024;
inline constexpr Duration kStallTimeout = 5s;

class Client;

/// A valid request. The backend passes it to exactly one of `client`'s `send_*` functions.
struct Request {
  Client* client = nullptr;
  RequestHeader header;
  Operation operation = Operation::kRead;
  /// For a write.
  Buffer data;
};

class Backend {
 public:
  virtual ~Backend() = default;

  /// A successful write must be durable, because flush and FUA are answered without the backend.
  virtual void submit(Request request) = 0;
  /// Fails the writes of `client_id`, and its other requests too unless `only_writes`, as far as
  /// they are not ordered yet. None of its writes may take effect after a later `submit`.
  virtual void discard_requests(uint64_t client_id, bool only_writes) = 0;
  /// The export has accepted a connection, or has removed its last one.
  virtual void set_has_clients(bool /*has_clients*/) {}
};

/// What the connections to one export share.
struct ExportContext {
  EventLoop& loop;
  Backend& backend;
  ExportDescription description;
  MemoryBudget memory;
  /// A connection may be waiting for `memory`.
  bool has_memory_waiter = false;
  /// A connection that holds no memory and waits for `memory`, or 0. No other borrows meanwhile.
  uint64_t starved_id = 0;
  /// The newest connection that has written; 0 if none has.
  uint64_t writer_id = 0;
  /// Calls `Client::resume` on each client and destroys the finished ones.
  Timer& service_timer;
};

class Client final : private ConnectionHandler {
 public:
  /// `id` is higher than that of every earlier connection to the export, and not 0.
  Client(uint64_t id, std::unique_ptr<Connection> connection, ExportContext& context);

  uint64_t get_id() const { return id_; }
  /// Returns true if this is the newest connection that has written.
  bool is_writer() const { return id_ == context_.writer_id; }
  bool is_negotiating() const { return handshake_ != nullptr; }
  /// Returns true once the connection is closed and the backend holds none of its requests.
  bool is_finished() const { return connection_ == nullptr && request_count_ == 0; }
  bool has_unread_replies() const { return connection_ && connection_->has_undelivered_bytes(); }
  void set_traffic_class(TrafficClass traffic_class) {
    if (connection_) {
      connection_->set_traffic_class(traffic_class);
    }
  }

  /// `data` holds the consecutive pieces of a read.
  void send_success(const Request& request, std::span<Buffer> data);
  void send_block_status(const Request& request, std::span<const ByteRange> allocated_ranges);
  void send_error(const Request& request, const RequestError& error);

  /// Returns true if the next request waits for the export's memory.
  bool is_waiting_for_memory() const { return connection_ && is_waiting_for_memory_; }
  /// Returns true if the connection holds the export's memory, and its peer has neither read its
  /// replies nor completed its payload for `kStallTimeout`.
  bool is_stalled() const;
  /// Logs `error` as the cause.
  void close_with_error(const Error& error);

  /// Continues with input that waited for memory, or ends a requested disconnect.
  void resume();

 private:
  enum class State { kHeader, kAdmission, kPayload, kDisconnecting };

  void handle_data(ByteSpan bytes) override;
  void handle_drained() override;
  void handle_closed(const Error& error) override;

  /// Consumes `bytes` until they end or a request must wait.
  void consume(ByteSpan& bytes);
  Result<> consume_handshake(ByteSpan& bytes);
  Result<> consume_header(ByteSpan& bytes);
  bool admit_request();
  /// Returns false, and arranges a later `resume`, if the request must wait.
  bool check_memory(uint64_t byte_count);
  void end_starvation();
  void submit_request();
  bool acquire_write_permission();
  void begin_disconnect();
  void release_request(const RequestHeader& header);
  void update_memory_usage();
  void close();

  const uint64_t id_;
  ExportContext& context_;
  /// Null after the close.
  std::unique_ptr<Connection> connection_;
  /// Null after the handshake.
  std::unique_ptr<Handshake> handshake_;
  NegotiatedFeatures features_;
  State state_ = State::kHeader;

  std::array<std::byte, kRequestHeaderBytes> header_bytes_{};
  /// Of the header or the payload, according to `state_`.
  size_t received_bytes_ = 0;
  Request incoming_;
  std::optional<RequestError> incoming_error_;
  /// Received before reading was disabled; consumed from `deferred_offset_`.
  std::vector<std::byte> deferred_input_;
  size_t deferred_offset_ = 0;

  /// Requests that the backend holds.
  size_t request_count_ = 0;
  /// Memory of those requests and of `incoming_`.
  uint64_t request_bytes_ = 0;
  MemoryBudget memory_;
  bool is_waiting_for_memory_ = false;
  /// Of the latest admission or reply.
  Time progress_time_;
  /// The longest range that the next single-extent block status examines.
  uint64_t status_span_bytes_ = kMaxRequestBytes;
};

}  // namespace flowdisk::nbd
