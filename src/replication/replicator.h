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
  /// None may destroy the replicator.
  struct Callbacks {
    Task on_fenced;
    Callback<void(ServerId)> on_not_open;
    /// A write below the top layer, or a replay, may have completed.
    Task on_seal_progress;
  };

  /// The replicator keeps both maps up to date.
  Replicator(PoolView& pool, DiskId disk, Session session, uint32_t renewed_attach_epoch,
             AllocationMap& allocation_map, AllocationMap& change_map, Callbacks callbacks);
  ~Replicator();

  /// With `repair_layer`, the fragment uses that layer instead of the top one, a zero leaves a
  /// tombstone over its whole range on every member, and a read of a disputed sector, or of one
  /// that no member can read now, fails with `IoResult::kDataLost` instead of waiting.
  /// If a server reports that layer as sealed, a read fails with `IoResult::kSealed`, and a write
  /// completes without that server.
  void submit(Fragment fragment, std::optional<LayerId> repair_layer = std::nullopt);
  /// Does nothing unless `layer` is above the top layer.
  void raise_top_layer(LayerId layer);
  LayerId get_top_layer() const { return top_layer_; }
  bool has_lower_layer_write() const { return lower_layer_write_count_ > 0; }
  /// See `WriteReplayer` for these two.
  bool is_replaying() const { return replayer_.is_replaying(); }
  uint64_t get_replay_count() const { return replayer_.get_replay_count(); }
  uint64_t get_watermark() const;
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
    /// Of a write: the watermark at its submission. No attempt carries a lower one.
    uint64_t watermark = 0;
    uint8_t flags = 0;
    bool is_repair = false;
    /// No value for a client's read, which uses the top layer of each attempt.
    std::optional<LayerId> layer;
    /// For a query or zero: the group's generation in the allocation map at the start.
    uint64_t generation = 0;
    Epoch group_epoch = 0;
    /// Empty while the group is unavailable.
    absl::InlinedVector<Attempt, 3> attempts;
    std::optional<Time> retry_time;
    /// The server of the latest refusal.
    std::optional<ServerId> refusing_server;
    /// That refusal was `kRetryLater` or `kCorrupt`, which no new map or session ends.
    bool is_deferred = false;
    /// For a block status: its server may lack a write, so the reply only confirms the ownership.
    bool ignores_result = false;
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
  std::optional<ServerId> choose_read_server(const Transfer& transfer) const;
  void handle_reply(TransferHandle transfer, ServerId server, IoStatus status, Buffer data);
  void handle_refusal(TransferHandle transfer, ServerId server, IoStatus status);
  void fail_read(TransferHandle transfer, IoResult result);
  void retry_transfers();
  void complete_read(TransferHandle transfer, Buffer data);
  void complete_write(TransferHandle transfer);
  void log_write(const Transfer& write);
  /// Keeps a write that waits from leaving the later, acknowledged ones in doubt.
  void confirm_overtaking_write(const Transfer& write);
  /// Returns the generation for which the answer to `query` is valid.
  uint64_t start_query(const Fragment& query);
  void complete_query(TransferHandle transfer, bool is_partial, const Buffer& data);
  void record_completed_zero(const Transfer& zero);
  bool has_overlapping_write(const Striping::Location& location, uint64_t max_sequence) const;
  bool can_omit_tombstone(const Striping::Location& location) const;
  RangeState get_pending_state(const Transfer& write) const;
  AllocationMap& get_queried_map(const Fragment& query) const;
  const pb::Group& get_group(const Transfer& transfer) const;

  PoolView& pool_;
  const DiskId disk_;
  const Session session_;
  const uint32_t renewed_attach_epoch_;
  AllocationMap& allocation_map_;
  AllocationMap& change_map_;
  Callbacks callbacks_;
  /// In sequence order.
  TransferList writes_;
  TransferList reads_;
  /// Answered reads that may have seen an unacknowledged write.
  TransferList held_reads_;
  uint64_t next_sequence_ = 1;
  LayerId top_layer_ = 0;
  size_t lower_layer_write_count_ = 0;
  /// Of the map that `allocation_map_` is valid for.
  Epoch map_epoch_ = pool_.map->epoch();
  std::vector<uint32_t> group_write_counts_;
  std::vector<ServerUsage> servers_;
  WriteReplayer replayer_{pool_,
                          disk_,
                          session_,
                          renewed_attach_epoch_,
                          [this] {
                            start_waiting_reads();
                            callbacks_.on_seal_progress();
                          },
                          [this](ServerId server) { callbacks_.on_not_open(server); }};
  Timer expiry_timer_{pool_.loop, [this] {
                        allocation_map_.clear();
                        change_map_.clear();
                      }};
  Timer retry_timer_{pool_.loop, [this] { retry_transfers(); }};
};

}  // namespace flowdisk
