// The data path of one vhost-user-blk connection:
//
//   ring -> copy of a write's data -> write order -> backend -> copy of a read's data -> ring
//
// The two copies run in the connection's turns, a bounded amount at a time.
#pragma once

#include <deque>
#include <map>

#include "vhost/block_format.h"
#include "vhost/export_context.h"
#include "vhost/write_order.h"

namespace flowdisk::vhost {

/// How often a write is repeated while the pool has no space for it.
inline constexpr Duration kSpaceRetryInterval = 1s;

class Device final : public frontend::Client {
 public:
  /// `connection` must stay valid until `close`.
  Device(IpcConnection& connection, ExportContext& context);

  DeviceState& get_state() { return state_; }
  /// Creates the queue at its first use.
  Result<Virtqueue*> get_queue(uint32_t index);
  bool has_started_queue() const;
  bool has_running_queue() const;

  void set_memory(GuestMemory memory);
  Result<> set_inflight_region(InflightRegion region);
  Result<> set_kick(Virtqueue& queue, std::unique_ptr<Event> kick);
  /// Makes the next receive turn examine `queue`.
  void mark_ready(Virtqueue& queue);
  /// Like `Virtqueue::finish_stop`. A receive turn follows the queue's last completion. No other
  /// queue may stop meanwhile.
  std::optional<uint16_t> stop_queue(Virtqueue& queue);

  /// These two do the work of one turn. After an error the caller closes the connection.
  Result<> take_requests();
  Result<> complete_requests();

  /// Releases all guest memory. The incomplete requests stay in the inflight region.
  void close();
  /// Returns true if the backend holds none of the requests.
  bool is_idle() const { return submitted_count_ == 0; }

  size_t count_unread_replies() const override;
  void send_success(const frontend::Request& request, std::span<Buffer> data) override;
  void send_block_status(const frontend::Request& request,
                         std::span<const ByteRange> allocated_ranges) override;
  void send_error(const frontend::Request& request, const Error& error) override;

 private:
  /// A request that has been taken from its queue. Its tag is its index in `entries_`.
  struct Entry {
    Virtqueue* queue = nullptr;
    uint16_t head = 0;
    DescriptorChain chain;
    BlockRequest request;
    uint64_t memory_bytes = 0;
    Buffer write_data;
    absl::InlinedVector<Buffer, 1> reply_data;
    /// Of the copy to the guest.
    size_t piece_index = 0;
    size_t piece_offset = 0;
    uint32_t written_bytes = 0;

    bool is_write() const { return request.operation && changes_data(*request.operation); }
  };

  /// Returns false while a queue with interrupted requests is not running.
  bool collect_interrupted_requests();
  /// These return false if no request can be taken now.
  Result<bool> take_interrupted_request();
  Result<bool> take_available_request();
  bool has_room_for_request() const;
  /// Returns false if the request must wait for room or memory. Fails if it is malformed.
  Result<bool> admit_request(Virtqueue& queue, uint16_t head);
  /// Copies a part of the incoming request's data, and starts the request after the last one.
  Result<> continue_incoming_request();
  void submit_request(uint64_t tag);
  void retry_writes();
  /// Returns false if the connection is closed.
  bool record_backend_reply();
  void queue_completion(uint64_t tag);
  /// Returns true once all of the reply's data is in guest memory.
  bool copy_reply_data(Entry& entry);
  void release_entry(uint64_t tag);
  Result<> check_memory_fault() const;

  /// Null after the close.
  IpcConnection* connection_;
  ExportContext& context_;
  DeviceState state_;
  std::map<uint32_t, Virtqueue> queues_;
  /// The queues that may have requests, in round-robin order.
  std::deque<Virtqueue*> ready_queues_;
  /// By queue index.
  std::bitset<kMaxQueueCount> is_ready_;
  Virtqueue* stopping_queue_ = nullptr;
  bool is_recovery_pending_ = false;
  /// In their original order. They go before all available requests.
  std::deque<InflightRequest> interrupted_requests_;

  std::vector<std::unique_ptr<Entry>> entries_;
  std::vector<uint64_t> free_tags_;
  frontend::MemoryBudget memory_;
  /// Of all entries.
  uint64_t taken_units_ = 0;
  uint64_t taken_bytes_ = 0;
  /// The request whose data is being copied from the guest.
  std::optional<uint64_t> incoming_tag_;
  WriteOrder write_order_;
  size_t submitted_count_ = 0;
  /// Writes for which the pool had no space.
  std::vector<uint64_t> retry_tags_;
  Timer retry_timer_;
  std::deque<uint64_t> completed_tags_;
  /// The work that remains in the current turn, in bytes of a copy.
  int64_t turn_budget_ = 0;
};

}  // namespace flowdisk::vhost
