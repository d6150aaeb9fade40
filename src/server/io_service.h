// Executes the hosts' reads, writes, zeroes and block status requests.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "protocol/client.pb.h"
#include "server/inbound_connection.h"
#include "server/peer_monitor.h"
#include "server/repair_queue.h"
#include "server/sync_planner.h"

namespace flowdisk {

class IoService {
 public:
  IoService(const ServerContext& context, PeerMonitor& monitor, const SyncPlanner& planner,
            RepairQueue& repairs);
  ~IoService();

  /// Fails if the request is malformed.
  Result<> handle_request(const std::shared_ptr<InboundConnection>& connection, Frame& frame);
  /// Ignores the report unless the sender owns the disk.
  void handle_overdue_report(const InboundConnection& connection,
                             const pb::OverdueReport& report) const;
  /// Checks the reads that wait for a lease again.
  void resume_reads();

 private:
  class Job;

  void admit_job(std::unique_ptr<Job> job);
  IoStatus check_request(const IoRequest& request, const std::string& host_name) const;

  const ServerContext context_;
  PeerMonitor& monitor_;
  const SyncPlanner& planner_;
  RepairQueue& repairs_;
  std::vector<std::unique_ptr<Job>> reads_without_lease_;
  std::list<std::unique_ptr<Job>> merged_reads_;
};

inline bool is_full(const BlockStore& store) {
  const SpaceUsage usage = store.get_space_usage();
  return usage.used_bytes >= usage.capacity_bytes;
}

}  // namespace flowdisk
