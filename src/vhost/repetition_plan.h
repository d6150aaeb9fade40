// Which requests in the rings take their data from a later one, because they may be repetitions of
// a run (frontend/write_run.h).
#pragma once

#include <map>
#include <span>

#include "vhost/block_format.h"

namespace flowdisk::vhost {

class RepetitionPlan {
 public:
  struct Position {
    const Virtqueue* queue = nullptr;
    uint16_t head = 0;

    auto operator<=>(const Position&) const = default;
  };

  /// `requests` are in the order of their execution, and in started queues.
  void add_requests(std::span<const Position> requests, uint64_t disk_bytes);
  /// `request` and `chain` are those at `position`. Makes `chain` refer to the data to write.
  void replace_data(Position position, const BlockRequest& request, DescriptorChain& chain,
                    uint64_t disk_bytes) const;
  /// Call it when the request completes. The source of its data completes later.
  void remove_request(Position position) { sources_.erase(position); }
  void remove_queue(const Virtqueue& queue);

 private:
  std::map<Position, Position> sources_;
};

}  // namespace flowdisk::vhost
