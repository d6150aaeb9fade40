#include "sim/runtime/network.h"

#include <gtest/gtest.h>

namespace flowdisk::sim {
namespace {

struct RecordingEnd : ConnectionHandler {
  void adopt(std::unique_ptr<Connection> new_connection) {
    connection = std::move(new_connection);
    connection->set_handler(*this);
  }
  void send_text(std::string_view text) const { connection->send(std::as_bytes(std::span(text))); }
  void handle_connected() override { is_connected = true; }
  void handle_data(ByteSpan bytes) override {
    received.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
  void handle_closed(const Error& error) override { close_code = error.code; }

  std::unique_ptr<Connection> connection;
  bool is_connected = false;
  std::string received;
  std::optional<ErrorCode> close_code;
};

class SimNetworkTest : public testing::Test {
 protected:
  void connect(const std::string& address = "b:1", const std::string& peer_name = "b") {
    client.adopt(
        client_network->connect(address, {{Role::kServer, peer_name}, LinkKind::kData, 0}));
    simulation.run_for(1s);
  }

  Simulation simulation;
  SimNetwork network{simulation};
  SimProcess client_process{simulation, "a"};
  SimProcess server_process{simulation, "b"};
  std::unique_ptr<SimNetworkInterface> client_network =
      network.attach(client_process, {Role::kHost, "a"});
  std::unique_ptr<Network> server_network = network.attach(server_process, {Role::kServer, "b"});
  RecordingEnd client;
  RecordingEnd server;
  std::unique_ptr<Listener> listener = *server_network->listen(
      "b:1", LinkKind::kData, [this](auto connection) { server.adopt(std::move(connection)); });
};

TEST_F(SimNetworkTest, ChargesAHandshakeAtBothEnds) {
  network.get_options().handshake_cost = 700ms;
  connect();
  EXPECT_TRUE(client.connection->is_handshaking());
  simulation.run_for(500ms);
  EXPECT_TRUE(client.is_connected);
  EXPECT_FALSE(client.connection->is_handshaking());
  EXPECT_EQ(network.get_handshake_count(), 1);
}

TEST_F(SimNetworkTest, AHandshakeWithAFrozenProcessTimesOut) {
  server_process.set_paused(true);
  connect();
  EXPECT_TRUE(client.connection->is_handshaking());
  simulation.run_for(kHandshakeTimeout);
  EXPECT_EQ(client.close_code, ErrorCode::kUnavailable);
}

TEST_F(SimNetworkTest, KeepaliveClosesAnIdleConnectionToAMachineWithoutPower) {
  connect();
  client_process.crash(CrashKind::kPowerLoss);
  simulation.run_for(kKeepaliveTimeout - 1s);
  EXPECT_FALSE(server.close_code);
  simulation.run_for(2s);
  EXPECT_EQ(server.close_code, ErrorCode::kUnavailable);
}

TEST_F(SimNetworkTest, KeepaliveClosesAnIdleConnectionInALongPartitionOnly) {
  connect();
  const auto partition = network.block_one_way({"a", "b"});
  simulation.run_for(kKeepaliveTimeout - 1s);
  network.heal(partition);
  simulation.run_for(2s);
  EXPECT_FALSE(server.close_code);
  network.block_one_way({"a", "b"});
  simulation.run_for(kKeepaliveTimeout + 1s);
  EXPECT_TRUE(client.close_code && server.close_code);
}

TEST_F(SimNetworkTest, AppliesBackpressureAndPreservesOrder) {
  connect();
  EXPECT_EQ(server.connection->get_peer(), (Identity{Role::kHost, "a"}));
  server.connection->set_reading(false);
  std::string text;
  while (text.size() < 3 * kMiB) {
    text += std::to_string(text.size());
  }
  client.send_text(text);
  simulation.run_for(1s);
  EXPECT_EQ(client.connection->get_queued_bytes(), text.size() - 2 * kMiB);
  server.connection->set_reading(true);
  simulation.run_for(1s);
  EXPECT_TRUE(server.received == text);
}

TEST_F(SimNetworkTest, RefusesAddressWithoutListener) {
  connect("b:2");
  EXPECT_EQ(client.close_code, ErrorCode::kConnectionRefused);
}

TEST_F(SimNetworkTest, RejectsUnexpectedPeer) {
  connect("b:1", "c");
  EXPECT_EQ(client.close_code, ErrorCode::kPermissionDenied);
}

TEST_F(SimNetworkTest, DeliversBytesOfClosedConnectionAfterOneWayPartition) {
  connect();
  const auto partition = network.block_one_way({"a", "b", 0});
  client.send_text("late");
  server.send_text("reply");
  simulation.run_for(1s);
  client.connection.reset();
  simulation.run_for(1s);
  EXPECT_EQ(client.received, "reply");
  EXPECT_EQ(server.received, "");
  network.heal(partition);
  simulation.run_for(1s);
  EXPECT_EQ(server.received, "late");
  EXPECT_EQ(server.close_code, ErrorCode::kUnavailable);
}

TEST_F(SimNetworkTest, ProcessExitClosesConnections) {
  connect();
  server_process.crash();
  simulation.run_for(1s);
  EXPECT_EQ(client.close_code, ErrorCode::kUnavailable);
}

TEST_F(SimNetworkTest, PowerLossIsSilentUntilPowerReturns) {
  connect();
  server_process.crash(CrashKind::kPowerLoss);
  client.send_text("x");
  simulation.run_for(10s);
  EXPECT_EQ(client.close_code, std::nullopt);
  network.set_powered("b", true);
  simulation.run_for(1s);
  EXPECT_EQ(client.close_code, ErrorCode::kUnavailable);
}

TEST_F(SimNetworkTest, HandshakeWaitsForPausedListener) {
  server_process.set_paused(true);
  connect();
  EXPECT_FALSE(client.is_connected);
  server_process.set_paused(false);
  simulation.run_for(1s);
  EXPECT_TRUE(client.is_connected);
}

TEST_F(SimNetworkTest, ResetClosesBothEnds) {
  connect();
  network.reset_connections({.source = "b"});
  simulation.run_for(1s);
  EXPECT_EQ(client.close_code, ErrorCode::kUnavailable);
  EXPECT_EQ(server.close_code, ErrorCode::kUnavailable);
}

TEST_F(SimNetworkTest, UnixSocketIgnoresPartitions) {
  const auto unix_listener = server_network->listen_unix(
      "/run/disk.sock", [this](auto connection) { server.adopt(std::move(connection)); });
  network.block_both_ways({});
  client.adopt(client_network->connect_unix("/run/disk.sock"));
  client.send_text("x");
  simulation.run_for(1s);
  EXPECT_EQ(server.received, "x");
  EXPECT_EQ(server.connection->get_peer().role, Role::kLocal);
}

}  // namespace
}  // namespace flowdisk::sim
