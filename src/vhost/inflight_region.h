// The record of the requests that the back end has taken from the rings and has not completed. The
// front end keeps this memory for the next agent process. See docs/vhost-user.md for the format.
#pragma once

#include <memory>
#include <vector>

#include "frontend/write_access.h"
#include "runtime/ipc.h"
#include "vhost/wire.h"

namespace flowdisk::vhost {

struct InflightRequest {
  /// Ascends in the order in which the requests were taken, across all queues.
  uint64_t sequence = 0;
  uint32_t queue_index = 0;
  /// The index of the request's first descriptor.
  uint16_t head = 0;
};

/// Each change is one store, so the record is valid wherever the process ends.
class InflightRegion {
 public:
  /// Includes the rank, unless `description.size` has no room for it, as in a region of release
  /// 0.2.1.
  static Result<uint64_t> compute_size(const InflightDescription& description);
  /// `memory` has `compute_size(description)` bytes: zeros, or what an earlier region left.
  static Result<InflightRegion> open_region(std::shared_ptr<SharedMemory> memory,
                                            const InflightDescription& description);

  bool covers_queue(uint32_t queue_index, uint32_t queue_size) const {
    return queue_index < queue_count_ && queue_size <= queue_size_;
  }
  /// Returns true if a back end had opened the region before.
  bool was_used() const { return was_used_; }
  /// Treats all recorded requests as interrupted, as at the opening.
  void scan_queues();
  /// Returns the queues that had requests at the latest scan.
  const std::vector<uint32_t>& get_interrupted_queues() const { return interrupted_queues_; }
  /// `used_index` is the value in the queue's used ring.
  std::vector<InflightRequest> recover_queue(uint32_t queue_index, uint16_t used_index);

  /// Returns the rank of the connection that had the region before, which may be unknown.
  frontend::ConnectionRank load_rank() const;
  void store_rank(frontend::ConnectionRank rank);

  /// A further call for the same request moves it to the end of the order.
  void record_start(uint32_t queue_index, uint16_t head);
  /// Precedes the store of `new_used_index` that completes the request, and `end_completion`
  /// follows it.
  void begin_completion(uint32_t queue_index, uint16_t head, uint16_t new_used_index);
  void end_completion(uint32_t queue_index, uint16_t head);

 private:
  InflightRegion(std::shared_ptr<SharedMemory> memory, const InflightDescription& description);

  /// Returns the queue's completion word, which the sequence of each head follows.
  uint64_t* get_queue_words(uint32_t queue_index) const {
    return words_ + 1 + size_t{queue_index} * (1 + queue_size_);
  }

  /// Returns null for a region without a rank.
  uint64_t* find_rank_words() const;

  std::shared_ptr<SharedMemory> memory_;
  uint64_t* words_;
  uint32_t queue_count_;
  uint32_t queue_size_;
  bool was_used_ = false;
  uint64_t last_sequence_ = 0;
  std::vector<uint32_t> interrupted_queues_;
};

}  // namespace flowdisk::vhost
