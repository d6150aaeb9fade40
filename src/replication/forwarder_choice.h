// Orders the forwarders of each server. See journal/slow-coordinators.md.
#pragma once

#include <deque>
#include <optional>

#include "replication/pool_view.h"

namespace flowdisk {

/// Hosts that lose their paths together are often numbered consecutively. Consecutive keys make
/// them start at different coordinators and paths, where independent hashes would collide.
uint64_t compute_host_key(std::string_view name);

/// The first choices of a host's servers are spread evenly over the coordinators, and so are the
/// second choices of all hosts' links that share a first. Every disk therefore depends on every
/// coordinator, and one that is much slower than the median moves to the end of each order.
class ForwarderSelector {
 public:
  /// Both arguments outlive the selector.
  ForwarderSelector(const PoolClientConfig& config, const PoolView& pool);

  /// Returns the forwarder to `server` for the given attempt, counted from 0: each coordinator,
  /// then two other servers, and so on.
  std::optional<RouteTarget> select_forwarder(ServerId server, size_t attempt);
  /// The `ServerState::route` of a link has changed.
  void handle_route_change();

 private:
  struct CoordinatorState {
    /// Of the latest intervals with reserved requests, and the end of the last of them.
    std::deque<Duration> transit_times;
    Time sample_time;
    bool is_slow = false;
  };
  struct LinkSample {
    std::string forwarder_name;
    DueTotals totals;
  };

  /// Returns indexes into `coordinators_`, by rank.
  std::vector<size_t> order_coordinators(ServerId server) const;
  void run_sampling_step();
  void record_transit_times(Time now);
  /// Returns true if any `CoordinatorState::is_slow` has changed.
  bool update_slow_coordinators(Time now);
  void rerank_routes();

  const PoolClientConfig& config_;
  const PoolView& pool_;
  /// In the order of `PoolClientConfig::coordinators`.
  std::vector<CoordinatorState> coordinators_;
  /// The median transit time when no coordinator was last avoided.
  Duration balanced_median_{};
  Time earliest_avoidance_time_;
  /// By server, at the previous step.
  std::vector<LinkSample> link_samples_;
  /// Runs only while a link is redirected or a coordinator is slow.
  Timer sampling_timer_{pool_.loop, [this] { run_sampling_step(); }};
};

}  // namespace flowdisk
