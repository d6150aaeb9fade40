// The etcd keys that more than one role reads.
#pragma once

#include <string_view>

namespace flowdisk {

/// A serialized `pb::ClusterMap`. Changed by compare-and-swap only.
inline constexpr std::string_view kMapKey = "/flowdisk/map";
/// A serialized `pb::LeaderRecord`.
inline constexpr std::string_view kLeaderKey = "/flowdisk/leader";
/// The key of attachment tokens. Created in the same transaction as the first map.
inline constexpr std::string_view kSecretKey = "/flowdisk/secret";
/// Followed by a 20-digit sequence number that grows in commit order. Each value is a serialized
/// `pb::Revocation`. A disk's new revocation may delete its previous one.
inline constexpr std::string_view kRevocationPrefix = "/flowdisk/revocations/";
inline constexpr std::string_view kRevocationPrefixEnd = "/flowdisk/revocations0";
/// Like `kRevocationPrefix`, with a serialized `pb::SpaceReservation` as each value.
inline constexpr std::string_view kSpaceReservationPrefix = "/flowdisk/space-reservations/";
/// Followed by the serial number of the cluster's authority. A serialized `pb::RevokedKeys`.
inline constexpr std::string_view kRevokedKeysPrefix = "/flowdisk/revoked-keys/";
/// Followed by "POOL_ID/SERVER_ID". A serialized `pb::PositionRecord`. Outside "/flowdisk/",
/// because a running server also writes it to the empty etcd that a restore needs.
inline constexpr std::string_view kPositionPrefix = "/flowdisk-positions/";
/// Followed by "POOL_ID/SERVER_ID". A serialized `pb::ReportBundle`. Outside "/flowdisk/" too.
inline constexpr std::string_view kReportPrefix = "/flowdisk-reports/";

}  // namespace flowdisk
