#include "launcher/ports.h"

#include <random>

#include "config/failure.h"
#include "linux/network/socket_address.h"

namespace flowdisk {
namespace {

/// Returns true if `operation`, which is `bind` or `connect`, succeeds on a new socket.
bool try_socket_operation(const Endpoint& endpoint, decltype(connect) operation) {
  const SocketAddress address =
      get_or_throw(resolve_address(endpoint.to_string(), NameLookup::kBlocking)).front();
  const FileDescriptor probe(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  return operation(probe.get(), address.get(), address.size) == 0;
}

}  // namespace

bool is_port_free(const Endpoint& endpoint) { return try_socket_operation(endpoint, bind); }

bool is_port_listening(const Endpoint& endpoint) { return try_socket_operation(endpoint, connect); }

PortAllocator::PortAllocator() {
  std::random_device random;
  std::uniform_int_distribution<int> octet(1, 254);
  last_ = {fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random)),
           std::uniform_int_distribution<uint16_t>(11'000, 25'000)(random)};
}

Endpoint PortAllocator::allocate_endpoint() {
  do {
    if (++last_.port == 0) {
      throw Failure("no port is free on {}", last_.host);
    }
  } while (!is_port_free(last_));
  return last_;
}

}  // namespace flowdisk
