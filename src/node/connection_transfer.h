// Passes an open vhost-user connection to the next agent. See docs/vhost-user.md.
#pragma once

#include "linux/network/socket_holder.h"

namespace flowdisk {

/// Until its result, the caller must not read from the connection or change `setup`.
class ConnectionTransfer {
 public:
  enum class Status : uint8_t { kPending, kAccepted, kRefused };

  /// `channel` is a new connection to the agent. `socket` and `setup` outlive this object.
  ConnectionTransfer(FileDescriptor channel, int socket, const SocketMessageList& setup)
      : channel_(std::move(channel)), socket_(socket), setup_(setup) {}

  /// Does not block.
  Status advance_transfer();

 private:
  /// Returns false if no message is left, or the channel does not take it now.
  bool send_next_message();

  const FileDescriptor channel_;
  const int socket_;
  const SocketMessageList& setup_;
  size_t sent_count_ = 0;
};

}  // namespace flowdisk
