#pragma once

#include <sys/types.h>

#include <memory>

#include "linux/transfer_executor.h"
#include "runtime/ipc.h"

namespace flowdisk {

/// `socket_mode` has the permissions of the socket files. The references outlive the result, which
/// outlives everything that it creates.
std::unique_ptr<Ipc> create_socket_ipc(LinuxLoop& loop, TransferExecutor& executor,
                                       mode_t socket_mode);

}  // namespace flowdisk
