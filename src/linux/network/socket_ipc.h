#pragma once

#include <memory>

#include "linux/files/transfer_executor.h"
#include "linux/network/socket_holder.h"
#include "linux/network/socket_network.h"
#include "runtime/ipc.h"

namespace flowdisk {

/// The references outlive the result, which outlives everything that it creates.
std::unique_ptr<Ipc> create_socket_ipc(LinuxLoop& loop, TransferExecutor& executor,
                                       const NetworkConfig& config);

}  // namespace flowdisk
