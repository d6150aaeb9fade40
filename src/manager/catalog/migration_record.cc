#include "manager/catalog/migration_record.h"

#include "protocol/attachment_token.h"

namespace flowdisk {

void copy_ownership(const pb::DiskRecord& source, pb::DiskRecord& destination) {
  destination.set_host(source.host());
  destination.set_standby_host(source.standby_host());
  destination.set_attach_epoch(source.attach_epoch());
  destination.set_migration_epoch(source.migration_epoch());
  destination.set_renewed_attach_epoch(source.renewed_attach_epoch());
  destination.set_export_generation(source.export_generation());
  destination.set_standby_export_generation(source.standby_export_generation());
  destination.set_generation_attach_epoch(source.generation_attach_epoch());
  destination.set_writer_export_generation(source.writer_export_generation());
}

void sign_migration_record(std::string_view secret, const pb::DiskRecord& disk,
                           pb::Attachment& attachment) {
  pb::DiskRecord record;
  record.set_id(disk.id());
  if (disk.has_view()) {
    *record.mutable_view() = disk.view();
  }
  copy_ownership(disk, record);
  attachment.set_migration_record(record.SerializeAsString());
  attachment.set_migration_token(compute_migration_token(secret, attachment.migration_record()));
}

std::optional<pb::DiskRecord> verify_migration_record(std::string_view secret,
                                                      const pb::Attachment& attachment,
                                                      const std::string& host) {
  pb::DiskRecord record;
  const bool is_valid =
      are_tokens_equal(attachment.migration_token(),
                       compute_migration_token(secret, attachment.migration_record())) &&
      record.ParseFromString(attachment.migration_record()) && record.id() == attachment.disk() &&
      record.attach_epoch() == attachment.attach_epoch() &&
      record.view().SerializeAsString() == attachment.view().SerializeAsString() &&
      (host == record.host() || host == record.standby_host());
  return is_valid ? std::optional(std::move(record)) : std::nullopt;
}

}  // namespace flowdisk
