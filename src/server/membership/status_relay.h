// Tells each server of a large pool the space and store position of the servers that are not its
// neighbors. Each status goes up the tree, and the root sends the table of all down.
#pragma once

#include "server/membership/server_tree.h"

namespace flowdisk {

class StatusRelay {
 public:
  StatusRelay(const ServerContext& context, PeerMonitor& monitor, ServerTree& tree);

  void handle_statuses(const pb::StatusTable& table);

 private:
  void run_round();
  void send_to_children(const pb::PeerMessage& message);

  const ServerContext context_;
  PeerMonitor& monitor_;
  ServerTree& tree_;
  /// When this server last sent a table down.
  Time forward_time_ = Time::min();
  Timer round_timer_{context_.loop, [this] { run_round(); }};
};

}  // namespace flowdisk
