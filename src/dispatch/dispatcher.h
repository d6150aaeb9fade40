// The host's scheduler: splits requests into fragments, assigns reservation deadlines, and releases
// the other fragments within the flow's window and the host's budget. Limits are enforced above.
//
// No callback but `on_stalled` runs inside a call to these interfaces.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>

#include "base/buffer.h"
#include "base/types.h"
#include "replication/pool_client.h"
#include "runtime/event_loop.h"

namespace flowdisk {

struct DiskReply {
  /// No value if the request was discarded by `Flow::discard_requests`.
  std::optional<IoResult> result;
  /// For a read: consecutive pieces that add up to the request's length.
  absl::InlinedVector<Buffer, 1> data;
  /// Of the server's reply that completed the request.
  ReplyTiming timing;
};

struct DiskRequest {
  Operation operation = Operation::kRead;
  /// Sector-aligned and not empty.
  ByteRange range;
  /// A zero or block status is one fragment, and its `range` is within this group.
  GroupId group = 0;
  /// Added to `Fragment::flags`.
  uint8_t flags = 0;
  /// For a write.
  Buffer data;
  /// The request has waited for the disk's limit or bandwidth cap.
  bool was_limited = false;
  /// Its wait for overlapping requests, during which it keeps its turn.
  Duration earlier_wait{};
  /// That wait counts towards its being overdue, because the disk queues at most 1 MiB.
  bool is_queue_shallow = false;
  /// Identifies the client connection.
  uint64_t client_id = 0;
  /// May submit requests, but must not destroy the flow.
  Callback<void(DiskReply)> on_done;
  /// Optional. See `FragmentSchedule::on_stalled`.
  Task on_stalled;
};

struct FlowShare {
  /// Policy units per second.
  double reservation = 0;
  /// At least 1.
  uint16_t weight = 1;
  /// Set if `reservation` would rise with the flow's demand. A fragment that has left keeps its
  /// deadline, so the flow calls this and waits briefly for `set_share`, before it sends one with a
  /// late deadline. It must not use the flow.
  Task* request_increase = nullptr;
};

/// The manager's allocation for one flow.
struct FlowGrant {
  /// Device units per second that are the flow's share above its reservation.
  double surplus_units = 0;
  /// After this time the flow falls back to the servers' fair queues.
  Time expiry;
};

struct FlowStatistics {
  /// Cumulative device units of completed fragments, both copies of a write included.
  uint64_t completed_device_units = 0;
  /// Cumulative time during which surplus was at a congested server, and during which a fragment
  /// waited for the window or the gate.
  Duration grant_wait_time{};
  Duration credit_wait_time{};
};

/// The destructor drops incomplete requests without calling them. Destroy the session with it.
class Flow {
 public:
  virtual ~Flow() = default;

  /// Allowed before the map is known. The caller bounds the request count and bytes.
  virtual void submit(DiskRequest request) = 0;
  /// Drops the fragments of `client_id` that the session has not received yet: those of writes and
  /// zeroes, and all others too unless `only_writes`. Each affected request completes as discarded.
  virtual void discard_requests(uint64_t client_id, bool only_writes) = 0;
  virtual void set_share(FlowShare share) = 0;
  virtual void set_grant(FlowGrant grant) = 0;
  virtual FlowStatistics get_statistics() const = 0;
  /// See `kIoFlagLight`.
  virtual bool is_light() const = 0;
  /// Sets the disk's requests that wait for overlapping ones. They count towards `is_light`.
  virtual void set_blocked_requests(size_t request_count, uint64_t units) = 0;
};

class Dispatcher {
 public:
  virtual ~Dispatcher() = default;

  /// `session` outlives the flow, and the flow is destroyed before the dispatcher.
  virtual std::unique_ptr<Flow> create_flow(DiskId disk, DiskSession& session, FlowShare share) = 0;
  /// Returns the wait for the agent's loop that costs a closed loop at most a quarter of its rate.
  virtual Duration compute_delay_tolerance() const = 0;
};

/// Takes over `pool`'s progress callback.
std::unique_ptr<Dispatcher> create_dispatcher(EventLoop& loop, PoolClient& pool);

}  // namespace flowdisk
