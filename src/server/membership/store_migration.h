// Lets the servers migrate their stores to format 2 one at a time.
#pragma once

#include <string>

#include "base/lifetime.h"
#include "runtime/event_loop.h"
#include "runtime/metadata_store.h"
#include "store/block_store.h"

namespace flowdisk {

/// A server migrates while it holds a lease in etcd. The lease only spreads the load and the risk,
/// so nothing depends on its being exclusive. An empty store needs none.
class StoreMigration {
 public:
  /// Requires that the upgrade is finalized.
  StoreMigration(EventLoop& loop, MetadataStore& metadata, BlockStore& store,
                 std::string server_name);

 private:
  void read_lease();
  void handle_lease(const MetadataEntry& lease);

  EventLoop& loop_;
  MetadataStore& metadata_;
  BlockStore& store_;
  const std::string server_name_;
  /// When the migration was permitted.
  std::optional<Time> start_time_;
  /// Of another server's lease, and when it was first read.
  int64_t seen_revision_ = 0;
  Time seen_time_;
  Timer poll_timer_{loop_, [this] { read_lease(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
