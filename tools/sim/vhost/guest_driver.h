// A guest's virtio-blk driver, and its memory. Guest addresses are offsets in that memory.
#pragma once

#include <map>
#include <optional>

#include "sim/runtime/ipc.h"
#include "vhost/wire.h"

namespace flowdisk::sim {

struct DriverOptions {
  uint16_t queue_count = 4;
  uint16_t queue_size = 256;
  uint64_t memory_bytes = 128 * kMiB;
};

struct GuestRequest {
  /// A `VIRTIO_BLK_T_` constant.
  uint32_t type = VIRTIO_BLK_T_IN;
  uint64_t tag = 0;
  ByteRange range;
  /// For a write.
  ByteSpan data;
  /// For a discard or write-zeroes.
  uint32_t flags = 0;
  /// No value takes the queues in turn.
  std::optional<uint16_t> queue_index;
};

class GuestDriver {
 public:
  /// `data` is that of a read.
  using CompletionCallback = Callback<void(uint64_t tag, uint8_t status, ByteSpan data)>;

  struct Queue {
    vring_desc* descriptors = nullptr;
    vring_avail* available = nullptr;
    vring_used* used = nullptr;
    std::shared_ptr<EventFile> kick = std::make_shared<EventFile>();
    std::shared_ptr<EventFile> call = std::make_shared<EventFile>();
    uint16_t next_used_index = 0;
    std::vector<uint16_t> free_heads;
  };

  GuestDriver(EventLoop& loop, const DriverOptions& options, CompletionCallback on_completion);
  ~GuestDriver();

  bool can_submit(uint64_t data_bytes) const;
  /// Uses an indirect table of a header, data and a status. Returns the table, which the caller may
  /// change until the back end runs.
  std::span<vring_desc> submit_request(const GuestRequest& request);
  /// Adds `head` to the available ring, and kicks if the back end has asked for that.
  void make_available(Queue& queue, uint16_t head) const;
  void use_single_queue() {
    choose_queue = [] { return 0; };
  }
  /// A paused guest reads no completion.
  void set_paused(bool is_paused);

  const DriverOptions& get_options() const { return options_; }
  const std::shared_ptr<MemoryFile>& get_memory() const { return memory_; }
  std::vector<Queue>& get_queues() { return queues_; }
  uint64_t get_address(const void* pointer) const {
    return static_cast<const std::byte*>(pointer) - memory_->get_bytes().data();
  }

  /// Optional. Returns the queue of a request without a `queue_index`, which must have room.
  Callback<size_t()> choose_queue;

 private:
  struct RequestBlock;
  struct PendingRequest {
    uint64_t tag = 0;
    RequestBlock* block = nullptr;
    uint64_t read_bytes = 0;
  };

  std::optional<uint64_t> find_free_address(uint64_t size) const;
  std::byte* allocate_bytes(uint64_t size);
  void read_completions();

  const DriverOptions options_;
  CompletionCallback on_completion_;
  const std::shared_ptr<MemoryFile> memory_;
  /// The end of each allocation, by its address.
  std::map<uint64_t, uint64_t> allocations_;
  std::vector<Queue> queues_;
  uint16_t next_queue_index_ = 0;
  /// By queue and head.
  std::map<std::pair<const Queue*, uint32_t>, PendingRequest> requests_;
  bool is_paused_ = false;
  Timer interrupt_timer_;
};

}  // namespace flowdisk::sim
