// The spanning tree over the servers' own links. Its root is the committer. Each side of a
// partition has a tree of its own, and safety does not depend on the number of roots.
#pragma once

#include <optional>
#include <vector>

#include "server/health/link_prober.h"

namespace flowdisk {

class ServerTree {
 public:
  ServerTree(const ServerContext& context, PeerMonitor& monitor, const LinkProber& prober)
      : context_(context), monitor_(monitor), prober_(prober) {}

  /// Chooses the neighbor with the lowest index among those that can commit, if it precedes this
  /// server. Returns true if the parent has changed.
  bool update_parent();
  bool is_root() const;
  /// Does nothing without a parent.
  void send_to_parent(const pb::PeerMessage& message);
  std::vector<ServerId> list_children() const;
  /// Sends the present map to the neighbors that lack it: to all after this server's own commit,
  /// and otherwise along the tree of a large pool.
  void send_map(bool is_own_commit);

 private:
  const ServerContext context_;
  PeerMonitor& monitor_;
  const LinkProber& prober_;
  const Time start_time_ = context_.loop.now();
  std::optional<ServerId> parent_;
};

}  // namespace flowdisk
