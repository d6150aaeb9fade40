#pragma once

#include <sys/types.h>

#include <memory>
#include <string>

#include "linux/network/network_context.h"
#include "linux/network/socket_holder.h"

namespace flowdisk {

/// Listens on each IP address of `address` that this machine has.
Result<std::unique_ptr<Listener>> create_tcp_listener(NetworkContext& context,
                                                      const std::string& address, bool is_encrypted,
                                                      Network::AcceptCallback on_accept);

/// `on_socket` may destroy the listener. A `holder` inherits the backlog.
Result<std::unique_ptr<Listener>> create_unix_listener(LinuxLoop& loop, const std::string& path,
                                                       mode_t mode,
                                                       Callback<void(FileDescriptor)> on_socket,
                                                       SocketHolder* holder = nullptr);

}  // namespace flowdisk
