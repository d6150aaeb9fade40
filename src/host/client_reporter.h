// Tells the manager how many clients each export has.
#pragma once

#include "host/disk_table.h"

namespace flowdisk::host {

class ClientReporter {
 public:
  /// Sets `HostContext::on_clients_changed`.
  ClientReporter(HostContext& context, const DiskTable& disks, ReplayHandover& handover);

  void handle_manager_connected();
  /// Starts the reports of a connection. An earlier one would omit the exports of a lost state
  /// file.
  void handle_complete_update();
  /// Sends a report once the earlier updates are applied.
  void answer_request(uint64_t request_id);

 private:
  void send_report();

  HostContext& context_;
  const DiskTable& disks_;
  ReplayHandover& handover_;
  uint64_t request_id_ = 0;
  bool is_enabled_ = false;
  /// Guards the tasks of the current connection.
  std::optional<Lifetime> connection_{std::in_place};
  Timer report_timer_{context_.loop, [this] { send_report(); }};
};

}  // namespace flowdisk::host
