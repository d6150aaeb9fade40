// The agent's side of the byte streams that outlive it. `OrphanedStream` is the holder's side.
#pragma once

#include <memory>

#include "linux/files/transfer_executor.h"
#include "linux/network/socket_network.h"
#include "runtime/stream_retention.h"

namespace flowdisk {

/// The references outlive the result, which outlives its listeners and connections.
/// `config.socket_holder` is not null.
std::unique_ptr<StreamRetention> create_socket_retention(LinuxLoop& loop,
                                                         TransferExecutor& executor,
                                                         const NetworkConfig& config);

}  // namespace flowdisk
