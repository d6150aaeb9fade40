// The host's side of replication: sessions, two-copy writes, retries and path choice. It applies no
// rate control: a submitted fragment is sent at once, or asks its servers for credit at once.
//
// No callback runs inside a call to these interfaces.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/layers.h"
#include "placement/cluster_map.h"
#include "placement/striping.h"
#include "protocol/client.pb.h"
#include "protocol/frame.h"
#include "protocol/latency_histograms.h"
#include "replication/allocation_map.h"
#include "replication/replay_record.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace flowdisk {

class ReplayLog;

enum class IoResult : uint8_t {
  kOk,
  /// A write to unallocated sectors was refused before it got a sequence, so it changed nothing.
  kNoSpace,
  /// The session lost the disk. A write may or may not have been applied.
  kFenced,
  /// Every copy failed its checksum.
  kDataLost,
  /// Only for a read of an in-doubt repair: its layer is sealed, so it needs no repair.
  kSealed,
};

/// Describes one reply of a server.
struct ReplyTiming {
  /// The round trip is the sum of these two.
  Duration residence{};
  Duration transit_time{};
  /// The queueing delay beyond `IoReply::common_delay`. Negative if the request met less.
  Duration host_delay{};
  bool was_due = false;
  /// Of the write's earlier request for credit, which waits in the server as a read does.
  Duration credit_residence{};
  Duration credit_transit_time{};
};

/// What rate control adds to a fragment.
struct FragmentSchedule {
  std::optional<Time> deadline;
  Headroom headroom;
  RequestHints hints;
  /// Uses a priority connection even before `deadline`.
  bool has_priority = false;
  /// Optional, and valid until the fragment is done. Each reply to the fragment overwrites it.
  ReplyTiming* timing = nullptr;
  /// Optional for a read, and valid like `timing`. Runs, perhaps repeatedly or inside `submit`,
  /// if the servers keep refusing the read or none can serve it. It must not use the session.
  Task* on_stalled = nullptr;
  /// Optional, and valid like `timing`. Runs after each refusal that leaves the fragment blocked
  /// (see `DiskSession::is_blocked`). It must not use the session.
  Task* on_blocked = nullptr;
};

struct Fragment {
  Operation operation = Operation::kRead;
  /// At most `kMaxFragmentBytes` for a read or write.
  Striping::Location location;
  /// For a write.
  Buffer data;
  FragmentSchedule schedule;
  uint16_t weight = 1;
  /// The `IoRequest::flags` that concern scheduling.
  uint8_t flags = 0;
  /// For a block status whose result is unused: it does not wait for overlapping writes.
  bool is_probe = false;
  /// For a block status with `kIoFlagPartialStatus`: it waits for a server whose answer is valid.
  /// Otherwise it may complete and leave the allocation unknown.
  bool needs_allocation = false;
  /// For a zero: it leaves a tombstone over holes too.
  bool needs_tombstone = false;
  /// For a read or block status: the complete member to try first.
  std::optional<ServerId> preferred_server;
  /// A read returns its data, or an empty buffer if all of it is zeros. A block status returns an
  /// ascending array of the `ByteRange` values, within the group, that may hold data. With
  /// `kIoFlagPartialStatus` it is a *query*, which only updates the session's `AllocationMap`.
  /// May submit fragments, but must not destroy the session.
  Callback<void(IoResult, Buffer)> on_done;
};

/// Returns the ranges in the result of a block status.
std::vector<ByteRange> decode_block_status(const Buffer& data);

/// Exceeds the counters that a host may have used before it lost its state, even those that only
/// unreachable servers know. A wrong clock can cost a fenced session, never a promise.
inline uint32_t choose_first_counter(const EventLoop& loop) {
  return static_cast<uint32_t>(loop.get_wall_time().time_since_epoch() / 1s) + 1;
}

struct SessionOptions {
  DiskId disk = 0;
  uint32_t attach_epoch = 0;
  /// See `pb::Attachment::renewed_attach_epoch`.
  uint32_t renewed_attach_epoch = 0;
  /// Higher than that of every earlier session of this host under `attach_epoch`. If a server
  /// knows a higher one before any fragment was sent, the session moves above it by itself.
  uint32_t counter = 1;
  /// The host has no record of an earlier session under `attach_epoch` with a higher counter.
  uint32_t recorded_counter = 0;
  std::string token;
  /// As the token covers it.
  pb::DiskView view;
  /// `pb::LayerTable::sealed_layer`. The session also learns of higher layers from the servers.
  LayerId first_layer = 0;
  /// True if no owner under a lower attach epoch can still read: it released the disk after its
  /// own `on_exclusive`, or an earlier session under this attach epoch reached `on_exclusive`.
  /// Otherwise I/O starts `kReadLeaseWait` after the fence.
  bool is_predecessor_released = false;
  /// Optional: returns `pb::Attachment::has_reserved_space`, which may change during the session.
  Callback<bool()> has_reserved_space;
  /// For the servers to keep.
  pb::LimitRecord limit_record;
  /// Optional: gets each `pb::OpenReply::limit_record`, before the other callbacks of that reply.
  Callback<void(const pb::LimitRecord&)> on_limit_record;
  /// Optional: a server knows an earlier session that the host has forgotten. This session
  /// may have moved above `counter`.
  Task on_unknown_predecessor;
  /// Optional: every group is fenced and every earlier owner's lease has expired.
  Task on_exclusive;
  /// Optional: `is_group_ready` has become true for some group.
  Task on_group_ready;
  /// Optional: the session lost the disk and has failed its fragments. May destroy the session.
  Task on_fenced;
};

/// The destructor drops incomplete fragments without calling them; their writes are in doubt.
class DiskSession {
 public:
  virtual ~DiskSession() = default;

  /// Gives a write its sequence: from here on it is retried until it succeeds or the session is
  /// fenced, and it is ordered before every later write. A fragment whose group is not ready waits
  /// here, in order. Requires `PoolClient::get_map()`. The caller bounds the fragment count.
  virtual void submit(Fragment fragment) = 0;
  /// Tells the servers, without a retry, that this disk's fragments in `group` have become
  /// overdue. That includes the writes for which an answered read is held.
  virtual void report_overdue(GroupId group) = 0;
  /// Completes the fragments that were sent, and continues as a session with the next counter.
  /// Other fragments wait meanwhile. Runs `on_raised` once every group is fenced. Requires that
  /// `on_exclusive` and any earlier `on_raised` have run.
  virtual void raise_counter(Task on_raised) = 0;
  /// Replaces the rates of `SessionOptions::limit_record`, and sends it to the servers again.
  virtual void publish_rates(const pb::LimitRecord::Rates& /*rates*/) {}
  /// The same for `has_large_requests`. Returns true once every server that is up has it.
  virtual bool announce_large_requests() { return true; }
  /// Sets `SessionOptions::is_predecessor_released`, and ends the wait for that owner's leases.
  virtual void handle_predecessor_release() {}
  /// Fails with the cause, as a predicate of the disk, unless `freeze_layer` may be called now.
  virtual Result<> check_can_freeze() const = 0;
  /// Sends every write that has no sequence yet to a new layer. `on_sealed` gets the previous layer
  /// once it is final in all groups, or nothing if the session is fenced or raises its counter
  /// first. It may destroy the session. The servers store `size_bytes` as the size of that layer.
  virtual void freeze_layer(uint64_t size_bytes,
                            Callback<void(std::optional<LayerId>)> on_sealed) = 0;
  /// Returns true once the group is fenced and serves the sectors that are not in doubt.
  virtual bool is_group_ready(GroupId group) const = 0;
  /// Returns for how long before the fence of the last group no earlier session could write or get
  /// a read lease confirmed. Returns 0 until every group is fenced.
  virtual Duration get_fence_delay() const { return {}; }
  virtual bool is_fenced() const = 0;
  /// Returns true if no submitted fragment is incomplete.
  virtual bool is_idle() const = 0;
  virtual Session get_session() const = 0;
  /// Returns the argument of `Striping` for this disk.
  virtual DiskId get_placement_seed() const = 0;
  /// Valid for the life of the session.
  virtual const AllocationMap& get_allocation_map() const = 0;
  /// The same for the queries with `kIoFlagListChanges`. A hole is unchanged.
  virtual const AllocationMap& get_change_map() const = 0;
  /// Returns the device units of this disk's requests that `server` has not answered.
  virtual uint32_t get_outstanding_units(ServerId server) const = 0;
  /// Returns true if fragments are in flight, and each is *blocked*: a server refuses it until
  /// later, or its group lacks the servers for it.
  virtual bool is_blocked() const { return false; }
  /// Returns true if a blocked write is in `group`, or was refused by one of its members.
  virtual bool has_blocked_write(GroupId /*group*/) const { return false; }
};

enum class RouteKind : uint8_t { kNone, kDirect, kRedirected };

/// Sums over the replies to requests that a server served by their deadlines.
struct DueTotals {
  int64_t count = 0;
  /// From the deadline, or the arrival if that was later.
  Duration residence{};
  /// See `ServerState`.
  Duration transit_time{};
  Duration transit_delay{};
  Duration common_delay{};
  /// Of `transit_delay`, in seconds.
  double squared_delay = 0;

  DueTotals operator+(const DueTotals& other) const {
    return {count + other.count,
            residence + other.residence,
            transit_time + other.transit_time,
            transit_delay + other.transit_delay,
            common_delay + other.common_delay,
            squared_delay + other.squared_delay};
  }
  DueTotals operator-(const DueTotals& other) const {
    return *this + DueTotals{-other.count,         -other.residence,    -other.transit_time,
                             -other.transit_delay, -other.common_delay, -other.squared_delay};
  }
};

struct ServerState {
  RouteKind route = RouteKind::kNone;
  /// The forwarding node, if `route` is `kRedirected`.
  std::string forwarder_name;
  /// Requests are outstanding and no route has answered within the path timeout.
  bool is_unresponsive = false;
  bool is_full = false;
  /// These five describe the latest reply.
  ServerLoad load{};
  Time reply_time;
  /// The round trip less the time in the server, and the part of that which was spent in queues.
  Duration transit_time{};
  Duration transit_delay{};
  Duration common_delay{};
  DueTotals due_totals;
  /// From `pb::ServerNotice`. A server of version 0.1.0 sends no delay.
  std::optional<Duration> queue_delay;
  bool is_cpu_bound = false;
  bool is_saturated = true;
  /// Device units of this host's requests that the server has not answered.
  uint32_t outstanding_units = 0;
  /// Cumulative device units that the server has completed for this host.
  uint64_t completed_units = 0;
  /// Cumulative, of the successful replies.
  LatencyHistograms latency;
};

struct PoolClientConfig {
  std::string host_name;
  /// Asked for the first cluster map, which then supplies all servers.
  std::vector<ServerDescription> servers;
  std::vector<NodeAddress> coordinators;
  ReplayLogConfig replay_log;
  /// Servers forward only for hosts.
  bool forwards_through_servers = true;
};

class PoolClient {
 public:
  virtual ~PoolClient() = default;

  /// Makes the client ignore the maps of every other pool. 0 selects the pool of the first map.
  virtual void set_pool_id(uint64_t pool_id) = 0;
  /// Returns null until a server has sent the map. Valid until control returns to the event loop.
  virtual const pb::ClusterMap* get_map() const = 0;
  /// `server` is an index into the map.
  virtual const ServerState& get_server_state(ServerId server) const = 0;
  /// Returns the time of the latest map change that altered a group's members, or route failure.
  virtual std::optional<Time> get_last_failover_time() const = 0;
  /// Sets the task that runs after the map has changed or a server has answered.
  virtual void set_progress_callback(Task on_progress) = 0;
  /// The message or its answer may be lost.
  virtual void send_policy_demands(ServerId server, pb::PolicyDemands demands) = 0;
  /// Sets the receiver of the answers.
  virtual void set_demands_callback(Callback<void(const pb::PolicyDemands&)> on_demands) = 0;
  /// The same two for the limit ledger. The receiver also gets the answering server.
  virtual void send_ledger_message(ServerId /*server*/, const pb::LedgerMessage& /*draws*/) {}
  virtual void set_ledger_callback(
      Callback<void(ServerId, const pb::LedgerMessage&)> /*on_receipts*/) {}
  /// Returns null if this client logs no writes.
  virtual ReplayLog* get_replay_log() { return nullptr; }
  /// Makes the open sessions replay the writes that were imported into that log.
  virtual void start_replays() {}
  /// The message may be lost.
  virtual void send_unsaved_writes(ServerId /*server*/, const pb::UnsavedWrites& /*writes*/) {}
  /// Pings `server` unless it has sent a frame within `min_silence`. Returns false if it has sent
  /// none since an earlier such ping.
  virtual bool probe_server(ServerId /*server*/, Duration /*min_silence*/) { return true; }
  /// Allowed before the map is known. At most one session per disk; each is destroyed before the
  /// client.
  virtual std::unique_ptr<DiskSession> open_session(SessionOptions options) = 0;
};

std::unique_ptr<PoolClient> create_pool_client(EventLoop& loop, Network& network,
                                               PoolClientConfig config);

}  // namespace flowdisk
