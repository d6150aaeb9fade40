// Which writes in the rings take data from later ones, because they may be repetitions of a run
// (frontend/write_run.h).
#pragma once

#include <map>
#include <span>
#include <vector>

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
  /// `data` has the bytes of the write of `range` at `position`. Makes it the data to write.
  void replace_data(Position position, ByteRange range, std::span<std::byte> data,
                    uint64_t disk_bytes) const;
  /// Call it when the request completes. The sources of its data complete later.
  void remove_request(Position position) { sources_.erase(position); }
  void remove_queue(const Virtqueue& queue);

 private:
  struct Source {
    Position position;
    ByteRange range;
  };

  /// By write. Where several sources overlap, the last one counts.
  std::map<Position, std::vector<Source>> sources_;
};

}  // namespace flowdisk::vhost
