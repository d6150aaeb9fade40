// Decides which earlier requests to the same sectors a request waits for.
//
// After a restart of the agent a client repeats every write without a reply, which may have taken
// effect already. It must not replace a later write, so the overlapping writes of one connection
// run one at a time. A read waits for the earlier writes of other connections, because their client
// may have crashed (P2).
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <deque>

#include "base/types.h"

namespace flowdisk::frontend {

class Client;

class RequestOrder {
 public:
  struct Entry {
    /// Unique among the entries.
    uint64_t key = 0;
    Client* client = nullptr;
    ByteRange range;
    Operation operation = Operation::kRead;
    uint32_t predecessor_count = 0;
    bool is_applied = false;
  };

  /// Returns true if the request may start now.
  bool add_request(Entry entry) {
    if (write_count_ > 0) {
      entry.predecessor_count = std::ranges::count_if(
          entries_, [&entry](const Entry& earlier) { return must_wait(entry, earlier); });
    }
    write_count_ += changes_data(entry.operation) ? 1 : 0;
    entries_.push_back(entry);
    return entry.predecessor_count == 0;
  }

  /// Calls `on_ready`, which must not use this object, for each request that may start now.
  void remove_request(uint64_t key, absl::FunctionRef<void(const Entry&)> on_ready) {
    const auto position = std::ranges::find(entries_, key, &Entry::key);
    const Entry removed = *position;
    for (auto entry = entries_.erase(position); write_count_ > 0 && entry != entries_.end();
         ++entry) {
      if (entry->predecessor_count > 0 && must_wait(*entry, removed)) {
        if (--entry->predecessor_count == 0) {
          on_ready(*entry);
        }
      }
    }
    write_count_ -= changes_data(removed.operation) ? 1 : 0;
  }

  /// The request has taken effect and has no reply yet, so only the writes of its own connection
  /// still wait for it. `on_ready` is as in `remove_request`.
  void mark_applied(uint64_t key, absl::FunctionRef<void(const Entry&)> on_ready) {
    const auto position = std::ranges::find(entries_, key, &Entry::key);
    for (auto entry = std::next(position); entry != entries_.end(); ++entry) {
      if (entry->client != position->client && must_wait(*entry, *position) &&
          --entry->predecessor_count == 0) {
        on_ready(*entry);
      }
    }
    position->is_applied = true;
  }

  /// Returns true if the requests add up to at most 1 MiB, so that each is owed a reply in 10 s.
  bool is_shallow() const {
    uint64_t units = 0;
    return std::ranges::all_of(entries_, [&units](const Entry& entry) {
      units += count_device_units(entry.operation, entry.range.length);
      return units <= count_units(kMiB);
    });
  }

 private:
  static bool must_wait(const Entry& later, const Entry& earlier) {
    // The backend orders the writes of different connections.
    return later.range.overlaps(earlier.range) && changes_data(earlier.operation) &&
           changes_data(later.operation) == (later.client == earlier.client) &&
           (later.client == earlier.client || !earlier.is_applied);
  }

  /// In arrival order. A scan is faster than a tree at usual queue depths.
  std::deque<Entry> entries_;
  size_t write_count_ = 0;
};

}  // namespace flowdisk::frontend
