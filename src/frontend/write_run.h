// A *run* is a series of overlapping small reads and writes of one connection. They execute
// together, take effect in arrival order, and get their replies in that order.
//
// A read of a run takes the sectors of its unacknowledged predecessors from their buffers. A later
// write starts once that read has its data.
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
#include "base/sector_mask.h"
#include "base/types.h"

namespace flowdisk::frontend {

struct Access {
  Operation operation = Operation::kRead;
  ByteRange range;

  /// A flow keeps the order of such writes. It interleaves the fragments of larger ones.
  bool can_join_run() const { return has_data(operation) && range.length <= kMaxFragmentBytes; }
  bool is_run_write() const { return operation == Operation::kWrite && can_join_run(); }
  bool is_run_read() const { return operation == Operation::kRead && can_join_run(); }
  bool is_same_run(const Access& other) const {
    return can_join_run() && other.can_join_run() && conflicts_with(other);
  }
  bool conflicts_with(const Access& other) const {
    return range.overlaps(other.range) &&
           (changes_data(operation) || changes_data(other.operation)) &&
           operation != Operation::kBlockStatus && other.operation != Operation::kBlockStatus;
  }
};

/// A later write that may have taken effect on `range` of a repeated request.
struct LaterWrite {
  size_t index = 0;
  ByteRange range;
};

/// `accesses` are requests to repeat, in their order. Returns for each one the latest writes to its
/// sectors among the later ones that may have started. With `includes_passed_reads`, the order does
/// not show which reads had their data, and such a read must follow its later writes. Otherwise
/// only writes have any.
std::vector<std::vector<LaterWrite>> find_later_writes(std::span<const Access> accesses,
                                                       bool includes_passed_reads = false);

/// The data of a range of at most `kMaxFragmentBytes`, combined from several buffers. The first
/// source of each sector counts.
class SectorOverlay {
 public:
  explicit SectorOverlay(ByteRange range) : range_(range) {}

  /// `data` has the bytes of `source_range`. Takes none of the sectors in `excluded`.
  void add_source(ByteRange source_range, ByteSpan data, const SectorMask& excluded = {});
  const SectorMask& get_sectors() const { return sectors_; }
  /// Takes the remaining sectors from `pieces`, which are consecutive and cover the range. Returns
  /// the result, after which the overlay is unusable.
  Buffer fill_remaining_sectors(std::span<const Buffer> pieces);

 private:
  ByteRange range_;
  SectorMask sectors_;
  Buffer data_;
};

/// The writes of runs that have started and have not finished, and the reads that have their data
/// and wait for those writes.
class WriteRunTable {
 public:
  /// `id` is unique among the unfinished requests of `owner`.
  struct Request {
    uint64_t owner = 0;
    Access access;
    uint64_t id = 0;
  };
  using IdList = absl::InlinedVector<uint64_t, 2>;

  /// Appends `write` to its run. Only `forward_writes` needs `data`.
  void add_write(const Request& write, Buffer data = {});
  /// Precedes each execution of `write`, whose own data is `data`. Returns the data to write.
  Buffer select_data(const Request& write, const Buffer& data);
  /// Precedes each execution of `read`. Returns its sectors whose latest write has no result yet.
  SectorOverlay forward_writes(const Request& read);
  bool has_predecessor(const Request& write) const {
    return members_.at(get_key(write)).predecessor_count > 0;
  }
  /// `request` has its result. Returns true if its reply must wait for an earlier request. Only
  /// then does a read become a member.
  bool hold_reply(const Request& request);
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
    bool has_executed = false;
    bool is_held = false;
    /// From `add_write`, or from its first execution if that found a predecessor.
    Buffer data;
  };
  using MemberList = absl::InlinedVector<const Member*, 4>;

  static Key get_key(const Request& request) {
    return {request.owner, request.access.range.offset, request.id};
  }
  /// Calls `visitor` with the id of each other member that conflicts with `request`.
  void visit_conflicts(const Request& request, absl::FunctionRef<void(uint64_t, Member&)> visitor);
  /// Returns the writes that conflict with `request`, the latest first.
  MemberList list_overlapping_writes(const Request& request);
  /// Returns `request` as the successor of all members that conflict with it.
  Member create_member(const Request& request);

  absl::btree_map<Key, Member> members_;
  uint64_t last_position_ = 0;
};

}  // namespace flowdisk::frontend
