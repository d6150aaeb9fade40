// Tells the manager how much data each layer of each disk has in some of this server's groups.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "protocol/manager_link.h"
#include "server/server_context.h"

namespace flowdisk {

class UsageReporter {
 public:
  UsageReporter(const ServerContext& context, ManagerLink& manager)
      : context_(context), manager_(manager) {}

  /// Sends the `UsageReport` later. Drops a request while too many are in progress.
  void handle_request(const pb::UsageRequest& request);

 private:
  struct Count {
    /// Loses each group that is counted.
    pb::UsageRequest request;
    /// The position in the last of its groups.
    DiskId next_disk = 0;
    absl::flat_hash_map<std::pair<DiskId, LayerId>, uint64_t> layer_bytes;
  };

  void count_slice();
  void send_report(const Count& count);

  const ServerContext context_;
  ManagerLink& manager_;
  /// They take turns.
  std::deque<Count> counts_;
  Timer slice_timer_{context_.loop, [this] { count_slice(); }};
};

}  // namespace flowdisk
