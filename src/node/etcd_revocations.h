// Brings etcd's certificate revocation list to every member, through a key in etcd itself.
#pragma once

#include <optional>
#include <set>

#include "config/client_config.h"
#include "config/cluster_config.h"

namespace flowdisk {

/// Forks a process that follows the published list and the member's file etcd.crl for as long as
/// the caller's process lives, and closes that process's connections after each change. Call it
/// before the first thread starts. Returns the file for etcd, or nothing for a directory of release
/// 0.1.0, which has no list. Throws `Failure`.
std::optional<Path> start_etcd_revocation_follower(const NodeConfig& config);

/// Returns the serial numbers of the published list. Throws `Failure` if no member answers.
std::set<std::string> fetch_etcd_revocations(const ClientConfig& admin);

/// Publishes `list`, and waits until each of `members` enforces it or does not answer. Throws
/// `Failure`.
void publish_etcd_revocations(const ClientConfig& admin, const std::string& list,
                              const std::vector<const NodeEntry*>& members);

}  // namespace flowdisk
