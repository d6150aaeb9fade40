// With `socket_group_access`, decides which process of the group may use which disk.
#pragma once

#include <sys/socket.h>

#include <map>
#include <string>
#include <vector>

#include "base/error.h"
#include "config/files.h"

namespace flowdisk {

/// Empty for a socket that belongs to no disk.
struct DiskAccess {
  /// A symbolic link to the PID file of the disk's domain, if it exists.
  Path pid_link;
  /// The admin's file with a user id, or symbolic link to a PID file, if it exists.
  Path grant_path;
  /// These three are fields of `pb::ExportList::Export`.
  bool has_guest = false;
  std::string previous_writer_process;
  std::string exempt_processes;
  /// The hook has linked this socket for a domain. The hook of 0.2.0 creates no `pid_link`.
  bool is_linked_by_hook = false;
};

/// libvirt runs every QEMU as one user, so the unit of access is the process.
class SocketGuard {
 public:
  /// Admits every process of root and of `trusted_user`, which can read the agent's key anyway.
  /// Links in `socket_directory` tell the next agent process which process had which disk.
  SocketGuard(uid_t trusted_user, Path socket_directory);

  /// Fails unless `peer` may use the disk. `socket` is accepted at `socket_path`, and stays the
  /// caller's.
  Result<> admit_client(const Path& socket_path, int socket, const ucred& peer,
                        const DiskAccess& disk);
  /// Also removes their links.
  void remove_closed_clients();

 private:
  struct Client {
    pid_t process;
    /// From `identify_peer_process`.
    std::string process_name;
    bool is_trusted = false;
    /// -1 for a client of an earlier agent process, which counts until it reconnects or exits.
    int socket = -1;
    /// Tells the socket from a later one with its descriptor.
    uint64_t cookie = 0;

    bool is_closed() const;
  };

  /// Returns why an untrusted `peer` cannot join `clients`, or an empty string.
  static std::string find_refusal(const std::vector<Client>& clients, const ucred& peer,
                                  const std::string& process_name, const DiskAccess& disk);
  void store_holder(const std::string& export_name) const;

  const uid_t trusted_user_;
  const Path socket_directory_;
  /// By the name that a disk's sockets have without their extension.
  std::map<std::string, std::vector<Client>> clients_;
};

}  // namespace flowdisk
