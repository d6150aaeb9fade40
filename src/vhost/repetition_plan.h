// Which writes in the rings may have taken effect, and which of those take data from later ones of
// their run (frontend/write_run.h).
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

  /// `requests` are the writes with a start mark, in the order of their execution.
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

/// Returns those of `requests` that their order allows to be started writes. The requests are in
/// started queues. The first malformed one ends them, because no agent has taken it.
std::vector<RepetitionPlan::Position> infer_started_writes(
    std::span<const RepetitionPlan::Position> requests, uint64_t disk_bytes);

/// Makes the start marks of `queue`, which has just started, name only writes. With `infers_marks`,
/// incomplete marks are replaced with those that the order of the available requests allows.
void restore_start_marks(Virtqueue& queue, bool infers_marks, uint64_t disk_bytes);

}  // namespace flowdisk::vhost
