#pragma once

#include <sys/types.h>

#include <memory>
#include <string>

#include "linux/network_context.h"

namespace flowdisk {

Result<std::unique_ptr<Listener>> create_tcp_listener(NetworkContext& context,
                                                      const std::string& address, bool is_encrypted,
                                                      Network::AcceptCallback on_accept);

/// `on_socket` may destroy the listener.
Result<std::unique_ptr<Listener>> create_unix_listener(LinuxLoop& loop, const std::string& path,
                                                       mode_t mode,
                                                       Callback<void(FileDescriptor)> on_socket);

}  // namespace flowdisk
