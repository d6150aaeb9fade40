// What the next agent process needs to continue an NBD connection, in the connection's retained
// memory: the negotiated state, the requests without a reply, and the replies that are not in the
// socket yet. See docs/nbd-restarts.md.
//
// Each `record_*` function and `add_request` takes effect with a single store, or not at all.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "frontend/write_access.h"
#include "nbd/extent_allocator.h"
#include "nbd/handshake.h"
#include "nbd/request.h"
#include "runtime/event_loop.h"

namespace flowdisk::nbd {

enum class Phase : uint32_t { kNew, kHandshake, kTransmission, kDisconnecting };

/// What a reply counts against the disk's limits.
struct ReplyCost {
  uint64_t units = 0;
  uint64_t bytes = 0;
};

struct LoggedRequest {
  uint32_t slot = 0;
  RequestHeader header;
  /// Empty unless it is a valid write.
  Buffer payload;
  /// Of the payload. Only that of the last request can be incomplete.
  uint64_t received_bytes = 0;
};

/// The state in which the previous process has left a connection.
struct InheritedState {
  Phase phase = Phase::kNew;
  HandshakeProgress handshake;
  frontend::ConnectionRank rank;
  bool has_written = false;
  /// In arrival order, except that stalled reads follow the other complete requests.
  std::vector<LoggedRequest> requests;
  /// Taken from the socket, and not recorded as processed.
  std::vector<std::byte> input;
};

class InflightLog {
 public:
  static uint64_t get_memory_bytes();
  /// Fills `inherited`. Fails if `memory` has another format or is inconsistent.
  static Result<std::unique_ptr<InflightLog>> open_log(EventLoop& loop,
                                                       std::shared_ptr<RetainedMemory> memory,
                                                       InheritedState& inherited);
  ~InflightLog();

  /// Precedes the first `record_handshake`.
  void store_rank(frontend::ConnectionRank rank);
  /// Sets `InheritedState::has_written`.
  void record_write();
  /// Stores the start of a message, which follows the recorded input.
  void store_partial_input(ByteSpan bytes);
  /// The bytes count from the next `record_*` call.
  void append_output(ByteSpan bytes);
  /// Returns the next part of the output to send, or an empty buffer. At first, that is what the
  /// previous process has not put into the socket.
  Buffer take_output();
  /// Frees the taken output except its last `queued_bytes`.
  void release_output(uint64_t queued_bytes);

  /// Further `input_bytes` have led to `progress` and `phase`.
  void record_handshake(size_t input_bytes, const HandshakeProgress& progress, Phase phase);
  /// Records the next request header. Fails if there is no room for `payload_bytes` now.
  std::optional<LoggedRequest> add_request(const RequestHeader& header, size_t payload_bytes);
  /// Further `input_bytes` of the last request's payload are in its buffer, or were skipped.
  void record_payload(size_t input_bytes);
  /// The appended output is the reply to the request in `slot`.
  void record_reply(uint32_t slot, ReplyCost cost);
  /// Later writes may overtake the read in `slot`.
  void record_stall(uint32_t slot);
  void record_disconnect();
  uint64_t get_cookie(uint32_t slot) const;

  /// Like `LimitGate`, assumes that the peer has read one reply for each further request.
  const std::deque<ReplyCost>& get_unseen_replies() const { return unseen_replies_; }
  void remove_unseen_replies(size_t count);
  /// Frees the memory that no request or reply uses.
  void clear_cache();

 private:
  struct Checkpoint {
    /// The stream offset up to which the input is processed.
    uint64_t input_end = 0;
    uint64_t output_end = 0;
    /// `Slot::header_end` of the request that was answered last.
    uint64_t answered_header_end = 0;
    HandshakeProgress handshake;
    Phase phase = Phase::kNew;
  };
  struct Slot;
  struct Layout;

  InflightLog(EventLoop& loop, std::shared_ptr<RetainedMemory> memory);

  Result<> restore_requests(InheritedState& inherited);
  Result<> restore_input(InheritedState& inherited) const;
  Result<> restore_output();
  void restore_unseen_replies();
  uint64_t count_blocks_from(uint64_t offset) const;
  void commit_checkpoint();
  void trim_cache();

  const std::shared_ptr<RetainedMemory> memory_;
  Layout& layout_;
  const std::shared_ptr<ExtentAllocator> payload_allocator_;
  const std::shared_ptr<ExtentAllocator> output_allocator_;
  /// Becomes the stored one at the next commit.
  Checkpoint checkpoint_;
  /// By slot. A payload's memory must not be reused before its reply is recorded.
  std::vector<Buffer> payloads_;
  std::vector<uint32_t> free_slots_;
  /// Consecutive blocks of the output stream. The last one has the last appended byte.
  std::deque<Buffer> output_blocks_;
  uint64_t taken_output_end_ = 0;
  uint64_t released_output_end_ = 0;
  std::deque<ReplyCost> unseen_replies_;
  /// `input_end` at the previous `trim_cache`.
  uint64_t trimmed_input_end_ = 0;
  Timer trim_timer_;
};

}  // namespace flowdisk::nbd
