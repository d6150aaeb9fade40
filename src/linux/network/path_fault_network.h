// Fault injection for test clusters.
#pragma once

#include <memory>
#include <optional>

#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace flowdisk {

enum class PathFault : uint8_t {
  /// Nothing is delivered in either direction. As with TCP, bytes arrive late, not never, on a
  /// connection that outlives the fault.
  kDrop,
  /// Existing and new connections fail with `ErrorCode::kUnavailable`.
  kReset,
};

/// Cuts the outgoing connections that have a `ConnectOptions::path`. Use it on the loop's thread.
class PathFaultNetwork : public Network {
 public:
  /// No `path` selects every path. Replaces an earlier fault on the same path.
  virtual void cut_path(std::optional<uint32_t> path, PathFault fault) = 0;
  virtual void restore_paths() = 0;
};

/// `loop` and `network` outlive the result.
std::unique_ptr<PathFaultNetwork> create_path_fault_network(EventLoop& loop, Network& network);

}  // namespace flowdisk
