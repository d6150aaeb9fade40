// A *run* is a series of overlapping small writes of one connection, with no other request to their
// sectors between them. They execute together and in order, and get their replies in order.
//
// A write of a run may have to execute again after a later one has taken effect: in the next
// session or agent process, or when the pool has space. Each of its sectors then carries the data
// of the latest write to it, so that no reader sees a sector return to an older value
// (journal/ordered-replies.md, journal/QOS-34-late-server-and-hot-blocks.md).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <tuple>
#include <vector>

#include "base/buffer.h"
#include "base/types.h"
#include "frontend/sector_mask.h"

namespace flowdisk::frontend {

struct Access {
  Operation operation = Operation::kRead;
  ByteRange range;

  /// A flow keeps the order of such writes. It interleaves the fragments of larger ones.
  bool can_join_run() const {
    return operation == Operation::kWrite && range.length <= kMaxFragmentBytes;
  }
  bool is_same_run(const Access& other) const {
    return can_join_run() && other.can_join_run() && conflicts_with(other);
  }
  bool conflicts_with(const Access& other) const {
    return range.overlaps(other.range) &&
           (changes_data(operation) || changes_data(other.operation)) &&
           operation != Operation::kBlockStatus && other.operation != Operation::kBlockStatus;
  }
};

/// `accesses` are requests to repeat, in their order. Returns for each whether it is a write, a
/// discard or a write-zeroes that this order allows to have started.
std::vector<bool> find_started_writes(std::span<const Access> accesses);

/// A later write that may have taken effect on `range` of a repeated request.
struct LaterWrite {
  size_t index = 0;
  ByteRange range;
};

/// `accesses` are requests to repeat, in their order. Returns for each write the latest writes to
/// its sectors, among the later ones that may have started.
std::vector<std::vector<LaterWrite>> find_later_writes(std::span<const Access> accesses);

/// The data of a range of at most `kMaxFragmentBytes`, combined from several buffers. The first
/// source of each sector counts.
class SectorOverlay {
 public:
  explicit SectorOverlay(ByteRange range) : range_(range) {}

  /// `data` has the bytes of `source_range`.
  void add_source(ByteRange source_range, ByteSpan data);
  /// Takes the remaining sectors from `data`, which covers the range. Returns the result, after
  /// which the overlay is unusable.
  Buffer fill_remaining_sectors(const Buffer& data);

 private:
  ByteRange range_;
  SectorMask sectors_;
  Buffer data_;
};

/// The writes of runs that have started and have not finished.
class WriteRunTable {
 public:
  /// `id` is unique among the unfinished requests of `owner`.
  struct Request {
    uint64_t owner = 0;
    Access access;
    uint64_t id = 0;
  };
  using IdList = absl::InlinedVector<uint64_t, 2>;

  /// Appends `write` to its run.
  void add_write(const Request& write);
  /// Precedes each execution of `write`, whose own data is `data`. Returns the data to write.
  Buffer select_data(const Request& write, const Buffer& data);
  bool has_predecessor(const Request& write) const {
    return members_.at(get_key(write)).predecessor_count > 0;
  }
  /// `write` has its result. Returns true if its reply must wait for an earlier write.
  bool hold_reply(const Request& write);
  /// Removes `request`, if it is present. Returns the members whose held replies may follow.
  IdList remove_request(const Request& request);

 private:
  /// The owner, the offset and the id.
  using Key = std::tuple<uint64_t, uint64_t, uint64_t>;
  struct Member {
    Access access;
    /// Ascends in the order of arrival.
    uint64_t position = 0;
    /// The earlier members that conflict with this one.
    uint32_t predecessor_count = 0;
    /// False if no later member has conflicted with this one.
    bool has_successor = false;
    bool is_held = false;
    /// Set from its first execution, if that found a predecessor.
    Buffer data;
  };

  static Key get_key(const Request& request) {
    return {request.owner, request.access.range.offset, request.id};
  }
  /// Calls `visitor` with the id of each other member that conflicts with `request`.
  void visit_conflicts(const Request& request, absl::FunctionRef<void(uint64_t, Member&)> visitor);

  absl::btree_map<Key, Member> members_;
  uint64_t last_position_ = 0;
};

}  // namespace flowdisk::frontend
