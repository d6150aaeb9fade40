#include "linux/network/path_fault_network.h"
#include "unit/linux/network_fixture.h"

namespace flowdisk {
namespace {

class PathFaultTest : public NetworkFixture {
 protected:
  PathFaultTest() {
    start_networks();
    network = create_path_fault_network(*loop, *host_network);
    for (const uint32_t path : {0, 1}) {
      const RecordedConnection& client = connect_path(path);
      run_until([&] { return client.is_connected && accepted.size() == clients.size(); });
    }
  }

  RecordedConnection& connect_path(std::optional<uint32_t> path) {
    options.path = path;
    return clients.emplace_back(network->connect(address, options));
  }

  std::unique_ptr<PathFaultNetwork> network;
  std::deque<RecordedConnection> clients;
};

TEST_F(PathFaultTest, DropDelaysBytesAndConnectsOnOnePath) {
  network->cut_path(0, PathFault::kDrop);
  const RecordedConnection& late_client = connect_path(0);
  clients[0].send_text("request");
  accepted[0].send_text("reply");
  clients[1].send_text("other path");
  run_until([&] { return accepted[1].received == "other path"; });
  run_for(50ms);
  EXPECT_EQ(accepted[0].received, "");
  EXPECT_EQ(clients[0].received, "");
  EXPECT_FALSE(late_client.is_connected);

  network->restore_paths();
  run_until([&] {
    return accepted[0].received == "request" && clients[0].received == "reply" &&
           late_client.is_connected;
  });
}

TEST_F(PathFaultTest, ResetClosesOnlyConnectionsWithAPath) {
  network->cut_path(std::nullopt, PathFault::kReset);
  connect_path(1);
  for (const RecordedConnection& client : clients) {
    EXPECT_EQ(wait_for_close(client).code, ErrorCode::kUnavailable);
  }
  const RecordedConnection& redirected = connect_path(std::nullopt);
  run_until([&] { return redirected.is_connected; });
}

}  // namespace
}  // namespace flowdisk
