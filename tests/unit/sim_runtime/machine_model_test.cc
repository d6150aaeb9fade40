// The CPU model and the link model.
#include <gtest/gtest.h>

#include <deque>

#include "sim/runtime/network.h"

namespace flowdisk::sim {
namespace {

struct CountingEnd : ConnectionHandler {
  void handle_data(ByteSpan bytes) override {
    received.insert(received.end(), bytes.begin(), bytes.end());
  }
  void handle_closed(const Error& /*error*/) override { is_closed = true; }

  std::unique_ptr<Connection> connection;
  std::vector<std::byte> received;
  bool is_closed = false;
};

struct Stream {
  void send_bytes(size_t byte_count) {
    std::vector<std::byte> bytes(byte_count);
    for (std::byte& byte : bytes) {
      byte = static_cast<std::byte>(sent.size() % 251);
      sent.push_back(byte);
    }
    sender.connection->send(bytes);
  }

  CountingEnd sender;
  CountingEnd receiver;
  std::vector<std::byte> sent;
};

struct Machine {
  Machine(Simulation& simulation, SimNetwork& network, const std::string& name)
      : process(simulation, name), interface(network.attach(process, {Role::kServer, name})) {}

  SimProcess process;
  std::unique_ptr<SimNetworkInterface> interface;
};

class MachineModelTest : public testing::Test {
 protected:
  Stream& connect(Machine& source, Machine& destination) {
    Stream& stream = streams.emplace_back();
    const std::string& name = destination.process.get_machine();
    const auto listener =
        *destination.interface->listen(name + ":1", LinkKind::kData, [&](auto connection) {
          stream.receiver.connection = std::move(connection);
          stream.receiver.connection->set_handler(stream.receiver);
        });
    stream.sender.connection = source.interface->connect(name + ":1", {{Role::kServer, name}});
    stream.sender.connection->set_handler(stream.sender);
    simulation.run_for(1s);
    return stream;
  }

  /// Returns the milliseconds until `stream` has delivered all its bytes.
  double measure_delivery(const Stream& stream) {
    const Time start = simulation.now();
    simulation.run_until([&] { return stream.receiver.received.size() == stream.sent.size(); });
    EXPECT_TRUE(stream.receiver.received == stream.sent);
    return 1000 * to_seconds(simulation.now() - start);
  }

  /// One KiB per millisecond.
  static constexpr LinkOptions kSlowLink{.bytes_per_second = 1000 * kKiB};
  static constexpr CpuOptions kSlowCpu{.speed = 1, .kibibyte_cost = 1ms};

  Simulation simulation;
  SimNetwork network{simulation};
  Machine a{simulation, network, "a"};
  Machine b{simulation, network, "b"};
  Machine c{simulation, network, "c"};
  std::deque<Stream> streams;
};

TEST_F(MachineModelTest, BusyLoopReadsAtMost256KiBOfAConnectionBeforeTheNext) {
  Stream& bulk = connect(a, c);
  Stream& small = connect(b, c);
  simulation.set_cpu_options("c", kSlowCpu);
  bulk.send_bytes(2 * kMiB);
  simulation.run_for(1ms);
  small.send_bytes(1);
  const double small_time = measure_delivery(small);
  EXPECT_GT(small_time, 250);
  EXPECT_LT(small_time, 2 * 257);
  measure_delivery(bulk);
  EXPECT_NEAR(to_seconds(simulation.get_cpu("c").get_busy_time()), 2.048, 0.001);
}

TEST_F(MachineModelTest, SendingDelaysTheTimersOfTheSender) {
  Stream& stream = connect(a, b);
  simulation.set_cpu_options("a", kSlowCpu);
  stream.send_bytes(100 * kKiB);
  const Time start = simulation.now();
  bool has_fired = false;
  a.process.add_timer(a.process.now() + 1ms, [&] { has_fired = true; });
  ASSERT_TRUE(simulation.run_until([&] { return has_fired; }));
  EXPECT_NEAR(to_seconds(simulation.now() - start), 0.1, 0.001);
}

TEST_F(MachineModelTest, StealPausesTakeTheirFractionOfTheTime) {
  Stream& stream = connect(a, b);
  CpuOptions options = kSlowCpu;
  options.steal_fraction = 0.36;
  simulation.set_cpu_options("b", options);
  stream.send_bytes(6400 * kKiB);
  measure_delivery(stream);
  EXPECT_NEAR(to_seconds(simulation.get_cpu("b").get_busy_time()), 10, 0.4);
}

TEST_F(MachineModelTest, ReadyEventsSurviveAPauseAndTheEndOfTheModel) {
  Stream& stream = connect(a, b);
  simulation.set_cpu_options("b", kSlowCpu);
  stream.send_bytes(kMiB);
  simulation.run_for(10ms);
  b.process.set_paused(true);
  simulation.run_for(5s);
  EXPECT_EQ(stream.receiver.received.size(), 256 * kKiB);
  simulation.set_cpu_options("b", {});
  b.process.set_paused(false);
  EXPECT_LT(measure_delivery(stream), 1);
}

TEST_F(MachineModelTest, PacketWaitsForOneCongestionWindowOfEachOtherConnection) {
  Stream& first = connect(a, c);
  Stream& second = connect(a, c);
  Stream& small = connect(b, c);
  network.get_link("c").options = kSlowLink;
  first.send_bytes(2 * kMiB);
  second.send_bytes(2 * kMiB);
  simulation.run_for(1ms);
  EXPECT_EQ(first.sender.connection->get_queued_bytes(), 0U);
  small.send_bytes(1);
  EXPECT_NEAR(measure_delivery(small), 512, 2);
  EXPECT_NEAR(measure_delivery(first) + measure_delivery(second), 4096 - 512, 10);
}

TEST_F(MachineModelTest, DirectionsShareOnlyAHalfDuplexLink) {
  Stream& outbound = connect(a, b);
  Stream& inbound = connect(c, a);
  for (const bool is_half_duplex : {false, true}) {
    network.get_link("a").options = kSlowLink;
    network.get_link("a").options.is_half_duplex = is_half_duplex;
    outbound.send_bytes(kMiB);
    inbound.send_bytes(kMiB);
    EXPECT_NEAR(measure_delivery(outbound) + measure_delivery(inbound),
                is_half_duplex ? 2048 : 1024, 10);
  }
}

TEST_F(MachineModelTest, JitterAndAChangeOfTheLinkKeepTheOrderUpToTheClose) {
  Stream& stream = connect(a, b);
  network.get_link("a").options = {.bytes_per_second = 1e9, .jitter = {0ms, 20ms}};
  for (int index = 0; index < 200; ++index) {
    if (index == 190) {
      network.get_link("a").options = {};
    }
    stream.send_bytes(10 * kKiB);
    simulation.run_for(100us);
  }
  stream.sender.connection.reset();
  measure_delivery(stream);
  EXPECT_TRUE(simulation.run_until([&] { return stream.receiver.is_closed; }));
}

}  // namespace
}  // namespace flowdisk::sim
