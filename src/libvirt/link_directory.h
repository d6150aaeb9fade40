// The hook's state, which ends with the domains at a reboot. Each entry is a symbolic link:
//
//   DISK.sock       the export's vhost-user socket; this is the path in the domain's XML
//   DISK.domain     the UUID of the only domain that may use DISK.sock
//   UUID.migration  the token of an incoming migration that has not started QEMU yet
//
// A link changes only while its domain has no QEMU process, so a fenced QEMU that reconnects keeps
// reaching the socket of its own, ended export. All functions throw.
#pragma once

#include <vector>

#include "config/files.h"

namespace flowdisk::libvirt {

inline constexpr std::string_view kLinkDirectory = "/run/flowdisk-libvirt";

Path get_link_path(std::string_view disk);

/// Fails if another domain has claimed `disk`.
void claim_disk(const std::string& disk, const std::string& uuid);
void link_socket(const std::string& disk, const Path& socket_path);
/// Removes the link and the claim.
void release_disk(const std::string& disk);
std::vector<std::string> list_claimed_disks(const std::string& uuid);

/// Stores and returns a new random token.
std::string create_migration_token(const std::string& uuid);
/// Removes and returns the stored token, or returns an empty string.
std::string take_migration_token(const std::string& uuid);

}  // namespace flowdisk::libvirt
