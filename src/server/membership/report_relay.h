// Passes the servers' reports up the tree, and keeps the latest ones in case this server is or
// becomes the root.
#pragma once

#include <map>
#include <vector>

#include "protocol/membership.pb.h"
#include "server/membership/server_tree.h"

namespace flowdisk {

class ReportRelay {
 public:
  /// `on_change` runs when a report differs from that server's previous one.
  ReportRelay(const ServerContext& context, ServerTree& tree, Task on_change)
      : context_(context), tree_(tree), on_change_(std::move(on_change)) {}

  /// Sends `report` if it has changed, and once per round of heartbeats while it is not empty.
  void submit_own_report(pb::MembershipReport report);
  void relay_report(const pb::MembershipReport& report);
  /// The previous parent may have lost them.
  void resend_reports();
  /// Omits the empty reports, and those that were not renewed in time.
  std::vector<pb::MembershipReport> list_reports() const;

 private:
  struct Entry {
    pb::MembershipReport report;
    /// The serialized report without its header.
    std::string contents;
    Time arrival_time;
  };

  bool is_fresh(const Entry& entry) const;
  void send_report(const pb::MembershipReport& report);

  const ServerContext context_;
  ServerTree& tree_;
  Task on_change_;
  std::map<ServerId, Entry> entries_;
  uint64_t own_sequence_ = 0;
};

}  // namespace flowdisk
