// The etcd keys that only the manager uses. protocol/catalog.proto describes the values.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "protocol/metadata_keys.h"

namespace flowdisk {

inline constexpr uint32_t kCatalogFormatVersion = 1;
/// In the leader record of a finalized pool. A manager of 0.2.1 then runs for no election.
inline constexpr uint32_t kMaxCatalogFormatVersion = 2;

inline constexpr std::string_view kCapacityKey = "/flowdisk/capacity";
/// Followed by the name.
inline constexpr std::string_view kDiskPrefix = "/flowdisk/disks/";
inline constexpr std::string_view kPolicyPrefix = "/flowdisk/policies/";
/// Followed by `format_disk_id`: a deleted disk that still has its data.
inline constexpr std::string_view kDeletedDiskPrefix = "/flowdisk/deleted-disks/";
/// Followed by `format_disk_id`: see `DiskRecord.is_retired`.
inline constexpr std::string_view kRetiredDiskPrefix = "/flowdisk/retired-disks/";
/// Followed by `format_snapshot_id`.
inline constexpr std::string_view kSnapshotPrefix = "/flowdisk/snapshots/";
/// Followed by the host's name: `pb::HostConnection::confirmed_number`, in decimal.
inline constexpr std::string_view kHostConnectionPrefix = "/flowdisk/host-connections/";
/// Followed by a sequence number.
inline constexpr std::string_view kEventPrefix = "/flowdisk/events/";

inline std::string format_disk_id(uint64_t id) { return fmt::format("{:016x}", id); }

inline std::string make_key(std::string_view prefix, std::string_view name) {
  return fmt::format("{}{}", prefix, name);
}

/// Keys sort in the order of `sequence`.
inline std::string make_key(std::string_view prefix, uint64_t sequence) {
  return fmt::format("{}{:020}", prefix, sequence);
}

/// The `policy_revision` of a share that a host has reported after a restore. It is below every
/// policy's revision, so that the share is computed again.
inline constexpr uint64_t kReportedShareRevision = 1;

constexpr uint64_t make_revision(uint32_t leader_epoch, uint32_t counter) {
  return (uint64_t{leader_epoch} << 32) | counter;
}

}  // namespace flowdisk
