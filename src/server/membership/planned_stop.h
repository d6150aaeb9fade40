// Delays the exit of this process until the map has it on leave, so that no request waits for it
// and no rebuild starts. See placement/leave.h.
#pragma once

#include "protocol/membership.pb.h"
#include "server/server_context.h"

namespace flowdisk {

class PlannedStop {
 public:
  explicit PlannedStop(const ServerContext& context) : context_(context) {}

  /// Runs `on_ready` within 3 s, also if the leave is refused or etcd does not answer. Only the
  /// first call counts.
  void start(Task on_ready);
  bool is_started() const { return is_started_; }
  /// For each report from `start` on.
  void add_leave_request(pb::MembershipReport& report);

 private:
  void finish();

  const ServerContext context_;
  bool is_started_ = false;
  bool is_decided_ = false;
  Task on_ready_;
  Timer exit_timer_{context_.loop, [this] { finish(); }};
};

}  // namespace flowdisk
