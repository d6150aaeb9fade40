// A connection on an established socket. io_uring reports readiness, and the executor runs the
// transfers.
#pragma once

#include <memory>

#include "linux/files/transfer_executor.h"
#include "linux/loop/linux_loop.h"
#include "linux/network/socket_transport.h"
#include "runtime/network.h"

namespace flowdisk {

/// `loop` and `executor` outlive the connection.
std::unique_ptr<Connection> create_socket_connection(LinuxLoop& loop, TransferExecutor& executor,
                                                     EstablishedSocket socket,
                                                     uint8_t priority_dscp);

}  // namespace flowdisk
