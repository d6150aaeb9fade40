// Counts the data that the deletion of one snapshot would free, in some of this server's groups.
#pragma once

#include <deque>

#include "base/lifetime.h"
#include "protocol/manager_link.h"
#include "server/layers/layer_scan.h"
#include "server/server_context.h"

namespace flowdisk {

class ExclusiveSpaceCounter {
 public:
  ExclusiveSpaceCounter(const ServerContext& context, ManagerLink& manager)
      : context_(context), manager_(manager) {}

  /// Sends the `ExclusiveSpaceReport` later. Drops a request while too many wait, or if the index
  /// is unreadable.
  void handle_request(const pb::ExclusiveSpaceRequest& request);

 private:
  void submit_step();
  /// Continues from `pin` while the index is cached, up to a bounded amount of work.
  void run_step(Result<RangePin> pin);
  /// Returns false if the first request has no group left.
  bool select_scan();
  void count_extents(std::span<const Extent> extents);
  void finish_request();

  const ServerContext context_;
  ManagerLink& manager_;
  /// The first is in progress, and loses each group whose scan starts.
  std::deque<pb::ExclusiveSpaceRequest> requests_;
  std::optional<LayerScan> scan_;
  uint64_t byte_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace flowdisk
