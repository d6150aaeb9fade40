#include "host/client_reporter.h"

namespace flowdisk::host {
namespace {

/// Each report lists every export, so the changes of this period share one.
constexpr Duration kReportDelay = 10ms;

}  // namespace

ClientReporter::ClientReporter(HostContext& context, const DiskTable& disks)
    : context_(context), disks_(disks) {
  context.on_clients_changed = [this] {
    report_timer_.start_no_later_than(context_.loop.now() + kReportDelay);
  };
}

void ClientReporter::answer_request(uint64_t request_id) {
  request_id_ = request_id;
  send_report();
}

void ClientReporter::send_report() {
  pb::ControlMessage message;
  pb::ClientReport& report = *message.mutable_client_report();
  report.set_request_id(request_id_);
  for (const auto& [id, disk] : disks_.get_disks()) {
    if (const size_t client_count = disk->get_client_count(); client_count > 0) {
      pb::ClientReport::Export& entry = *report.add_exports();
      entry.set_disk(id);
      entry.set_client_count(client_count);
    }
  }
  context_.manager.send(message);
}

}  // namespace flowdisk::host
