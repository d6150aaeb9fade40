// Authorizes API requests, passes them to their handlers and bounds those in progress.
#pragma once

#include <list>

#include "manager/leader_state.h"

namespace flowdisk {

class ApiRouter {
 public:
  ApiRouter(const ManagerConfig& config, const Leadership& leadership);
  ~ApiRouter();

  /// `state` is null on a follower, and on a new leader that has read `loaded_record_count` of it.
  void handle_request(LeaderState* state, size_t loaded_record_count, const ApiRequest& request,
                      ApiCallback on_done);
  /// Called after the destruction of the state that the changes were waiting for.
  void fail_pending_changes();

 private:
  struct Route;
  struct PendingChange;

  void start_change(LeaderState& state, const Route& route, std::string name,
                    const ApiRequest& request, ApiCallback on_done);
  std::string get_leader_url() const;
  ApiResponse describe_manager(bool is_leader) const;

  static const Route kRoutes[];

  const ManagerConfig& config_;
  const Leadership& leadership_;
  std::list<PendingChange> pending_changes_;
  size_t pending_body_bytes_ = 0;
};

}  // namespace flowdisk
