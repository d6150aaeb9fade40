// Starts a write only after the guest has the completions of all earlier writes that overlap it.
//
// A restarted agent repeats every incomplete write, which may have taken effect already. That is
// invisible only if no other write to those sectors can have taken effect since (P2).
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace flowdisk::vhost {

class WriteOrder {
 public:
  /// Returns true if the write may start now.
  bool add_write(uint64_t tag, ByteRange range) {
    const auto predecessor_count = std::ranges::count_if(
        writes_, [range](const Write& write) { return write.range.overlaps(range); });
    writes_.push_back(
        {range, static_cast<uint32_t>(tag), static_cast<uint32_t>(predecessor_count)});
    return predecessor_count == 0;
  }

  /// Calls `start_write`, which must not use this object, for each write that may start now.
  void remove_write(uint64_t tag, absl::FunctionRef<void(uint64_t tag)> start_write) {
    const auto removed = std::ranges::find(writes_, tag, &Write::tag);
    const ByteRange range = removed->range;
    for (auto write = writes_.erase(removed); write != writes_.end(); ++write) {
      if (write->range.overlaps(range) && --write->predecessor_count == 0) {
        start_write(write->tag);
      }
    }
  }

 private:
  struct Write {
    ByteRange range;
    uint32_t tag = 0;
    uint32_t predecessor_count = 0;
  };

  /// In arrival order. A scan is faster than a tree at usual queue depths.
  std::vector<Write> writes_;
};

}  // namespace flowdisk::vhost
