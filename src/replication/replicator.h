// Executes the fragments of one session on groups that it has fenced: a write on every member of
// one group epoch, a read on one complete member. It retries until the fragment succeeds.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <list>
#include <vector>

#include "replication/allocation_map.h"
#include "replication/pool_view.h"
#include "replication/write_replayer.h"

namespace flowdisk {

class Replicator {
 public:
  /// Neither may destroy the replicator.
  struct Callbacks {
    Task on_fenced;
    Callback<void(ServerId)> on_not_open;
  };

  /// The replicator keeps `allocation_map` up to date.
  Replicator(PoolView& pool, DiskId disk, Session session, AllocationMap& allocation_map,
             Callbacks callbacks);
  ~Replicator();

  /// With `is_repair`, a zero leaves a tombstone over its whole range on every member, and a read
  /// of a disputed sector, or of one that no member can read now, fails with `IoResult::kDataLost`
  /// instead of waiting.
  void submit(Fragment fragment, bool is_repair = false);
  /// Stops and returns the incomplete fragments. The replicator is unusable afterwards.
  std::vector<Fragment> abandon_fragments();
  bool is_idle() const { return writes_.empty() && reads_.empty() && held_reads_.empty(); }
  bool has_pending_write(const Striping::Location& location) const {
    return has_overlapping_write(location, next_sequence_);
  }
  uint32_t get_outstanding_units(ServerId server) const {
    return servers_[server].outstanding_units;
  }
  /// See `DiskSession` for these two.
  bool is_blocked() const;
  bool has_blocked_write(GroupId group) const;

  void handle_map();
  /// Sends the replays that are new, or that a server has refused before it opened the session.
  void start_replays() { replayer_.handle_map(); }
  /// Moves reads away from the servers that no route reaches.
  void reroute_reads();
  /// Records that `server` may hold in-doubt extents of this session.
  void owe_watermark(ServerId server);
  /// Adds the watermark to `ping` if `server` is owed one.
  void collect_watermark(ServerId server, pb::Ping& ping);

 private:
  struct Attempt {
    ServerId server = 0;
    /// 0 unless a reply is awaited.
    ServerLink::CallId call = 0;
    bool has_succeeded = false;
    /// From the successful reply to a write with `kIoFlagReportPosition`.
    std::optional<WritePosition> position;
  };
  struct Transfer {
    Fragment fragment;
    Payload payload;
    /// Of a write. For a held read: the highest sequence that it waits for.
    uint64_t sequence = 0;
    uint8_t flags = 0;
    /// For a query or zero: the group's generation in the allocation map at the start.
    uint64_t generation = 0;
    Epoch group_epoch = 0;
    /// Empty while the group is unavailable.
    absl::InlinedVector<Attempt, 3> attempts;
    std::optional<Time> retry_time;
    /// Of a read with priority: its first attempt, and whether it may still be repeated.
    std::optional<Time> start_time;
    bool may_hedge = false;
    /// The server of the latest refusal.
    std::optional<ServerId> refusing_server;
    /// That refusal was `kRetryLater` or `kCorrupt`, which no new map or session ends.
    bool is_deferred = false;
    int failure_count = 0;
    int corruption_count = 0;
  };
  using TransferList = std::list<Transfer>;
  using TransferHandle = TransferList::iterator;
  struct ServerUsage {
    uint32_t outstanding_units = 0;
    bool is_owed_watermark = false;
    /// The writes that were acknowledged while the watermark stayed at `stalled_watermark`, and
    /// that the server still holds in doubt.
    uint64_t unconfirmed_units = 0;
    uint64_t stalled_watermark = 0;
  };

  bool is_transfer_blocked(const Transfer& transfer) const;
  /// Chooses the servers anew and sends.
  void start_transfer(TransferHandle transfer);
  void send_attempts(TransferHandle transfer);
  uint8_t get_request_flags(const Transfer& transfer, ServerId server) const;
  void start_waiting_reads();
  void cancel_attempts(Transfer& transfer);
  std::optional<ServerId> choose_read_server(const Transfer& transfer, std::optional<ServerId> excluded_server = {}) const;
  void handle_reply(TransferHandle transfer, ServerId server, IoStatus status, Buffer data);
  void handle_refusal(TransferHandle transfer, ServerId server, IoStatus status);
  void retry_transfers();
  /// Adds an attempt at another member to each late read.
  void hedge_late_reads();
  void complete_read(TransferHandle transfer, Buffer data);
  void complete_write(TransferHandle transfer);
  void log_write(const Transfer& write);
  /// Keeps a write that waits from leaving the later, acknowledged ones in doubt.
  void confirm_overtaking_write(const Transfer& write);
  /// Returns the generation for which the answer to a query in `group` is valid.
  uint64_t start_query(GroupId group);
  void complete_query(TransferHandle transfer, bool is_partial, const Buffer& data);
  void record_completed_zero(const Transfer& zero);
  /// Ignores zeroes if `needs_data`.
  bool has_overlapping_write(const Striping::Location& location, uint64_t max_sequence,
                             bool needs_data = false) const;
  uint64_t get_watermark() const;
  const pb::Group& get_group(const Transfer& transfer) const;

  PoolView& pool_;
  const DiskId disk_;
  const Session session_;
  AllocationMap& allocation_map_;
  Callbacks callbacks_;
  /// In sequence order.
  TransferList writes_;
  TransferList reads_;
  /// Answered reads that may have seen an unacknowledged write.
  TransferList held_reads_;
  uint64_t next_sequence_ = 1;
  /// Of the map that `allocation_map_` is valid for.
  Epoch map_epoch_ = pool_.map->epoch();
  std::vector<uint32_t> group_write_counts_;
  std::vector<ServerUsage> servers_;
  WriteReplayer replayer_{pool_, disk_, session_, [this] { start_waiting_reads(); },
                          [this](ServerId server) { callbacks_.on_not_open(server); }};
  Timer expiry_timer_{pool_.loop, [this] { allocation_map_.clear(); }};
  Timer hedge_timer_{pool_.loop, [this] { hedge_late_reads(); }};
  Timer retry_timer_{pool_.loop, [this] { retry_transfers(); }};
};

}  // namespace flowdisk
