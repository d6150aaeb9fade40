// Chooses the events that make room for new ones.
#pragma once

#include <deque>
#include <set>
#include <tuple>

#include "manager/catalog/catalog.h"

namespace flowdisk {

/// Displaces the oldest event of the subject that has the most, so that no subject's incident
/// erases the record of another.
class EventRetention {
 public:
  explicit EventRetention(size_t capacity) : capacity_(capacity) {}

  /// `sequence` is above all earlier ones.
  void add_event(const std::string& subject, uint64_t sequence);
  /// Forgets up to `event_count` events until that many fit, and returns their sequence numbers.
  std::vector<uint64_t> make_room(size_t event_count);

 private:
  /// The negated count, the oldest sequence number and the subject.
  using Rank = std::tuple<ptrdiff_t, uint64_t, std::string>;

  static Rank get_rank(const std::string& subject, const std::deque<uint64_t>& sequences) {
    return {-std::ssize(sequences), sequences.front(), subject};
  }

  size_t capacity_;
  size_t size_ = 0;
  NameMap<std::deque<uint64_t>> sequences_;
  std::set<Rank> ranks_;
};

}  // namespace flowdisk
