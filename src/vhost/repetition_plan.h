// Which requests in the rings depend on a later write, because they may be repetitions of a run
// (frontend/write_run.h). A write takes data from the later one, and a read is admitted after it.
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

  /// `requests` are in the order of their execution, and in started queues. See
  /// `frontend::find_later_writes` for `includes_passed_reads`.
  void add_requests(std::span<const Position> requests, uint64_t disk_bytes,
                    bool includes_passed_reads);
  /// `data` has the bytes of the write of `range` at `position`. Makes it the data to write.
  void replace_data(Position position, ByteRange range, std::span<std::byte> data,
                    uint64_t disk_bytes) const;
  /// Returns true if the request at `position` is a read that `record_admission` will return.
  bool postpone_read(Position position);
  /// Returns the postponed reads that may follow the request at `position`.
  std::vector<Position> record_admission(Position position);
  /// The postponed reads are available in their rings again.
  void return_reads();
  /// Call it when the request completes. The sources of its data complete later.
  void remove_request(Position position) { sources_.erase(position); }
  void remove_queue(const Virtqueue& queue);

 private:
  struct Source {
    Position position;
    ByteRange range;
  };
  struct PassedRead {
    /// The later writes that have not been admitted. Never empty.
    std::vector<Position> writes;
    bool is_postponed = false;
  };

  /// By write. Where several sources overlap, the last one counts.
  std::map<Position, std::vector<Source>> sources_;
  std::map<Position, PassedRead> passed_reads_;
};

}  // namespace flowdisk::vhost
