// The life cycle of a session. Each group is fenced, waits for the earlier owners' read leases, and
// then serves the client's fragments. Those that overlap a range in doubt wait for its repair.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/layer_table.h"
#include "replication/in_doubt_repair.h"
#include "replication/late_write_filter.h"
#include "replication/layer_sealer.h"
#include "replication/session_opener.h"
#include "replication/space_gate.h"

namespace flowdisk {

class ReplicatedSession final : public DiskSession {
 public:
  /// `on_destroy` runs at the start of the destructor.
  ReplicatedSession(PoolView& pool, SessionOptions options,
                    Callback<void(ReplicatedSession*)> on_destroy);
  ~ReplicatedSession() override { on_destroy_(this); }

  void submit(Fragment fragment) override;
  void report_overdue(GroupId group) override;
  void raise_counter(Task on_raised) override;
  void publish_rates(const pb::LimitRecord::Rates& rates) override;
  bool announce_large_requests() override;
  void handle_predecessor_release() override;
  Result<> check_can_freeze() const override;
  void freeze_layer(uint64_t size_bytes, Callback<void(std::optional<LayerId>)> on_sealed) override;
  bool is_group_ready(GroupId group) const override {
    return group < ready_groups_.size() && ready_groups_[group];
  }
  Duration get_fence_delay() const override {
    return opener_ && !is_fenced_ ? opener_->get_fence_delay() : Duration::zero();
  }
  bool is_fenced() const override { return is_fenced_; }
  bool is_idle() const override;
  Session get_session() const override { return session_; }
  DiskId get_placement_seed() const override {
    return flowdisk::get_placement_seed(options_.disk, options_.view);
  }
  const AllocationMap& get_allocation_map() const override { return allocation_map_; }
  const AllocationMap& get_change_map() const override { return change_map_; }
  uint32_t get_outstanding_units(ServerId server) const override {
    return replicator_ ? replicator_->get_outstanding_units(server) : 0;
  }
  bool is_blocked() const override { return replicator_ && replicator_->is_blocked(); }
  bool has_blocked_write(GroupId group) const override {
    return replicator_ && replicator_->has_blocked_write(group);
  }

  void handle_map();
  /// Ignores a write of another disk.
  void handle_late_write(const pb::LateWrite& write);
  /// Returns null before the map is known.
  Replicator* get_replicator() { return replicator_ ? &*replicator_ : nullptr; }

 private:
  struct FencedGroup {
    GroupId group;
    Time lease_expiry;
    std::vector<ByteRange> in_doubt_ranges;
  };

  bool are_all_groups_fenced() const {
    return exclusive_group_count_ + fenced_groups_.size() >= ready_groups_.size();
  }
  void send_fragment(Fragment fragment);
  pb::OpenRequest create_open_request() const;
  void publish_limit_record();
  void open_groups();
  void reopen_when_idle();
  void handle_opened(ServerId server, const pb::OpenReply& reply);
  void handle_refusal(Session fence);
  void handle_group_fenced(GroupId group, const std::vector<ByteRange>& in_doubt_ranges);
  void repair_exclusive_groups();
  void repair_group(const FencedGroup& fenced);
  void handle_group_repaired(GroupId group);
  void handle_sealed(LayerId layer);
  /// Submits the group's waiting fragments again.
  void serve_group(GroupId group);
  bool must_wait_for_repair(const Fragment& fragment) const;
  void fail_fragment(Fragment fragment, IoResult result);
  void lose_disk();
  void deliver_failures();

  PoolView& pool_;
  SessionOptions options_;
  Callback<void(ReplicatedSession*)> on_destroy_;
  Session session_;
  AllocationMap allocation_map_;
  AllocationMap change_map_;
  std::optional<Replicator> replicator_;
  std::optional<SpaceGate> space_gate_;
  /// Empty once the session is fenced.
  std::optional<DeferredRepair> deferred_repair_;
  std::optional<InDoubtRepair> repair_;
  LateWriteFilter late_writes_;
  std::optional<SessionOpener> opener_;
  /// The lower layers need no repair.
  LayerId sealed_layer_ = options_.first_layer;
  /// These two belong to an incomplete `freeze_layer`.
  std::optional<LayerSealer> sealer_;
  Callback<void(std::optional<LayerId>)> on_sealed_;
  /// In order of `lease_expiry`.
  std::deque<FencedGroup> fenced_groups_;
  size_t exclusive_group_count_ = 0;
  std::vector<bool> ready_groups_;
  /// Plain and ascending, for each group whose repair is in progress.
  std::map<GroupId, std::vector<ByteRange>> unrepaired_ranges_;
  std::map<GroupId, std::vector<Fragment>> waiting_fragments_;
  std::vector<std::pair<Fragment, IoResult>> failed_fragments_;
  bool has_sent_fragment_ = false;
  bool is_fenced_ = false;
  Timer open_timer_{pool_.loop, [this] { open_groups(); }};
  /// Pending from `raise_counter` until the fragments that were sent are complete.
  Timer reopen_timer_{pool_.loop, [this] { reopen_when_idle(); }};
  Timer lease_timer_{pool_.loop, [this] { repair_exclusive_groups(); }};
  Timer ready_timer_{pool_.loop, [this] { options_.on_group_ready(); }};
  Timer failure_timer_{pool_.loop, [this] { deliver_failures(); }};
};

}  // namespace flowdisk
