// Sends the list of revoked keys to the leader's peers. Hosts never read etcd, and a server or
// coordinator may have lost its route to it.
#pragma once

#include "manager/peers/peer_table.h"
#include "runtime/revocation_list.h"

namespace flowdisk {

class RevocationFeed {
 public:
  RevocationFeed(EventLoop& loop, const RevocationList& list, PeerTable& peers);

  void handle_connected(const Identity& peer);

 private:
  void send_changes();

  const RevocationList& list_;
  PeerTable& peers_;
  uint64_t sent_version_ = 0;
  /// Has no body while the list is empty.
  pb::ControlMessage message_;
  Timer poll_timer_;
};

}  // namespace flowdisk
