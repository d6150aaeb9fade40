#include "manager/catalog/export_generation.h"

namespace flowdisk {

uint64_t get_export_generation(const pb::DiskRecord& disk, const std::string& host) {
  if (disk.generation_attach_epoch() != disk.attach_epoch()) {
    return 0;
  }
  return host == disk.host() ? disk.export_generation() : disk.standby_export_generation();
}

void set_export_generation(pb::DiskRecord& disk, const std::string& host, uint64_t generation) {
  if (disk.generation_attach_epoch() != disk.attach_epoch()) {
    disk.clear_export_generation();
    disk.clear_standby_export_generation();
    disk.set_generation_attach_epoch(disk.attach_epoch());
  }
  if (host == disk.host()) {
    disk.set_export_generation(generation);
  } else {
    disk.set_standby_export_generation(generation);
  }
}

pb::Attachment::WriteAccess get_write_access(const pb::DiskRecord& disk, const std::string& host) {
  if (disk.standby_host().empty()) {
    return pb::Attachment::WRITE_ALLOWED;
  }
  const uint64_t generation = get_export_generation(disk, host);
  const uint64_t peer_generation =
      get_export_generation(disk, host == disk.host() ? disk.standby_host() : disk.host());
  if (generation > peer_generation && generation != disk.writer_export_generation()) {
    return pb::Attachment::WRITE_ON_REQUEST;
  }
  return peer_generation > generation && peer_generation == disk.writer_export_generation()
             ? pb::Attachment::WRITE_REVOKED
             : pb::Attachment::WRITE_ALLOWED;
}

void ExportRecorder::handle_report(const std::string& host,
                                   const pb::AttachmentStatusReport& report) {
  for (const pb::AttachmentStatus& status : report.statuses()) {
    const ReportedExport reported{status.disk(), status.revision(), status.export_generation()};
    const bool is_listening = status.state() == pb::AttachmentStatus::SERVING ||
                              status.state() == pb::AttachmentStatus::STANDBY;
    if (!is_listening || find_outdated_record(host, reported) == nullptr) {
      continue;
    }
    if (!pending_exports_.contains(host)) {
      writer_.submit(
          [this, host](CatalogChange& change) -> Result<> {
            plan_changes(host, change);
            return {};
          },
          [](const Result<>&) {});
    }
    pending_exports_[host][reported.disk] = reported;
  }
}

const pb::DiskRecord* ExportRecorder::find_outdated_record(const std::string& host,
                                                           const ReportedExport& reported) const {
  const pb::DiskRecord* disk = catalog_.find_disk(reported.disk);
  const bool is_outdated =
      disk != nullptr && (host == disk->host() || host == disk->standby_host()) &&
      reported.revision >= disk->revision() && reported.generation <= disk->revision() &&
      reported.generation != get_export_generation(*disk, host);
  return is_outdated ? disk : nullptr;
}

void ExportRecorder::plan_changes(const std::string& host, CatalogChange& change) {
  const auto entry = pending_exports_.extract(host);
  for (const auto& [id, reported] : entry.mapped()) {
    if (const pb::DiskRecord* stored = find_outdated_record(host, reported)) {
      pb::DiskRecord disk = *stored;
      set_export_generation(disk, host, reported.generation);
      change.put_disk(std::move(disk));
    }
  }
}

}  // namespace flowdisk
