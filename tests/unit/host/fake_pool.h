// A pool of two servers that completes every fragment after 200 us and stores nothing.
#pragma once

#include <vector>

#include "replication/pool_client.h"

namespace flowdisk::host {

/// Outlives the pool. Most tests attach one disk, and so have at most one session.
struct FakePoolState {
  /// While set, fragments stay incomplete.
  bool is_stalled = false;
  /// While set, the session loses the disk.
  bool is_fencing = false;
  /// While set, the session does not become exclusive.
  bool is_opening = false;
  bool has_session = false;
  int session_count = 0;
  /// Of the latest session.
  Session session;
  bool is_predecessor_released = false;
  uint64_t submitted_fragment_count = 0;
};

class FakeSession final : public DiskSession {
 public:
  FakeSession(EventLoop& loop, FakePoolState& state, SessionOptions options, Task& on_progress)
      : state_(state),
        options_(std::move(options)),
        on_progress_(on_progress),
        timer_(loop, [this] { handle_timer(); }) {
    state.has_session = true;
    ++state.session_count;
    state.session = {options_.attach_epoch, options_.counter};
    state.is_predecessor_released = options_.is_predecessor_released;
    timer_.start_soon();
  }
  ~FakeSession() override {
    state_.has_session = false;
    --state_.session_count;
  }

  void submit(Fragment fragment) override {
    ++state_.submitted_fragment_count;
    fragments_.push_back(std::move(fragment));
  }
  void report_overdue(GroupId /*group*/) override {}
  void raise_counter(Task on_raised) override {
    ++state_.session.counter;
    options_.on_exclusive = std::move(on_raised);
  }
  bool is_group_ready(GroupId /*group*/) const override { return true; }
  bool is_fenced() const override { return is_fenced_; }
  bool is_idle() const override { return fragments_.empty(); }
  Session get_session() const override { return state_.session; }
  const AllocationMap& get_allocation_map() const override { return allocation_map_; }
  const AllocationMap& get_change_map() const override { return allocation_map_; }
  DiskId get_placement_seed() const override { return options_.disk; }
  Result<> check_can_freeze() const override {
    return make_error(ErrorCode::kUnavailable, "has no layers");
  }
  void freeze_layer(uint64_t /*size_bytes*/,
                    Callback<void(std::optional<LayerId>)> /*on_sealed*/) override {}
  uint32_t get_outstanding_units(ServerId /*server*/) const override { return 0; }

 private:
  void handle_timer() {
    timer_.start_after(200us);
    if (options_.on_exclusive && !state_.is_opening) {
      std::exchange(options_.on_exclusive, {})();
    }
    is_fenced_ |= state_.is_fencing;
    if (is_fenced_ || !state_.is_stalled) {
      for (Fragment& fragment : std::exchange(fragments_, {})) {
        fragment.on_done(is_fenced_ ? IoResult::kFenced : IoResult::kOk, {});
      }
      on_progress_();
    }
    if (is_fenced_ && options_.on_fenced) {
      std::exchange(options_.on_fenced, {})();
    }
  }

  FakePoolState& state_;
  SessionOptions options_;
  Task& on_progress_;
  std::vector<Fragment> fragments_;
  AllocationMap allocation_map_;
  bool is_fenced_ = false;
  Timer timer_;
};

class FakePool final : public PoolClient {
 public:
  FakePool(EventLoop& loop, FakePoolState& state) : loop_(loop), state_(state) {
    map_.set_epoch(1);
    map_.set_stripe_bytes(256 * kKiB);
    pb::Group& group = *map_.add_groups();
    for (const ServerId server : {0, 1}) {
      map_.add_servers()->set_is_up(true);
      group.add_members()->set_server(server);
    }
  }

  void set_pool_id(uint64_t) override {}
  const pb::ClusterMap* get_map() const override { return &map_; }
  const ServerState& get_server_state(ServerId /*server*/) const override { return server_; }
  std::optional<Time> get_last_failover_time() const override { return std::nullopt; }
  void set_progress_callback(Task on_progress) override { on_progress_ = std::move(on_progress); }
  void send_policy_demands(ServerId /*server*/, pb::PolicyDemands /*demands*/) override {}
  void set_demands_callback(Callback<void(const pb::PolicyDemands&)> /*on_demands*/) override {}
  std::unique_ptr<DiskSession> open_session(SessionOptions options) override {
    return std::make_unique<FakeSession>(loop_, state_, std::move(options), on_progress_);
  }

 private:
  EventLoop& loop_;
  FakePoolState& state_;
  pb::ClusterMap map_;
  ServerState server_{.route = RouteKind::kDirect};
  Task on_progress_;
};

}  // namespace flowdisk::host
