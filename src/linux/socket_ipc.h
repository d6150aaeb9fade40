#pragma once

#include <memory>

#include "linux/socket_holder.h"
#include "linux/socket_network.h"
#include "linux/transfer_executor.h"
#include "runtime/ipc.h"

namespace flowdisk {

/// The references outlive the result, which outlives everything that it creates.
std::unique_ptr<Ipc> create_socket_ipc(LinuxLoop& loop, TransferExecutor& executor,
                                       const NetworkConfig& config);

}  // namespace flowdisk
