#include "host/client_reporter.h"

#include "host/failure_report.h"

namespace flowdisk::host {
namespace {

/// Each report lists every export, so the changes of this period share one.
constexpr Duration kReportDelay = 10ms;
/// A client can cause any number of failures.
constexpr Duration kFailureReportDelay = 1s;

}  // namespace

ClientReporter::ClientReporter(HostContext& context, const DiskTable& disks,
                               ReplayHandover& handover)
    : context_(context), disks_(disks), handover_(handover) {
  context.on_clients_changed = [this] {
    report_timer_.start_no_later_than(context_.loop.now() + kReportDelay);
  };
  context.on_request_failed = [this] {
    report_timer_.start_no_later_than(context_.loop.now() + kFailureReportDelay);
  };
}

void ClientReporter::handle_manager_connected() {
  connection_.emplace();
  request_id_ = 0;
  is_enabled_ = false;
}

void ClientReporter::handle_complete_update() {
  context_.pacer.run_task(connection_->guard([this] {
    is_enabled_ = true;
    send_report();
  }));
}

void ClientReporter::answer_request(uint64_t request_id) {
  context_.pacer.run_task(connection_->guard([this, request_id] {
    request_id_ = request_id;
    send_report();
  }));
}

void ClientReporter::send_report() {
  if (!is_enabled_) {
    return;
  }
  pb::ControlMessage message;
  pb::ClientReport& report = *message.mutable_client_report();
  report.set_request_id(request_id_);
  absl::flat_hash_set<DiskId> detaching_disks;
  for (const auto& [id, disk] : disks_.get_disks()) {
    if (const size_t client_count = disk->get_client_count(); client_count > 0) {
      pb::ClientReport::Export& entry = *report.add_exports();
      entry.set_disk(id);
      entry.set_client_count(client_count);
      entry.set_has_vhost_user_client(disk->has_vhost_user_client());
    } else if (disk->get_attachment().is_detaching()) {
      detaching_disks.insert(id);
    }
    if (disk->get_clients().get_failures().request_count > 0) {
      *report.add_failures() = create_failure_report(id, disk->get_clients(), context_.loop.now());
    }
  }
  // The report lets their detachments commit.
  handover_.report_detaching_disks(detaching_disks);
  context_.manager.send(message);
}

}  // namespace flowdisk::host
