// The ownership of a migrating disk, which both of its hosts keep for a metadata restore. A standby
// host has no attachment token, and neither host could otherwise tell which of them may write.
#pragma once

#include <optional>
#include <string_view>

#include "protocol/catalog.pb.h"
#include "protocol/control.pb.h"

namespace flowdisk {

void sign_migration_record(std::string_view secret, const pb::DiskRecord& disk,
                           pb::Attachment& attachment);
/// Returns the record if a manager has signed it for this disk, attach epoch and `host`.
std::optional<pb::DiskRecord> verify_migration_record(std::string_view secret,
                                                      const pb::Attachment& attachment,
                                                      const std::string& host);
/// Copies the hosts, the epochs and the export generations.
void copy_ownership(const pb::DiskRecord& source, pb::DiskRecord& destination);

}  // namespace flowdisk
