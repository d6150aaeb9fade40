// Tells the manager how many clients each export has.
#pragma once

#include "host/disk_table.h"

namespace flowdisk::host {

class ClientReporter {
 public:
  /// Sets `HostContext::on_clients_changed`.
  ClientReporter(HostContext& context, const DiskTable& disks);

  /// Sends a report at once. `request_id` is 0 for the first one of a connection.
  void answer_request(uint64_t request_id);

 private:
  void send_report();

  HostContext& context_;
  const DiskTable& disks_;
  uint64_t request_id_ = 0;
  Timer report_timer_{context_.loop, [this] { send_report(); }};
};

}  // namespace flowdisk::host
