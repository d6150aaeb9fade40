// The holder's side of a byte stream that outlives its agent. See docs/nbd-restarts.md.
#pragma once

#include <string>

#include "linux/network/socket_holder.h"

namespace flowdisk {

/// The only message of a transfer. It comes with the socket and its `RetainedFile`.
struct [[gnu::packed]] TransferMessage {
  /// An agent of 0.2.1 takes these for NBD's client flags. It sends its greeting, and waits.
  uint32_t padding = 0;
  uint64_t owner = 0;
};

/// Returns true if a holder of this user or of root has opened `socket` for a transfer.
bool is_transfer_channel(int socket);
/// Returns true if either end has closed both directions.
bool has_hung_up(int socket);

/// Never reads from the stream or writes to it.
class OrphanedStream {
 public:
  /// `holder_id` is `SocketInbox::get_id`.
  OrphanedStream(OrphanedSocket orphan, uint64_t holder_id);

  /// Returns true while a transfer waits for an agent that listens on the stream's path.
  bool has_listener() const { return channel_.is_open(); }
  /// Does not block. Returns false if this process must close its copy now. If an agent accepts no
  /// transfer, the stream closes unless `must_not_reconnect` returns true for its socket.
  bool advance_transfer(absl::FunctionRef<bool(int socket)> must_not_reconnect);

 private:
  /// Returns false once an agent has taken the stream over, or the peer has closed it.
  bool is_valid() const;

  const FileDescriptor socket_;
  const FileDescriptor memory_;
  const std::string path_;
  const uint64_t holder_id_;
  FileDescriptor channel_;
};

}  // namespace flowdisk
