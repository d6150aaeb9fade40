#pragma once

#include "config/client_config.h"

namespace flowdisk {

/// Takes the member `name` out of etcd's quorum. Refuses one that `admin` still lists. Throws
/// `Failure`.
void remove_etcd_member(const ClientConfig& admin, const std::string& name);
/// The same for a member whose key is revoked, which `admin` may list. The others would keep
/// connecting to it, because etcd checks only accepted connections for revoked keys. Returns false
/// if etcd has no such member, or no other. A member that has never run has no name in etcd, and is
/// found by `peer_url`, which is empty if unknown.
bool remove_revoked_etcd_member(const ClientConfig& admin, const std::string& name,
                                const std::string& peer_url);

}  // namespace flowdisk
