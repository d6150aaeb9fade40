// Collects the latencies of this host's disks and servers for the manager.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "protocol/control.pb.h"
#include "protocol/latency_histograms.h"
#include "replication/pool_client.h"

namespace flowdisk::host {

/// The times of one request that succeeded.
struct RequestTimes {
  Time arrival_time;
  Time reply_time;
  /// For the disk's own limits, before the dispatch and before the reply.
  Duration limit_wait{};
  /// Of the server's reply that completed the request.
  ReplyTiming last_reply;
};

class LatencyRecorder {
 public:
  void record_request(DiskId disk, Operation operation, const RequestTimes& times);
  /// Moves the latencies into `report` once per `kLatencyReportInterval`, or at once if `report`
  /// has no flows and so may be the last for a long time.
  void attach_latencies(const PoolClient& pool, Time now, pb::DemandReport& report);

 private:
  struct DiskLatency {
    LatencyHistograms histograms;
    Duration limit_wait{};
  };

  /// Only the disks that have completed a request since the previous report.
  absl::btree_map<DiskId, std::unique_ptr<DiskLatency>> disks_;
  /// The first reply since the previous report.
  Time start_time_ = Time::max();
  /// By server: `ServerState::latency` at the previous report.
  std::vector<LatencyHistograms> server_baselines_;
};

}  // namespace flowdisk::host
