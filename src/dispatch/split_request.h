// One disk request as a sequence of fragments, and the assembly of its reply.
#pragma once

#include <boost/intrusive/list_hook.hpp>

#include "dispatch/dispatcher.h"
#include "placement/striping.h"

namespace flowdisk {

/// Zeroes and block statuses count as large, so that small reads and writes do not wait for them.
inline bool is_large_request(const DiskRequest& request) {
  return request.range.length > kMaxFragmentBytes || !has_data(request.operation);
}

/// Read and write fragments are produced on demand, so a queued request has constant size.
class SplitRequest : public boost::intrusive::list_base_hook<> {
 public:
  SplitRequest(DiskRequest request, Time arrival_time)
      : request_(std::move(request)), arrival_time_(arrival_time) {}

  Operation get_operation() const { return request_.operation; }
  bool is_mutation() const {
    return request_.operation == Operation::kWrite || request_.operation == Operation::kZero;
  }
  uint64_t get_client_id() const { return request_.client_id; }
  /// Overlapping writes must reach the session in the order of their submission.
  bool must_precede(const DiskRequest& later) const {
    return request_.range.overlaps(later.range) && request_.operation == Operation::kWrite &&
           later.operation == Operation::kWrite;
  }
  bool must_precede(const SplitRequest& later) const { return must_precede(later.request_); }
  bool is_large() const { return is_large_request(request_); }
  /// A zero or block status counts as one unit of bytes, here and in `get_sent_bytes`.
  uint64_t get_length() const { return has_data() ? request_.range.length : kUnitBytes; }
  Time get_arrival_time() const { return arrival_time_; }
  Time get_wait_start_time() const { return arrival_time_ - request_.earlier_wait; }
  Time get_overdue_start_time() const {
    return request_.is_queue_shallow ? get_wait_start_time() : arrival_time_;
  }
  uint64_t get_sent_bytes() const { return sent_bytes_; }
  uint32_t get_outstanding_count() const { return outstanding_count_; }
  bool has_unsent_fragments() const { return sent_bytes_ < get_length(); }
  bool is_complete() const { return !has_unsent_fragments() && outstanding_count_ == 0; }

  /// Requires `has_unsent_fragments()`.
  Striping::Location locate_next_fragment(const Striping& striping) const;
  /// Returns the part of the request's policy units that the fragment at `location` stands for.
  double get_policy_cost(const Striping::Location& location) const;
  /// Marks the next fragment as sent and sets its data. Returns its index.
  uint32_t take_fragment(Fragment& fragment);
  void complete_fragment(uint32_t index, IoResult result, Buffer data, const ReplyTiming& timing);
  /// Drops the unsent fragments. The reply has no result.
  void discard_fragments();

  /// Requires `is_complete()`.
  void deliver_reply();

  /// The fragments that start within this many bytes are overdue. `OverdueDetector` sets it.
  uint64_t overdue_bytes = 0;

 private:
  bool has_data() const {
    return request_.operation == Operation::kRead || request_.operation == Operation::kWrite;
  }

  DiskRequest request_;
  Time arrival_time_;
  DiskReply reply_{.result = IoResult::kOk};
  uint64_t sent_bytes_ = 0;
  uint32_t sent_count_ = 0;
  uint32_t outstanding_count_ = 0;
};

/// Returns the position in `requests`, which are in this order, of one that has waited since
/// `time`.
template <typename List>
auto find_wait_position(List& requests, Time time) {
  auto position = requests.end();
  while (position != requests.begin() && std::prev(position)->get_wait_start_time() > time) {
    --position;
  }
  return position;
}

}  // namespace flowdisk
