#pragma once

#include <map>

#include "linux/loop/background_thread.h"
#include "linux/network/socket_address.h"
#include "linux/network/socket_connection.h"
#include "linux/tls/tls_handshake.h"

namespace flowdisk {

/// What the listeners and outgoing connections of one network share.
struct NetworkContext {
  LinuxLoop& loop;
  HandshakeContext handshake;
  Callback<std::unique_ptr<Connection>(EstablishedSocket)> create_connection;
  /// By name with several IP addresses: the one at which the next connection starts.
  std::map<std::string, SocketAddress> first_addresses;
};

}  // namespace flowdisk
