// The leader's view of the cluster map, the servers and the coordinators.
#pragma once

#include <optional>

#include "base/lifetime.h"
#include "manager/catalog/event_log.h"
#include "manager/leadership.h"
#include "manager/rates/rate_meter.h"
#include "placement/cluster_map.h"

namespace flowdisk {

struct ServerActivity {
  /// The latest one.
  std::optional<pb::ServerReport> report;
  Time report_time = Time::min();
  RateMeter client_rate;
  RateMeter background_rate;
  RateMeter backfill_rate{5s};
};

struct CoordinatorActivity {
  pb::CoordinatorReport report;
  RateMeter forwarded_rate;
};

/// The copying that remains until some groups are on their intended servers.
struct RebuildProgress {
  uint32_t remaining_group_count = 0;
  uint64_t remaining_bytes = 0;
  double bytes_per_second = 0;
  /// From 0 to 1, of the work that this leader has seen.
  double fraction = 0;
  /// At the current rate. No value while the work or a rate is unknown, or while some copy
  /// lacks a source, space or progress.
  std::optional<double> seconds_left;
};

/// Returns true if the server has data left to copy, and that will not fit.
inline bool lacks_rebuild_space(const pb::ServerReport& report) {
  return report.backfill_remaining_bytes() > 0 && report.needed_bytes() > report.capacity_bytes();
}

class PoolMonitor {
 public:
  using MapTransition = Callback<Result<pb::ClusterMap>(const pb::ClusterMap&)>;

  PoolMonitor(EventLoop& loop, MetadataStore& metadata, Leadership& leadership, EventLog& events,
              pb::ClusterMap map);

  void handle_report(const std::string& server_name, const pb::ServerReport& report);
  void handle_report(const std::string& coordinator_name, const pb::CoordinatorReport& report);
  /// Applies `transition` to the stored map, again if a server changes the map meanwhile.
  void change_map(MapTransition transition, Callback<void(Result<>)> on_done);

  const pb::ClusterMap& get_map() const { return map_; }
  const ServerActivity& get_server(ServerId server) const { return servers_[server]; }
  const NameMap<CoordinatorActivity>& get_coordinators() const { return coordinators_; }
  /// Returns the latest reported device units per second; 0 for a server that is down or has not
  /// reported.
  double get_capacity(ServerId server) const;
  /// Returns true once every live server has reported its capacity.
  bool is_measured() const;
  /// Returns the progress of the copying to or off `server`, or of all copying.
  std::optional<RebuildProgress> get_rebuild(std::optional<ServerId> server = {}) const;

 private:
  /// Passes the revision of the map, after adopting it.
  void read_map(Callback<void(Result<int64_t>)> on_done);
  void adopt_map(pb::ClusterMap map);
  void poll_map();
  RebuildProgress measure_rebuild(std::optional<ServerId> server) const;

  EventLoop& loop_;
  MetadataStore& metadata_;
  Leadership& leadership_;
  EventLog& events_;
  pb::ClusterMap map_;
  int64_t map_revision_ = 0;
  std::vector<ServerActivity> servers_;
  NameMap<CoordinatorActivity> coordinators_;
  /// The most work that each rebuild in progress has had left, by the argument of `get_rebuild`.
  std::map<std::optional<ServerId>, RebuildProgress> rebuild_peaks_;
  Timer poll_timer_{loop_, [this] { poll_map(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
