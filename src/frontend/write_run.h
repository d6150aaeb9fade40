// A *run* is a series of small writes of one connection to the same range, with no other request to
// that range between them. They execute together and in order, and get their replies in order.
//
// A write of a run may have to execute again after a later one has taken effect: in the next
// session or agent process, or when the pool has space. It then carries the data of the latest
// write of its run, so that no reader sees the range return to an older value
// (journal/ordered-replies.md).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/types.h"

namespace flowdisk::frontend {

struct Access {
  Operation operation = Operation::kRead;
  ByteRange range;

  /// A flow keeps the order of these. It interleaves the fragments of larger ones.
  bool can_join_run() const {
    return operation == Operation::kWrite && range.length <= kMaxFragmentBytes;
  }
  bool is_same_run(const Access& other) const {
    return can_join_run() && other.operation == operation && other.range == range;
  }
  bool conflicts_with(const Access& other) const {
    return range.overlaps(other.range) &&
           (changes_data(operation) || changes_data(other.operation)) &&
           operation != Operation::kBlockStatus && other.operation != Operation::kBlockStatus;
  }
};

/// `accesses` are requests to repeat, in their order. Returns for each the index of the last one of
/// its run, which is its own unless it is a write.
std::vector<size_t> find_run_ends(std::span<const Access> accesses);

/// The writes that have started and have not finished. `RequestOrder` lets two of them overlap only
/// if they belong to one run.
class WriteRunTable {
 public:
  /// `id` is unique among the unfinished writes of `owner`.
  struct Write {
    uint64_t owner = 0;
    uint64_t offset = 0;
    uint64_t id = 0;
  };

  /// Appends `write` to its run.
  void add_write(Write write);
  /// Precedes each execution of `write`, whose own data is `data`. Returns the data to write.
  Buffer select_data(Write write, const Buffer& data);
  bool has_earlier_write(Write write) const {
    return runs_.at({write.owner, write.offset}).front().id != write.id;
  }
  /// `write` has its result. Returns true if its reply must wait for an earlier write.
  bool hold_reply(Write write);
  /// Removes `write`, if it is present. Returns the id of the write whose held reply may follow.
  std::optional<uint64_t> remove_write(Write write);

 private:
  struct Member {
    uint64_t id = 0;
    bool is_held = false;
    /// Set from its first execution, if that found an earlier member.
    Buffer data;
  };
  using Run = absl::InlinedVector<Member, 1>;

  /// By owner and offset.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Run> runs_;
};

}  // namespace flowdisk::frontend
