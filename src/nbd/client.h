// The server's side of one NBD connection.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "frontend/memory_budget.h"
#include "frontend/request.h"
#include "nbd/handshake.h"
#include "nbd/inflight_log.h"
#include "nbd/request.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/process_name.h"

namespace flowdisk::nbd {

inline constexpr Duration kStallTimeout = 5s;

/// What the connections to one export share.
struct ExportContext {
  EventLoop& loop;
  frontend::ClientRegistry& registry;
  ExportDescription description;
  frontend::MemoryBudget memory;
  /// A connection may be waiting for `memory`.
  bool has_memory_waiter = false;
  /// A connection that holds no memory and waits for `memory`, or 0. No other borrows meanwhile.
  uint64_t starved_id = 0;
  /// Calls `Client::resume` on each client and destroys the finished ones.
  Timer& service_timer;
};

class Client final : public frontend::Client, private ConnectionHandler {
 public:
  /// `log` is null if `connection` closes with this process.
  Client(std::unique_ptr<Connection> connection, std::unique_ptr<InflightLog> log,
         const InheritedState& inherited, ExportContext& context);

  /// Sends the greeting, or continues where the previous process has ended.
  void start_serving(InheritedState inherited);

  const std::string& get_process() const { return process_; }
  bool is_negotiating() const { return handshake_ != nullptr; }
  /// Returns true once the connection is closed and the backend holds none of its requests.
  bool is_finished() const { return connection_ == nullptr && request_count_ == 0; }
  bool has_unread_replies() const override;
  void recall_replies() override;
  void set_traffic_class(TrafficClass traffic_class) {
    if (connection_) {
      connection_->set_traffic_class(traffic_class);
    }
  }

  void deliver_success(const frontend::Request& request, std::span<Buffer> data) override;
  void deliver_block_status(const frontend::Request& request,
                            std::span<const ByteRange> allocated_ranges) override;
  void deliver_error(const frontend::Request& request, const Error& error) override;

  /// Returns true if the next request waits for the export's memory.
  bool is_waiting_for_memory() const { return connection_ && is_waiting_for_memory_; }
  /// Returns true if the connection holds the export's memory, and its peer has neither read its
  /// replies nor completed its payload for `kStallTimeout`.
  bool is_stalled() const;
  void close(frontend::CloseCause cause = frontend::CloseCause::kInterruption);
  /// Logs `error` as the cause.
  void close_with_error(const Error& error);
  /// Lets the other connections have the memory of this one, which `is_stalled`.
  void yield_memory();
  bool is_evicted() const { return is_evicted_; }

  /// Continues with input that waited for memory, or ends a requested disconnect.
  void resume();

 private:
  enum class State { kHeader, kAdmission, kPayload, kDisconnecting };

  void store_stall(const frontend::Request& read) override;
  void handle_data(ByteSpan bytes) override;
  void handle_drained() override;
  void handle_closed(const Error& error) override;

  /// Returns true if a close would make the peer resend a write that may have taken effect. A
  /// reader could then see that write twice (journal/VM-30-resend-equals-new-write.md).
  bool has_unconfirmed_writes() const;
  /// Like `close_with_error`, for a peer that is only slow, and may reconnect.
  void evict_connection(const Error& error);
  void restore_request(LoggedRequest request);

  uint64_t get_cookie(uint64_t tag) const { return log_ ? log_->get_cookie(tag) : tag; }
  void send_piece(ByteSpan bytes);
  void send_piece(Buffer buffer);
  void queue_buffer(Buffer buffer);
  /// Passes the recorded output to the connection, which refers to it instead of copying it.
  void queue_logged_output();
  void send_error_reply(uint64_t tag, const RequestError& error);
  /// Follows the last piece of a reply.
  void finish_reply(uint64_t tag, ReplyCost cost = {});
  /// Returns the memory of the replies that are not in the socket yet.
  uint64_t count_reply_bytes();

  /// Consumes `bytes` until they end or a request must wait.
  void consume(ByteSpan& bytes);
  Result<> consume_handshake(ByteSpan& bytes);
  Result<> consume_header(ByteSpan& bytes);
  void consume_payload(ByteSpan& bytes);
  bool admit_request();
  uint64_t count_incoming_bytes() const;
  /// Returns false, and arranges a later `resume`, if the request must wait.
  bool check_memory(uint64_t byte_count);
  void end_starvation();
  void submit_request(bool is_repetition = false);
  /// Submits one request for each negotiated context.
  void submit_block_status(const frontend::Request& request);
  /// Returns true if the backend has answered no other request for the block status with `tag`, and
  /// will.
  bool is_first_chunk(uint64_t tag) const;
  /// The inflight log records whole replies, so the first of two chunks waits for the second.
  void send_status_chunk(const frontend::Request& request, const Encoder& chunk);
  void begin_disconnect();
  void release_request(const frontend::Request& request);
  void charge_memory();
  void update_memory_usage();

  ExportContext& context_;
  /// Null after the close.
  std::unique_ptr<Connection> connection_;
  /// Null after the close, and if no process inherits the connection.
  std::unique_ptr<InflightLog> log_;
  const std::string process_ = remove_process_instance(connection_->get_peer().name);
  /// Null after the handshake.
  std::unique_ptr<Handshake> handshake_;
  NegotiatedFeatures features_;
  State state_ = State::kHeader;

  std::array<std::byte, kRequestHeaderBytes> header_bytes_{};
  /// Of the header or the payload, according to `state_`.
  size_t received_bytes_ = 0;
  RequestHeader incoming_header_;
  /// The slot in `log_`, or the cookie without that.
  uint64_t incoming_tag_ = 0;
  Buffer incoming_data_;
  std::optional<RequestError> incoming_error_;
  /// Received before reading was disabled; consumed from `deferred_offset_`.
  std::vector<std::byte> deferred_input_;
  size_t deferred_offset_ = 0;

  /// Requests that the backend holds.
  size_t request_count_ = 0;
  /// Those of them that change data.
  size_t write_count_ = 0;
  /// Memory of those requests and of the incoming one.
  uint64_t request_bytes_ = 0;
  frontend::MemoryBudget memory_;
  /// Of all replies, and its value after each buffer that may still be queued.
  uint64_t sent_bytes_ = 0;
  std::deque<uint64_t> queued_buffer_ends_;
  /// `sent_bytes_` after the reply to the latest write, unless the peer is known to have read it.
  mutable std::optional<uint64_t> write_reply_end_;
  bool is_waiting_for_memory_ = false;
  /// Set from `yield_memory` until the peer continues. No request is admitted meanwhile.
  bool is_memory_exempt_ = false;
  bool is_evicted_ = false;
  /// Of the latest admission or reply.
  Time progress_time_;
  /// By `Request::lists_changes`: the longest range that the next single-extent block status
  /// examines.
  std::array<uint64_t, 2> status_span_bytes_{kMaxRequestBytes, kMaxRequestBytes};
  /// By tag. See `send_status_chunk`.
  std::map<uint64_t, Encoder> first_chunks_;
};

}  // namespace flowdisk::nbd
