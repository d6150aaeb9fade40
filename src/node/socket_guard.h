// With `socket_group_access`, decides which process of the group may use which disk.
#pragma once

#include <sys/socket.h>

#include <map>
#include <string>
#include <vector>

#include "base/error.h"
#include "config/files.h"

namespace flowdisk {

/// libvirt runs every QEMU as one user, so the unit of access is the process.
class SocketGuard {
 public:
  /// Admits every process of root and of `trusted_user`, which can read the agent's key anyway.
  explicit SocketGuard(uid_t trusted_user) : trusted_user_(trusted_user) {}

  /// Fails if the disk belongs to another process than `peer`. `socket` is accepted at
  /// `socket_path`, and stays the caller's. `pid_link` is a symbolic link to the PID file of the
  /// disk's domain, if it exists.
  Result<> admit_client(const Path& socket_path, int socket, const ucred& peer,
                        const Path& pid_link);

 private:
  struct Client {
    pid_t process;
    int socket;
    /// Tells the socket from a later one with its descriptor.
    uint64_t cookie;

    bool is_closed() const;
  };

  void remove_closed_clients();

  const uid_t trusted_user_;
  /// By the path that a disk's sockets have without their extension.
  std::map<Path, std::vector<Client>> clients_;
  size_t disk_count_after_removal_ = 0;
};

}  // namespace flowdisk
