#include <netinet/tcp.h>

#include "unit/linux/network_fixture.h"

namespace flowdisk {
namespace {

using DelayedAcknowledgmentTest = NetworkFixture;

/// Returns this process's socket that is connected to `address`, or -1.
int find_client_socket(const std::string& address) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int socket = std::stoi(entry.path().filename());
    SocketAddress peer;
    if (getpeername(socket, peer.get(), &peer.size) == 0 && format_address(peer) == address) {
      return socket;
    }
  }
  return -1;
}

TEST_F(DelayedAcknowledgmentTest, ARequestAfterAnIdlePeriodEndsTheImmediateAcknowledgments) {
  start_networks();
  const RecordedConnection client(host_network->connect(address, options));
  run_until([&] { return client.is_connected && accepted.size() == 1; });
  run_for(300ms);
  const int socket = find_client_socket(address);
  int is_immediate = 1;
  socklen_t size = sizeof(is_immediate);
  ASSERT_EQ(setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &is_immediate, size), 0);
  client.send_text("request");
  run_until([&] { return accepted.front().received == "request"; });
  ASSERT_EQ(getsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &is_immediate, &size), 0);
  EXPECT_EQ(is_immediate, 0);
}

}  // namespace
}  // namespace flowdisk
