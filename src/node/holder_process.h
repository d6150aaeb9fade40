// The socket holder of a host agent, which is a further process of this program.
#pragma once

#include <memory>
#include <span>

#include "config/cluster_config.h"
#include "linux/network/socket_holder.h"

namespace flowdisk {

/// Returns null for a role without guests. Throws `Failure`.
std::unique_ptr<SocketHolder> start_socket_holder(const NodeEntry& node);

/// The body of a process whose `argv[0]` is `kSocketHolderName`. `arguments` are the later ones.
/// Throws `Failure`.
[[noreturn]] void run_socket_holder(std::span<char* const> arguments);

}  // namespace flowdisk
