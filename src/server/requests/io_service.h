// Executes the hosts' reads, writes, zeroes and block status requests.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <vector>

#include "protocol/client.pb.h"
#include "server/health/peer_monitor.h"
#include "server/membership/epoch_activator.h"
#include "server/repair/repair_queue.h"
#include "server/requests/disk_size_cache.h"
#include "server/requests/group_table.h"
#include "server/requests/inbound_connection.h"
#include "server/requests/tombstone_merge.h"
#include "server/space/tombstone_sweeper.h"
#include "server/sync/sync_planner.h"

namespace flowdisk {

class IoService {
 public:
  IoService(const ServerContext& context, PeerMonitor& monitor, const SyncPlanner& planner,
            RepairQueue& repairs, DiskSizeCache::Sender send_to_manager);
  ~IoService();

  /// Fails if the request is malformed.
  Result<> handle_request(const std::shared_ptr<InboundConnection>& connection, Frame& frame);
  /// Ignores the report unless the sender owns the disk.
  void handle_overdue_report(const InboundConnection& connection,
                             const pb::OverdueReport& report) const;
  /// Checks the reads that wait for a lease again.
  void resume_reads();
  EpochActivator& get_activator() { return activator_; }
  TombstoneSweeper& get_sweeper() { return tombstone_sweeper_; }
  DiskSizeCache& get_disk_sizes() { return disk_sizes_; }

 private:
  class Job;

  /// Like `PeerMonitor::check_read_lease`, with etcd as the only other member.
  bool check_etcd_lease(Time time, Time start_time);
  void admit_job(std::unique_ptr<Job> job);
  IoStatus check_request(const IoRequest& request, const std::string& host_name);

  const ServerContext context_;
  PeerMonitor& monitor_;
  const SyncPlanner& planner_;
  RepairQueue& repairs_;
  /// Each disk's newest write in doubt that an earlier process has stored.
  const absl::flat_hash_map<DiskId, Version> recovered_versions_;
  DiskSizeCache disk_sizes_;
  GroupTable groups_{context_.maps};
  EpochActivator activator_{context_};
  TombstoneMerger tombstone_merger_{context_};
  TombstoneSweeper tombstone_sweeper_{context_, monitor_.get_links()};
  bool is_confirming_map_ = false;
  std::vector<std::unique_ptr<Job>> reads_without_lease_;
  std::list<std::unique_ptr<Job>> merged_reads_;
};

}  // namespace flowdisk
