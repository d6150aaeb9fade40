// Commits the end of this server's unused group epochs (placement/unused_epoch.h).
#pragma once

#include "server/server_context.h"

namespace flowdisk {

class EpochActivator {
 public:
  explicit EpochActivator(const ServerContext& context) : context_(context) {}

  /// Repeats the proposal until the map has no unused epoch of this server.
  void request_activation();

 private:
  void propose_activation();

  const ServerContext context_;
  bool is_requested_ = false;
  Timer retry_timer_{context_.loop, [this] { propose_activation(); }};
};

}  // namespace flowdisk
