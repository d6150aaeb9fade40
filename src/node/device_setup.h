// The vhost-user messages that recreate the state of a connection in another agent process.
#pragma once

#include "linux/network/socket_holder.h"
#include "vhost/wire.h"

namespace flowdisk {

/// The result asks for no reply.
SocketMessage encode_request(vhost::MessageType type, ByteSpan payload = {},
                             FileDescriptor descriptor = {});
/// Applies a complete `message` of the front end to `setup`, which keeps the latest message of each
/// setting, in an order that a new connection accepts.
void update_device_setup(SocketMessageList& setup, SocketMessage message);
/// Returns true if `setup` begins with `kBeginTransfer`, in which an agent stores the connection's
/// rank.
bool has_transfer_header(const SocketMessageList& setup);

struct FilePosition {
  int descriptor = -1;
  uint64_t offset = 0;
};

/// Returns the start of the latest dirty log, or the descriptor -1.
FilePosition find_dirty_log(const SocketMessageList& setup);

/// A used ring whose changes QEMU has asked to log.
struct LoggedRing {
  FilePosition position;
  uint64_t guest_address = 0;
};

std::vector<LoggedRing> list_logged_rings(const SocketMessageList& setup);

}  // namespace flowdisk
