// Tells each server's `PolicyMemberCache` of which aggregated policies a host has disks.
#pragma once

#include "manager/peers/host_process_table.h"

namespace flowdisk {

class PolicyMemberFeed {
 public:
  PolicyMemberFeed(EventLoop& loop, Catalog& catalog, PeerTable& peers,
                   const HostProcessTable& processes, std::string secret);

  void handle_host_connected(const std::string& host);
  void handle_server_connected(const std::string& server);
  void handle_request(const std::string& server, const pb::PolicyMemberRequest& request);

 private:
  void handle_disk_changed(const pb::DiskRecord* before, const pb::DiskRecord* after);
  void start_grace_period(const std::string& host, const std::string& policy);
  /// Ends the grace periods that are over, and tells all servers.
  void broadcast_update();
  void add_host(const std::string& host, pb::PolicyMemberUpdate& update) const;

  EventLoop& loop_;
  const Catalog& catalog_;
  PeerTable& peers_;
  const HostProcessTable& processes_;
  const std::string secret_;
  /// The grace periods of the previous leader are unknown, and end by this time.
  const Time first_update_time_;
  bool has_broadcast_ = false;
  /// By host and policy: until when a host that has lost a disk counts as a member. An empty name
  /// stands for every policy.
  NameMap<NameMap<Time>> grace_end_times_;
  Timer broadcast_timer_{loop_, [this] { broadcast_update(); }};
};

}  // namespace flowdisk
