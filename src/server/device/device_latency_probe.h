// Measures what a reserved write meets on this server: the due queue, and then the device.
#pragma once

#include <optional>

#include "server/server_context.h"

namespace flowdisk {

class DeviceLatencyProbe {
 public:
  explicit DeviceLatencyProbe(const ServerContext& context) : context_(context) {}

  /// Submits a durable write, unless one is in progress.
  void submit_probe();

  /// These two return the latest probe's time, or that of the one in progress if it is longer.
  Duration get_wait_time() const;
  Duration get_service_time() const;

 private:
  const ServerContext context_;
  /// Of the probe in progress, in its two stages.
  std::optional<Time> wait_start_;
  std::optional<Time> service_start_;
  Duration wait_time_{};
  Duration service_time_{};
  Lifetime lifetime_;
};

}  // namespace flowdisk
