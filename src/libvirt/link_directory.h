// The hook's state, which ends with the domains at a reboot. Each entry is a symbolic link:
//
//   DISK.sock       the export's vhost-user socket; this is the path in the domain's XML
//   DISK.domain     the UUID of the only domain that may use DISK.sock
//   DISK.pid        that domain's PID file; the agent admits no other process of its group
//   UUID.migration  the token of an incoming migration that has not started QEMU yet
//
// A link changes only while no QEMU process of its domain has the disk, so a fenced QEMU that
// reconnects keeps reaching the socket of its own, ended export. All functions throw.
#pragma once

#include <vector>

#include "config/files.h"

namespace flowdisk::libvirt {

inline constexpr std::string_view kLinkDirectory = "/run/flowdisk-libvirt";

Path get_link_path(std::string_view disk);
Path get_pid_link_path(std::string_view disk);
/// Whether `pid_link` exists and belongs to the claim beside it. The hook of 0.2.0 removes and
/// creates claims, and leaves that link.
bool is_pid_link_current(const Path& pid_link);

/// Fails if another domain has claimed `disk`, and has not unplugged it.
void claim_disk(const std::string& disk, const std::string& uuid);
void link_pid_file(const std::string& disk, const Path& pid_file);
void link_socket(const std::string& disk, const Path& socket_path);
/// Returns an empty path if the disk has no link.
Path get_linked_socket(const std::string& disk);
/// Removes the links and the claim.
void release_disk(const std::string& disk);
std::vector<std::string> list_claimed_disks(const std::string& uuid);

/// Stores and returns a new random token.
std::string create_migration_token(const std::string& uuid);
/// Removes and returns the stored token, or returns an empty string.
std::string take_migration_token(const std::string& uuid);

}  // namespace flowdisk::libvirt
