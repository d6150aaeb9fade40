// What a local peer can do to the descriptors and the memory that it has passed.
#include "runtime/ipc.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/un.h>

#include <thread>

#include "unit/linux/network_fixture.h"

namespace flowdisk {
namespace {

using testing::HasSubstr;

constexpr size_t kPageBytes = 4096;

struct CallbackHandler final : IpcHandler {
  void handle_receive_turn() override { on_receive_turn(); }
  void handle_send_turn() override { on_send_turn(); }
  void handle_hangup() override { has_hangup = true; }

  Task on_receive_turn = [] {};
  Task on_send_turn = [] {};
  bool has_hangup = false;
};

class IpcTest : public NetworkFixture {
 protected:
  IpcTest() {
    host_network = create_socket_network(*loop, host_config).value();
    sockaddr_un address{.sun_family = AF_UNIX};
    get_path("socket").copy(address.sun_path, sizeof(address.sun_path) - 1);
    listener = host_network->get_ipc()
                   ->listen(address.sun_path,
                            [this](auto accepted_connection) {
                              connection = std::move(accepted_connection);
                              connection->set_handler(handler);
                            })
                   .value();
    EXPECT_EQ(connect(peer.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
    run_until([this] { return connection != nullptr; });
  }

  Result<DescriptorList> pass_descriptors(const std::vector<int>& numbers) {
    const size_t size = numbers.size() * sizeof(int);
    std::vector<cmsghdr> control(2 + numbers.size());
    control[0] = {.cmsg_len = CMSG_LEN(size), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(&control[1], numbers.data(), size);
    std::byte byte{};
    iovec vector{&byte, 1};
    const msghdr message{.msg_iov = &vector,
                         .msg_iovlen = 1,
                         .msg_control = control.data(),
                         .msg_controllen = CMSG_SPACE(size)};
    EXPECT_EQ(sendmsg(peer.get(), &message, 0), 1);
    DescriptorList descriptors;
    Result<size_t> count;
    run_until([&] { return (count = connection->receive({&byte, 1}, descriptors)) != 0; });
    FLOWDISK_RETURN_IF_ERROR(count);
    return descriptors;
  }

  std::unique_ptr<Descriptor> pass_descriptor(const FileDescriptor& file) {
    return std::move(pass_descriptors({file.get()}).value().at(0));
  }

  static FileDescriptor create_memory_file(const std::string& content) {
    FileDescriptor file(memfd_create("test", 0));
    EXPECT_EQ(write(file.get(), content.data(), content.size()), content.size());
    return file;
  }

  FileDescriptor peer{socket(AF_UNIX, SOCK_STREAM, 0)};
  CallbackHandler handler;
  std::unique_ptr<IpcConnection> connection;
};

TEST_F(IpcTest, MapsAnUnalignedRangeOfAMemoryFile) {
  const auto descriptor = pass_descriptor(create_memory_file(std::string(kPageBytes, 'a') + "bcd"));
  EXPECT_EQ(descriptor->map_memory(kPageBytes + 1, 2).value()->get_bytes()[1], std::byte{'d'});
  EXPECT_FALSE(descriptor->map_memory(kPageBytes + 1, 3));
  EXPECT_FALSE(descriptor->map_memory(1, ~uint64_t{0}));
}

TEST_F(IpcTest, SurvivesTheTruncationOfMappedMemory) {
  const FileDescriptor file = create_memory_file(std::string(3 * kPageBytes, 'a'));
  const auto mapping = pass_descriptor(file)->map_memory(0, 3 * kPageBytes).value();
  volatile std::byte* const bytes = mapping->get_bytes().data();
  ASSERT_EQ(ftruncate(file.get(), kPageBytes), 0);
  EXPECT_EQ(std::byte{bytes[0]}, std::byte{'a'});
  EXPECT_FALSE(connection->has_memory_fault());
  EXPECT_EQ(std::byte{bytes[kPageBytes + 1]}, std::byte{0});
  bytes[2 * kPageBytes + 1] = std::byte{1};
  EXPECT_TRUE(connection->has_memory_fault());
}

TEST_F(IpcTest, RefusesDescriptorsOfTheWrongKind) {
  for (const char* path : {"/dev/zero", "/proc/self/stat"}) {
    const auto descriptor = pass_descriptor(FileDescriptor(open(path, O_RDONLY)));
    EXPECT_THAT(descriptor->map_memory(0, 1).error().message, HasSubstr("must be a memfd"));
    EXPECT_THAT(descriptor->open_event().error().message, HasSubstr("not an eventfd"));
    EXPECT_FALSE(descriptor->send(view_bytes(1)));
  }
  const FileDescriptor event(eventfd(0, 0));
  EXPECT_FALSE(pass_descriptors(std::vector(kMaxReceivedDescriptorCount + 1, event.get())));
}

TEST_F(IpcTest, ReportsEachSignalOnce) {
  const FileDescriptor file(eventfd(0, EFD_NONBLOCK));
  const auto event = pass_descriptor(file)->open_event().value();
  int signal_count = 0;
  event->watch_signals([&] { ++signal_count; });
  for (int expected_count = 1; expected_count <= 3; ++expected_count) {
    eventfd_write(file.get(), 1);
    run_until([&] { return signal_count > expected_count - 1; });
    run_for(5ms);
    EXPECT_EQ(signal_count, expected_count);
  }
}

TEST_F(IpcTest, SignalToAFullBlockingEventDoesNotBlockTheLoop) {
  const FileDescriptor file(eventfd(0, 0));
  eventfd_write(file.get(), ~uint64_t{1});
  const auto event = pass_descriptor(file)->open_event().value();
  for (int index = 0; index < 1000; ++index) {
    event->send_signal();
  }
  run_for(5ms);
  eventfd_t value = 0;
  eventfd_read(file.get(), &value);
  fcntl(file.get(), F_SETFL, O_NONBLOCK);
  eventfd_t total = 0;
  run_until([&] { return (total += eventfd_read(file.get(), &value) == 0 ? value : 0) >= 17; });
  // Sixteen writes have waited, and one more stands for all later signals.
  run_for(5ms);
  EXPECT_EQ(total, 17);
  EXPECT_NE(eventfd_read(file.get(), &value), 0);
}

TEST_F(IpcTest, SendToAPeerThatDoesNotReadFailsInsteadOfBlocking) {
  const std::vector<std::byte> bytes(kPageBytes);
  int count = 0;
  while (count < 100'000 && connection->send(bytes, nullptr)) {
    ++count;
  }
  EXPECT_LT(count, 100'000);
}

TEST_F(IpcTest, ReportsAHangupAheadOfUnreadBytes) {
  ASSERT_EQ(write(peer.get(), "x", 1), 1);
  peer = {};
  run_until([this] { return handler.has_hangup; });
}

TEST_F(IpcTest, EndlessTurnsOfEitherClassLeaveTimersRunning) {
  Timer timer(*loop, [] {});
  int turn_count = 0;
  handler.on_receive_turn = [&] {
    EXPECT_FALSE(timer.is_pending()) << "turn " << turn_count;
    ++turn_count;
    timer.start_soon();
    std::this_thread::sleep_for(kMinSurplusSlice);
    connection->schedule_receive_turn();
  };
  connection->schedule_receive_turn();
  run_until([&] { return turn_count >= 10; });
  connection->set_traffic_class(TrafficClass::kSurplus);
  run_until([&] { return turn_count >= 20; });
}

TEST_F(IpcTest, SurplusTurnRunsAfterTheDueTimers) {
  for (const TrafficClass traffic_class : {TrafficClass::kDefault, TrafficClass::kSurplus}) {
    Timer timer(*loop, [] {});
    std::optional<bool> was_timer_pending;
    handler.on_receive_turn = [&] { was_timer_pending = timer.is_pending(); };
    connection->set_traffic_class(traffic_class);
    connection->schedule_receive_turn();
    timer.start_soon();
    run_until([&] { return was_timer_pending.has_value(); });
    EXPECT_EQ(was_timer_pending, traffic_class == TrafficClass::kDefault);
  }
}

}  // namespace
}  // namespace flowdisk
