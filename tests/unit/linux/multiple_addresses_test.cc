// A host name with several IP addresses, of which some do not lead to the peer (ROUTE-8).
#include <dlfcn.h>
#include <netdb.h>

#include "unit/linux/network_fixture.h"

namespace {

constexpr std::string_view kHostName = "two-addresses.test";
constexpr const char* kFirstHost = "127.0.0.2";
constexpr const char* kSecondHost = "127.0.0.1";

}  // namespace

/// Replaces the function of the C library in this program, and adds `kHostName`.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): those are reserved names.
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** entries) {
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host == nullptr || host != kHostName || (hints->ai_flags & AI_NUMERICHOST) != 0) {
    return resolve(host, port, hints, entries);
  }
  const int result = resolve(kFirstHost, port, hints, entries);
  return result != 0 ? result : resolve(kSecondHost, port, hints, &(*entries)->ai_next);
}

namespace flowdisk {
namespace {

/// The server listens on the name's second address.
class MultipleAddressesTest : public NetworkFixture {
 protected:
  MultipleAddressesTest() { start_networks(); }

  std::string add_port(std::string_view host) const {
    return std::string(host) + address.substr(address.find(':'));
  }

  /// Listens on the first address, and never accepts. The kernel completes `backlog + 1`
  /// connections, and drops the packets of all later ones.
  void listen_on_first_address(int backlog) {
    first_socket = create_tcp_socket(first_address);
    ASSERT_EQ(bind(first_socket.get(), first_address.get(), first_address.size), 0);
    ASSERT_EQ(listen(first_socket.get(), backlog), 0);
  }

  /// Returns true if a connection to `target` is established.
  bool try_connect(const std::string& target) {
    const RecordedConnection client(host_network->connect(target, options));
    run_until([&] { return client.is_connected || client.error; });
    return client.is_connected;
  }

  const SocketAddress first_address =
      resolve_address(add_port(kFirstHost), NameLookup::kNumericOnly)->front();
  FileDescriptor first_socket;
};

TEST_F(MultipleAddressesTest, ConnectsWhileTheFirstAddressDropsPackets) {
  listen_on_first_address(0);
  const FileDescriptor filler(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(connect(filler.get(), first_address.get(), first_address.size), 0);
  const Time start_time = loop->now();
  EXPECT_TRUE(try_connect(add_port(kHostName)));
  // The kernel gives the first address up after `kKeepaliveTimeout`.
  EXPECT_LT(loop->now() - start_time, kKeepaliveTimeout / 2);
}

TEST_F(MultipleAddressesTest, StartsAtTheNextAddressAfterAnAbandonedHandshake) {
  listen_on_first_address(SOMAXCONN);
  {
    const RecordedConnection client(host_network->connect(add_port(kHostName), options));
    run_until([&] { return client.connection->is_handshaking(); });
  }
  EXPECT_TRUE(try_connect(add_port(kHostName)));
  EXPECT_TRUE(try_connect(add_port(kHostName)));
}

TEST_F(MultipleAddressesTest, ReportsARefusalByAllAddresses) {
  listener.reset();
  const RecordedConnection client(host_network->connect(add_port(kHostName), options));
  EXPECT_EQ(wait_for_close(client).code, ErrorCode::kConnectionRefused);
}

TEST_F(MultipleAddressesTest, ListensOnEveryAddress) {
  listener.reset();
  listener =
      server_network->listen(add_port(kHostName), LinkKind::kData, make_accept_callback()).value();
  EXPECT_TRUE(try_connect(add_port(kFirstHost)));
  EXPECT_TRUE(try_connect(add_port(kSecondHost)));
}

}  // namespace
}  // namespace flowdisk
