// Keeps the connections of an agent that has ended, and passes them to the next agent. A vhost-user
// connection that no agent accepts stays open until QEMU can survive its close.
//
// QEMU before 9.1 notices no further connection or close once its socket has closed while the
// device was not started: during a pause, a boot, an incoming migration or the handshake. Any QEMU
// that reconnects starts the rings even of a paused VM, whose saved image then does not load.
// At a close QEMU also discards the dirty log unread, and a migration that completes before the
// reconnection would lose those pages.
#pragma once

#include <functional>

#include "linux/network/socket_holder.h"

namespace flowdisk {

/// The body of the `SocketHolder`'s process. Returns once the agent has ended and no connection is
/// left. `on_agent_ended` runs once, and must not block.
void serve_orphaned_guests(SocketInbox& inbox, std::string_view socket_directory,
                           const std::function<void()>& on_agent_ended);

}  // namespace flowdisk
