#include <netinet/in.h>

#include <thread>

#include "unit/linux/network_fixture.h"

namespace flowdisk {
namespace {

constexpr size_t kSurplusConnectionCount = 8;

/// The server has surplus connections, and one priority connection that it accepted last.
class SurplusSliceTest : public NetworkFixture {
 protected:
  SurplusSliceTest() {
    server_config.io_thread_count = host_config.io_thread_count = 0;
    start_networks();
    for (size_t index = 0; index <= kSurplusConnectionCount; ++index) {
      clients.emplace_back(host_network->connect(address, options));
      run_until(
          [this] { return clients.back().is_connected && accepted.size() == clients.size(); });
      accepted.back().connection->set_traffic_class(
          index < kSurplusConnectionCount ? TrafficClass::kSurplus : TrafficClass::kPriority);
    }
  }

  /// Makes each surplus receive call `on_receive`, and take a whole slice.
  void start_surplus_receives(const std::function<void()>& on_receive) {
    for (size_t index = 0; index < kSurplusConnectionCount; ++index) {
      accepted[index].on_data = [this, on_receive] {
        ++surplus_count;
        on_receive();
        std::this_thread::sleep_for(kMinSurplusSlice);
      };
      clients[index].send_text("surplus");
    }
  }

  std::deque<RecordedConnection> clients;
  size_t surplus_count = 0;
};

TEST_F(SurplusSliceTest, FlushesAPriorityReplyBeforeTheNextSurplusReceive) {
  RecordedConnection& priority = accepted.back();
  start_surplus_receives([&] {
    EXPECT_EQ(priority.connection->get_queued_bytes(), 0) << "surplus receive " << surplus_count;
    priority.send_text("r");
  });
  run_until([&] { return clients.back().received.size() == kSurplusConnectionCount; });
}

TEST_F(SurplusSliceTest, RunsDueTimersBetweenSlices) {
  Timer timer(*loop, [] {});
  start_surplus_receives([&] {
    EXPECT_FALSE(timer.is_pending()) << "surplus receive " << surplus_count;
    timer.start_soon();
  });
  run_until([&] { return surplus_count == kSurplusConnectionCount; });
}

TEST_F(SurplusSliceTest, ContinuousPriorityTrafficDoesNotStarveSurplus) {
  accepted.back().on_data = [this] { accepted.back().send_text("reply"); };
  clients.back().on_data = [this] { clients.back().send_text("request"); };
  Timer timer(*loop, [&] {
    accepted.back().send_text("notice");
    timer.start_soon();
  });
  timer.start_soon();
  start_surplus_receives([] {});
  accepted.front().send_text("reply");
  run_until([&] {
    return surplus_count == kSurplusConnectionCount && clients.front().received == "reply";
  });
}

TEST(SurplusSlice, GrowsWithTheTimeOfTheOtherWork) {
  EXPECT_EQ(get_surplus_slice(0ms), kMinSurplusSlice);
  EXPECT_EQ(get_surplus_slice(90ms), 10ms);
}

struct AddressFamily {
  std::string listen_host;
  std::string connect_host;
  /// The socket option that sets the field in the packets of this connection.
  int level;
  int option;
};

void PrintTo(const AddressFamily& family, std::ostream* output) {
  *output << family.connect_host << " to " << family.listen_host;
}

class DscpTest : public NetworkFixture, public testing::WithParamInterface<AddressFamily> {
 protected:
  /// Returns the DSCP values of this process's connected sockets that have `port` at either end.
  static std::vector<int> list_dscp_values(const std::string& port) {
    std::vector<int> values;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int socket = std::stoi(entry.path().filename());
      SocketAddress local;
      SocketAddress peer;
      int value = 0;
      socklen_t size = sizeof(value);
      if (getsockname(socket, local.get(), &local.size) == 0 &&
          getpeername(socket, peer.get(), &peer.size) == 0 &&
          getsockopt(socket, GetParam().level, GetParam().option, &value, &size) == 0 &&
          (format_address(local).ends_with(port) || format_address(peer).ends_with(port))) {
        values.push_back(value >> 2);
      }
    }
    return values;
  }
};

TEST_P(DscpTest, MarksBothEndsOfAPriorityConnectionOnly) {
  server_config.priority_dscp = host_config.priority_dscp = 46;
  start_networks();
  const std::string reserved_address = reserve_address();
  const std::string port = reserved_address.substr(reserved_address.rfind(':'));
  const auto family_listener = server_network->listen(GetParam().listen_host + port,
                                                      LinkKind::kData, make_accept_callback());
  if (!family_listener && GetParam().listen_host.starts_with('[')) {
    GTEST_SKIP() << family_listener.error().message;
  }
  const RecordedConnection client(host_network->connect(GetParam().connect_host + port, options));
  client.connection->set_traffic_class(TrafficClass::kPriority);
  run_until([&] { return client.is_connected && accepted.size() == 1; });
  EXPECT_THAT(list_dscp_values(port), testing::UnorderedElementsAre(46, 0));
  accepted.front().connection->set_traffic_class(TrafficClass::kPriority);
  EXPECT_THAT(list_dscp_values(port), testing::ElementsAre(46, 46));
  client.connection->set_traffic_class(TrafficClass::kSurplus);
  accepted.front().connection->set_traffic_class(TrafficClass::kDefault);
  EXPECT_THAT(list_dscp_values(port), testing::ElementsAre(0, 0));
}

INSTANTIATE_TEST_SUITE_P(
    Families, DscpTest,
    testing::Values(AddressFamily{"127.0.0.1", "127.0.0.1", IPPROTO_IP, IP_TOS},
                    AddressFamily{"[::1]", "[::1]", IPPROTO_IPV6, IPV6_TCLASS},
                    AddressFamily{"[::ffff:127.0.0.1]", "127.0.0.1", IPPROTO_IP, IP_TOS}));

}  // namespace
}  // namespace flowdisk
