// The generations of a disk's exports, which make each export's socket unique.
#pragma once

#include "manager/catalog/catalog_writer.h"

namespace flowdisk {

/// `host` is the disk's host or standby host. See `pb::Attachment::export_generation`.
uint64_t get_export_generation(const pb::DiskRecord& disk, const std::string& host);
void set_export_generation(pb::DiskRecord& disk, const std::string& host, uint64_t generation);

/// The right to write moves once in a migration, to the destination: the host of the later export.
pb::Attachment::WriteAccess get_write_access(const pb::DiskRecord& disk, const std::string& host);

/// Stores the generation of the socket that a host really serves, so that the host gets the same
/// socket back if it loses its state file. The catalog has another one after a metadata restore,
/// and if an agent or manager of version 0.1.0 took part in the attachment.
class ExportRecorder {
 public:
  ExportRecorder(const Catalog& catalog, CatalogWriter& writer)
      : catalog_(catalog), writer_(writer) {}

  void handle_report(const std::string& host, const pb::AttachmentStatusReport& report);

 private:
  struct ReportedExport {
    DiskId disk;
    uint64_t revision;
    uint64_t generation;
  };

  /// Returns the disk's record if `host` has seen it and serves another generation, or null.
  const pb::DiskRecord* find_outdated_record(const std::string& host,
                                             const ReportedExport& reported) const;
  void plan_changes(const std::string& host, CatalogChange& change);

  const Catalog& catalog_;
  CatalogWriter& writer_;
  /// By host. Each entry has one operation that waits in `writer_`.
  NameMap<std::map<DiskId, ReportedExport>> pending_exports_;
};

}  // namespace flowdisk
