// Refuses the changes of a restored disk that rely on what only the backup says about it.
#pragma once

#include "base/error.h"
#include "protocol/catalog.pb.h"

namespace flowdisk {

struct LeaderState;

/// Returns the hosts whose attachments a restored catalog may lack.
std::vector<std::string> list_unreported_hosts(const LeaderState& state);
/// Fails if a host that has not reported may have an export from a migration that `disk` lacks.
Result<> check_no_unreported_migration(const LeaderState& state, const pb::DiskRecord& disk);
/// Fails if a host that has not reported may hold an attachment of `disk` that the catalog lacks.
Result<> check_no_unreported_owner(const LeaderState& state, const pb::DiskRecord& disk);
/// Also fails if the name of `disk` may belong to an orphan.
Result<> check_restored_attachment(const LeaderState& state, const pb::DiskRecord& disk);
/// Fails if the export that the restored `disk` has on `host` may have ended after the backup. What
/// `host` itself reports proves nothing.
Result<> check_restored_export(const LeaderState& state, const pb::DiskRecord& disk,
                               const std::string& host);
/// Fails if the standby host of `disk` may have been detached. No revocation would stop it under a
/// new attach epoch, so each command that makes it the owner must pass this check.
Result<> check_restored_migration(const LeaderState& state, const pb::DiskRecord& disk);
/// The same for a request of the standby host.
bool can_transfer_ownership(const LeaderState& state, const pb::DiskRecord& disk);
/// Raises the deletion count of `disk` to that of the servers, so that the next restore sees only
/// later deletions. Returns true if `disk` has changed.
bool adopt_deletion_count(const LeaderState& state, pb::DiskRecord& disk);
/// Call it when the owner of `disk` is detached, after which no ended migration has an export left.
void adopt_ended_migration(const LeaderState& state, pb::DiskRecord& disk);
/// Returns the record against which a forced step is planned, so that it also fences an owner that
/// `check_no_unreported_owner` suspects.
pb::DiskRecord assume_unreported_owner(const LeaderState& state, const pb::DiskRecord& stored);

}  // namespace flowdisk
