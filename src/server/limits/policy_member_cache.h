// Which hosts have a disk of which aggregated policy. A policy's token never ends, so only the
// manager can tell a member from a former one. Without a manager, every host counts as a member.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/client.pb.h"
#include "protocol/manager_link.h"

namespace flowdisk {

class PolicyMemberCache {
 public:
  explicit PolicyMemberCache(EventLoop& loop) : loop_(loop) {}

  /// Call it for each new connection. `manager` must outlive the later calls.
  void handle_connected(ManagerLink& manager);
  void handle_update(const pb::PolicyMemberUpdate& update);

  /// A false result may be outdated, unless it follows `request_update`.
  bool is_member(const std::string& host, const std::string& policy_token) const;
  /// Asks the manager for the policies of `host`. `on_updated` may be null. It is dropped if many
  /// others wait, or the connection ends.
  void request_update(const std::string& host, Task on_updated);
  /// Returns the demands of the policies of which `host` is a member.
  pb::PolicyDemands filter_demands(const std::string& host, const pb::PolicyDemands& demands);

 private:
  struct Host {
    std::set<std::string> policy_tokens;
    bool has_unknown_policies = false;
    std::vector<Task> waiting_tasks;
    Time next_request_time;
  };

  void send_request();

  EventLoop& loop_;
  ManagerLink* manager_ = nullptr;
  /// The present connection has had an update, which a manager of release 0.3.0 never sends.
  bool is_enforced_ = false;
  std::map<std::string, Host> hosts_;
  std::set<std::string> unrequested_hosts_;
  Timer request_timer_{loop_, [this] { send_request(); }};
};

}  // namespace flowdisk
