// The socket holder's only access to guest memory.
#pragma once

#include "linux/network/socket_holder.h"

namespace flowdisk {

/// Clears `vhost::kUnreadLogFlag` in each logged ring of `setup`, and marks that in the dirty log.
/// Call it once QEMU is certain to read what the agent has logged. A ring that cannot be changed
/// keeps the flag.
void clear_unread_log_flags(const SocketMessageList& setup);

}  // namespace flowdisk
