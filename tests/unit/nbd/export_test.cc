#include "nbd/export.h"

#include <gmock/gmock.h>

#include <cerrno>
#include <deque>

#include "sim/runtime/write_access_store.h"
#include "unit/nbd/raw_client.h"
namespace flowdisk::nbd {
#include "sim/runtime/write_access_store.h"
namespace {
#include "sim/runtime/write_access_store.h"
using frontend::kMaxConnectionRequestCount;
#include "sim/runtime/write_access_store.h"
using frontend::Request;
#include "sim/runtime/write_access_store.h"
using testing::ElementsAre;
#include "sim/runtime/write_access_store.h"
using testing::Pair;
#include "sim/runtime/write_access_store.h"
constexpr uint64_t kExportBytes = 1 * kGiB;
#include "sim/runtime/write_access_store.h"
struct RecordingBackend final : frontend::Backend {
#include "sim/runtime/write_access_store.h"
  void submit(Request request) override { requests.push_back(std::move(request)); }
#include "sim/runtime/write_access_store.h"
  void discard_requests(uint64_t client_id, bool only_writes) override {
#include "sim/runtime/write_access_store.h"
    discards.emplace_back(client_id, only_writes);
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  void complete_requests() {
#include "sim/runtime/write_access_store.h"
    for (const Request& request : std::exchange(requests, {})) {
#include "sim/runtime/write_access_store.h"
      std::vector<Buffer> data;
#include "sim/runtime/write_access_store.h"
      if (request.operation == Operation::kRead) {
#include "sim/runtime/write_access_store.h"
        data.push_back(Buffer::allocate_zeroed(request.range.length));
#include "sim/runtime/write_access_store.h"
      }
#include "sim/runtime/write_access_store.h"
      request.client->send_success(request, data);
#include "sim/runtime/write_access_store.h"
    }
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  std::vector<Request> requests;
#include "sim/runtime/write_access_store.h"
  std::vector<std::pair<uint64_t, bool>> discards;
#include "sim/runtime/write_access_store.h"
};
#include "sim/runtime/write_access_store.h"
class ExportTest : public testing::Test {
#include "sim/runtime/write_access_store.h"
 protected:
#include "sim/runtime/write_access_store.h"
  ExportTest() { EXPECT_TRUE(server.listen(*interface, "/disk.sock")); }
#include "sim/runtime/write_access_store.h"
  RawClient& connect_client() {
#include "sim/runtime/write_access_store.h"
    return clients.emplace_back(simulation, interface->connect_unix("/disk.sock"));
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  RawClient& connect_negotiated_client() {
#include "sim/runtime/write_access_store.h"
    RawClient& client = connect_client();
#include "sim/runtime/write_access_store.h"
    EXPECT_EQ(client.negotiate_export(), kExportBytes);
#include "sim/runtime/write_access_store.h"
    return client;
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  /// Connects a client that requests `byte_count` bytes `request_count` times and reads nothing.
#include "sim/runtime/write_access_store.h"
  RawClient& connect_client_that_never_reads(uint64_t byte_count, uint64_t request_count = 4) {
#include "sim/runtime/write_access_store.h"
    RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
    client.connection->set_reading(false);
#include "sim/runtime/write_access_store.h"
    for (uint64_t cookie = 0; cookie < request_count; ++cookie) {
#include "sim/runtime/write_access_store.h"
      client.send_request(Command::kRead, cookie, {0, byte_count});
#include "sim/runtime/write_access_store.h"
    }
#include "sim/runtime/write_access_store.h"
    return client;
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  /// Returns the bytes of the requests that the backend has completed.
#include "sim/runtime/write_access_store.h"
  uint64_t complete_requests_for(Duration duration) {
#include "sim/runtime/write_access_store.h"
    uint64_t byte_count = 0;
#include "sim/runtime/write_access_store.h"
    for (const Time end_time = process.now() + duration; process.now() < end_time;) {
#include "sim/runtime/write_access_store.h"
      simulation.run_for(10ms);
#include "sim/runtime/write_access_store.h"
      for (const Request& request : backend.requests) {
#include "sim/runtime/write_access_store.h"
        byte_count += request.range.length;
#include "sim/runtime/write_access_store.h"
      }
#include "sim/runtime/write_access_store.h"
      backend.complete_requests();
#include "sim/runtime/write_access_store.h"
    }
#include "sim/runtime/write_access_store.h"
    return byte_count;
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  /// Returns the type of the option's final reply.
#include "sim/runtime/write_access_store.h"
  static OptionReply execute_option(RawClient& client, Option option, const Encoder& data) {
#include "sim/runtime/write_access_store.h"
    client.send_option(option, data);
#include "sim/runtime/write_access_store.h"
    while (true) {
#include "sim/runtime/write_access_store.h"
      const std::vector<std::byte> header = client.receive_bytes(20);
#include "sim/runtime/write_access_store.h"
      Decoder decoder(header);
#include "sim/runtime/write_access_store.h"
      EXPECT_EQ(decoder.read<uint64_t>(), kOptionReplyMagic);
#include "sim/runtime/write_access_store.h"
      EXPECT_EQ(Option{decoder.read<uint32_t>()}, option);
#include "sim/runtime/write_access_store.h"
      const OptionReply type{decoder.read<uint32_t>()};
#include "sim/runtime/write_access_store.h"
      client.receive_bytes(decoder.read<uint32_t>());
#include "sim/runtime/write_access_store.h"
      if (type != OptionReply::kInfo) {
#include "sim/runtime/write_access_store.h"
        return type;
#include "sim/runtime/write_access_store.h"
      }
#include "sim/runtime/write_access_store.h"
    }
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  sim::Simulation simulation;
#include "sim/runtime/write_access_store.h"
  sim::SimNetwork network{simulation};
#include "sim/runtime/write_access_store.h"
  sim::SimProcess process{simulation};
#include "sim/runtime/write_access_store.h"
  std::unique_ptr<sim::SimNetworkInterface> interface = network.attach(process, {});
#include "sim/runtime/write_access_store.h"
  RecordingBackend backend;
#include "sim/runtime/write_access_store.h"
  sim::MemoryWriteAccessStore store;
#include "sim/runtime/write_access_store.h"
  frontend::ClientRegistry registry{process, backend, store};
#include "sim/runtime/write_access_store.h"
  frontend::MemoryBudget memory{frontend::kMaxBorrowedProcessBytes};
#include "sim/runtime/write_access_store.h"
  Export server{process, registry, {"disk", kExportBytes}, memory};
#include "sim/runtime/write_access_store.h"
  std::deque<RawClient> clients;
#include "sim/runtime/write_access_store.h"
};
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, ContinuesTheHandshakeAfterRefusedOptions) {
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_client();
#include "sim/runtime/write_access_store.h"
  client.exchange_greeting();
#include "sim/runtime/write_access_store.h"
  const auto encode_name = [](std::string_view name) {
#include "sim/runtime/write_access_store.h"
    return Encoder(static_cast<uint32_t>(name.size()), name, uint16_t{0});
#include "sim/runtime/write_access_store.h"
  };
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(execute_option(client, Option{99}, Encoder(1U)), OptionReply::kErrorUnsupported);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(execute_option(client, Option::kList, Encoder(1U)), OptionReply::kErrorInvalid);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(execute_option(client, Option::kGo, Encoder(~0U)), OptionReply::kErrorInvalid);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(execute_option(client, Option::kSetMetaContext, Encoder(0U, 0U)),
#include "sim/runtime/write_access_store.h"
            OptionReply::kErrorInvalid);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(execute_option(client, Option::kGo, encode_name("other")), OptionReply::kErrorUnknown);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(execute_option(client, Option::kGo, encode_name("disk")), OptionReply::kAck);
#include "sim/runtime/write_access_store.h"
  client.send_request(Command::kFlush, 1, {});
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(client.receive_reply(), (SimpleReply{1, 0}));
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, RefusesInvalidRequestsAndKeepsTheConnection) {
#include "sim/runtime/write_access_store.h"
  struct Case {
#include "sim/runtime/write_access_store.h"
    Command command;
#include "sim/runtime/write_access_store.h"
    ByteRange range;
#include "sim/runtime/write_access_store.h"
    uint32_t expected_error = EINVAL;
#include "sim/runtime/write_access_store.h"
    uint16_t flags = 0;
#include "sim/runtime/write_access_store.h"
  };
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  uint64_t cookie = 0;
#include "sim/runtime/write_access_store.h"
  for (const Case& input : std::initializer_list<Case>{
#include "sim/runtime/write_access_store.h"
           {Command::kRead, {1, 512}},
#include "sim/runtime/write_access_store.h"
           {Command::kWrite, {0, 100}},
#include "sim/runtime/write_access_store.h"
           {Command::kTrim, {0, 0}},
#include "sim/runtime/write_access_store.h"
           {Command::kRead, {kExportBytes, 512}},
#include "sim/runtime/write_access_store.h"
           {Command::kRead, {~uint64_t{511}, 1024}},
#include "sim/runtime/write_access_store.h"
           {Command::kWrite, {kExportBytes, 512}, ENOSPC},
#include "sim/runtime/write_access_store.h"
           {Command::kWriteZeroes, {512, kExportBytes}, ENOSPC},
#include "sim/runtime/write_access_store.h"
           {Command::kWrite, {0, kMaxRequestBytes + 512}},
#include "sim/runtime/write_access_store.h"
           {Command::kBlockStatus, {0, 512}},
#include "sim/runtime/write_access_store.h"
           {Command::kRead, {0, 512}, EINVAL, kCommandNoHole},
#include "sim/runtime/write_access_store.h"
           {Command{77}, {0, 512}},
#include "sim/runtime/write_access_store.h"
       }) {
#include "sim/runtime/write_access_store.h"
    client.send_request(input.command, ++cookie, input.range, input.flags);
#include "sim/runtime/write_access_store.h"
    EXPECT_EQ(client.receive_reply(), (SimpleReply{cookie, input.expected_error})) << cookie;
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  EXPECT_TRUE(backend.requests.empty());
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, ClosesTheConnectionAfterAWrongMagicNumber) {
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  client.connection->send(Buffer::allocate_zeroed(kRequestHeaderBytes));
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  EXPECT_TRUE(client.is_closed);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(server.get_connection_count(), 0);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, FirstWriteOfANewerConnectionRevokesTheOlderOne) {
#include "sim/runtime/write_access_store.h"
  RawClient& old_client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  old_client.send_request(Command::kWrite, 1, {0, 512});
#include "sim/runtime/write_access_store.h"
  connect_negotiated_client().send_request(Command::kWrite, 1, {0, 512});
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  EXPECT_THAT(backend.discards, ElementsAre(Pair(1, true)));
#include "sim/runtime/write_access_store.h"
  old_client.send_request(Command::kTrim, 2, {0, 512});
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(old_client.receive_reply(), (SimpleReply{2, EPERM}));
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(backend.requests.size(), 2);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, NewerReaderDoesNotRevokeTheWriter) {
#include "sim/runtime/write_access_store.h"
  RawClient& writer = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  RawClient& reader = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  reader.send_request(Command::kRead, 1, {0, 512});
#include "sim/runtime/write_access_store.h"
  reader.send_request(Command::kFlush, 2, {});
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  writer.send_request(Command::kWrite, 1, {0, 512});
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(backend.requests.size(), 2);
#include "sim/runtime/write_access_store.h"
  EXPECT_TRUE(backend.discards.empty());
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, AnswersEarlierRequestsBeforeADisconnect) {
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  client.send_request(Command::kWrite, 1, {0, 512});
#include "sim/runtime/write_access_store.h"
  client.send_request(Command::kDisconnect, 2, {});
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  backend.complete_requests();
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(client.receive_reply(), (SimpleReply{1, 0}));
#include "sim/runtime/write_access_store.h"
  EXPECT_TRUE(client.is_closed);
#include "sim/runtime/write_access_store.h"
  EXPECT_TRUE(backend.discards.empty());
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, BoundsTheRequestCount) {
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  for (uint64_t cookie = 0; cookie < kMaxConnectionRequestCount + 10; ++cookie) {
#include "sim/runtime/write_access_store.h"
    client.send_request(Command::kTrim, cookie, {cookie * 512, 512});
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(backend.requests.size(), kMaxConnectionRequestCount);
#include "sim/runtime/write_access_store.h"
  backend.complete_requests();
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(backend.requests.size(), 10);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, BoundsTheCountOfOverlappingRequests) {
#include "sim/runtime/write_access_store.h"
  constexpr uint64_t kExcessCount = 10;
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  for (uint64_t cookie = 0; cookie < kMaxConnectionRequestCount + kExcessCount; ++cookie) {
#include "sim/runtime/write_access_store.h"
    client.send_request(Command::kTrim, cookie, {0, 512});
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  // Overlaps no trim, so it reaches the backend as soon as the export has read it.
#include "sim/runtime/write_access_store.h"
  client.send_request(Command::kRead, UINT64_MAX, {kMiB, 512});
#include "sim/runtime/write_access_store.h"
  for (uint64_t completed_count = 0; completed_count <= kExcessCount; ++completed_count) {
#include "sim/runtime/write_access_store.h"
    simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
    ASSERT_EQ(backend.requests.size(), 1) << completed_count;
#include "sim/runtime/write_access_store.h"
    backend.complete_requests();
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(std::ranges::count(backend.requests, Operation::kRead, &Request::operation), 1);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, BoundsTheMemoryOfAClientThatDoesNotRead) {
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  client.connection->set_reading(false);
#include "sim/runtime/write_access_store.h"
  for (uint64_t cookie = 0; cookie < 100; ++cookie) {
#include "sim/runtime/write_access_store.h"
    client.send_request(Command::kRead, cookie, {0, 4 * kMiB});
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  for (int round = 0; round < 5; ++round) {
#include "sim/runtime/write_access_store.h"
    simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
    backend.complete_requests();
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  EXPECT_GT(memory.get_usage(), 0);
#include "sim/runtime/write_access_store.h"
  EXPECT_LE(memory.get_usage(), frontend::kMaxConnectionBytes);
#include "sim/runtime/write_access_store.h"
  client.connection.reset();
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(memory.get_usage(), 0);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, AdmitsRequestsWhileOtherExportsHoldTheProcessPool) {
#include "sim/runtime/write_access_store.h"
  memory.set_usage(frontend::kMaxBorrowedProcessBytes);
#include "sim/runtime/write_access_store.h"
  connect_negotiated_client().send_request(Command::kRead, 1, {0, kMaxRequestBytes});
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(backend.requests.size(), 1);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, BoundsTheMemoryOfManyClientsThatDoNotRead) {
#include "sim/runtime/write_access_store.h"
  for (size_t index = 0; index < kMaxExportConnectionCount; ++index) {
#include "sim/runtime/write_access_store.h"
    connect_client_that_never_reads(kMaxRequestBytes);
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(complete_requests_for(kStallTimeout / 2), frontend::kMaxExportBytes);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, GivesAnExportOneLargestRequestWhileOthersHoldTheProcessPool) {
#include "sim/runtime/write_access_store.h"
  memory.set_usage(frontend::kMaxBorrowedProcessBytes);
#include "sim/runtime/write_access_store.h"
  for (int index = 0; index < 4; ++index) {
#include "sim/runtime/write_access_store.h"
    connect_client_that_never_reads(kMaxRequestBytes);
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(complete_requests_for(kStallTimeout / 2), kMaxRequestBytes);
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  client.send_request(Command::kWrite, 1, {0, 64 * kKiB});
#include "sim/runtime/write_access_store.h"
  complete_requests_for(20ms);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(client.receive_reply(10ms), (SimpleReply{1, 0}));
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, ClosesAStalledConnectionOnlyIfAnotherNeedsItsMemory) {
#include "sim/runtime/write_access_store.h"
  memory.set_usage(frontend::kMaxBorrowedProcessBytes);
#include "sim/runtime/write_access_store.h"
  connect_client_that_never_reads(kMaxRequestBytes);
#include "sim/runtime/write_access_store.h"
  complete_requests_for(3 * kStallTimeout);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(server.get_connection_count(), 1);
#include "sim/runtime/write_access_store.h"
  // This one takes the memory, and never completes its payload.
#include "sim/runtime/write_access_store.h"
  connect_negotiated_client().send_fields(kRequestMagic, uint16_t{0}, Command::kWrite, uint64_t{1},
#include "sim/runtime/write_access_store.h"
                                          uint64_t{0}, uint32_t{kMaxRequestBytes});
#include "sim/runtime/write_access_store.h"
  complete_requests_for(1s);
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  client.send_request(Command::kWrite, 1, {0, kMiB});
#include "sim/runtime/write_access_store.h"
  complete_requests_for(kStallTimeout);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(client.receive_reply(10ms), (SimpleReply{1, 0}));
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(server.get_connection_count(), 1);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, BusyConnectionDoesNotStarveALargeRequest) {
#include "sim/runtime/write_access_store.h"
  memory.set_usage(frontend::kMaxBorrowedProcessBytes);
#include "sim/runtime/write_access_store.h"
  RawClient& busy_client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  for (uint64_t cookie = 0; cookie < 100; ++cookie) {
#include "sim/runtime/write_access_store.h"
    busy_client.send_request(Command::kWrite, cookie, {kMaxRequestBytes + cookie * kMiB, kMiB});
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  client.send_request(Command::kRead, 1, {0, kMaxRequestBytes});
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  backend.complete_requests();
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  EXPECT_TRUE(std::ranges::any_of(backend.requests, [](const Request& request) {
#include "sim/runtime/write_access_store.h"
    return request.operation == Operation::kRead;
#include "sim/runtime/write_access_store.h"
  }));
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, OverlappingWritesAreBoundedAndDoNotStarveALargeRequest) {
#include "sim/runtime/write_access_store.h"
  constexpr uint64_t kWriteCount = 100;
#include "sim/runtime/write_access_store.h"
  constexpr uint64_t kAdmittedCount = frontend::kGuaranteedExportBytes / kMiB;
#include "sim/runtime/write_access_store.h"
  memory.set_usage(frontend::kMaxBorrowedProcessBytes);
#include "sim/runtime/write_access_store.h"
  RawClient& busy_client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  for (uint64_t cookie = 0; cookie < kWriteCount; ++cookie) {
#include "sim/runtime/write_access_store.h"
    busy_client.send_request(Command::kWrite, cookie, {kMaxRequestBytes, kMiB});
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  ASSERT_EQ(memory.get_usage(), frontend::kMaxBorrowedProcessBytes);
#include "sim/runtime/write_access_store.h"
  // The read waits at most for the writes that the export has already admitted.
#include "sim/runtime/write_access_store.h"
  client.send_request(Command::kRead, 1, {0, kMaxRequestBytes});
#include "sim/runtime/write_access_store.h"
  simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  const auto count_reads = [&] {
#include "sim/runtime/write_access_store.h"
    return std::ranges::count(backend.requests, Operation::kRead, &Request::operation);
#include "sim/runtime/write_access_store.h"
  };
#include "sim/runtime/write_access_store.h"
  for (uint64_t count = 0; count < kAdmittedCount && count_reads() == 0; ++count) {
#include "sim/runtime/write_access_store.h"
    backend.complete_requests();
#include "sim/runtime/write_access_store.h"
    simulation.run_for(1s);
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(count_reads(), 1);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, EvictsAnUnfinishedHandshakeAtTheConnectionLimit) {
#include "sim/runtime/write_access_store.h"
  for (size_t index = 0; index < kMaxExportConnectionCount; ++index) {
#include "sim/runtime/write_access_store.h"
    connect_client().exchange_greeting();
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(server.get_connection_count(), kMaxExportConnectionCount);
#include "sim/runtime/write_access_store.h"
  EXPECT_TRUE(clients.front().is_closed);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, ClosedConnectionsWithRequestsDoNotCountTowardsTheLimit) {
#include "sim/runtime/write_access_store.h"
  for (size_t index = 0; index <= kMaxExportConnectionCount; ++index) {
#include "sim/runtime/write_access_store.h"
    RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
    client.send_request(Command::kRead, 1, {0, 512});
#include "sim/runtime/write_access_store.h"
    simulation.run_for(10ms);
#include "sim/runtime/write_access_store.h"
    client.connection.reset();
#include "sim/runtime/write_access_store.h"
    simulation.run_for(10ms);
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(backend.requests.size(), kMaxExportConnectionCount + 1);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, RunsOverlappingWritesInArrivalOrder) {
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  uint64_t cookie = 0;
#include "sim/runtime/write_access_store.h"
  using enum Command;
#include "sim/runtime/write_access_store.h"
  for (const Command command : {kRead, kWrite, kTrim, kWrite}) {
#include "sim/runtime/write_access_store.h"
    client.send_request(command, ++cookie, {0, 512});
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  client.send_request(kWrite, ++cookie, {512, 512});
#include "sim/runtime/write_access_store.h"
  for (const size_t expected_count : {2, 1, 1, 1, 0}) {
#include "sim/runtime/write_access_store.h"
    simulation.run_for(10ms);
#include "sim/runtime/write_access_store.h"
    EXPECT_EQ(backend.requests.size(), expected_count);
#include "sim/runtime/write_access_store.h"
    backend.complete_requests();
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, RunsNoReadTogetherWithAnOverlappingWrite) {
#include "sim/runtime/write_access_store.h"
  RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
  uint64_t cookie = 0;
#include "sim/runtime/write_access_store.h"
  using enum Command;
#include "sim/runtime/write_access_store.h"
  for (const Command command : {kRead, kRead, kWrite, kRead, kRead, kRead}) {
#include "sim/runtime/write_access_store.h"
    client.send_request(command, ++cookie, {0, 512});
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  for (const size_t expected_count : {2, 1, 3, 0}) {
#include "sim/runtime/write_access_store.h"
    simulation.run_for(10ms);
#include "sim/runtime/write_access_store.h"
    EXPECT_EQ(backend.requests.size(), expected_count);
#include "sim/runtime/write_access_store.h"
    backend.complete_requests();
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
/// Calls the front ends' common code without a protocol.
#include "sim/runtime/write_access_store.h"
struct DirectClient final : frontend::Client {
#include "sim/runtime/write_access_store.h"
  DirectClient(EventLoop& loop, frontend::ClientRegistry& registry) : Client(loop, registry, {}) {}
#include "sim/runtime/write_access_store.h"
  using Client::submit_to_backend;
#include "sim/runtime/write_access_store.h"
  void deliver_success(const Request& /*request*/, std::span<Buffer> /*data*/) override {}
#include "sim/runtime/write_access_store.h"
  void deliver_error(const Request& /*request*/, const Error& /*error*/) override {}
#include "sim/runtime/write_access_store.h"
  void deliver_block_status(const Request& request, std::span<const ByteRange> ranges) override {
#include "sim/runtime/write_access_store.h"
    for (const Extent& extent : list_extents(request, ranges)) {
#include "sim/runtime/write_access_store.h"
      extents.emplace_back(extent.length, extent.is_allocated);
#include "sim/runtime/write_access_store.h"
    }
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  std::vector<std::pair<uint32_t, bool>> extents;
#include "sim/runtime/write_access_store.h"
};
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, BlockStatusRunsBesideWritesAndReportsNoHoleInThem) {
#include "sim/runtime/write_access_store.h"
  DirectClient client(process, registry);
#include "sim/runtime/write_access_store.h"
  client.submit_to_backend({.client = &client, .operation = Operation::kZero, .range = {512, 512}});
#include "sim/runtime/write_access_store.h"
  client.submit_to_backend(
#include "sim/runtime/write_access_store.h"
      {.client = &client, .operation = Operation::kBlockStatus, .range = {0, 4096}});
#include "sim/runtime/write_access_store.h"
  client.submit_to_backend(
#include "sim/runtime/write_access_store.h"
      {.client = &client, .operation = Operation::kZero, .range = {1024, 512}});
#include "sim/runtime/write_access_store.h"
  ASSERT_EQ(backend.requests.size(), 3);
#include "sim/runtime/write_access_store.h"
  client.send_block_status(backend.requests[1], {});
#include "sim/runtime/write_access_store.h"
  EXPECT_THAT(client.extents, ElementsAre(Pair(512, false), Pair(1024, true), Pair(2560, false)));
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, WaitingWriteNeverStartsAfterACloseOrANewerWrite) {
#include "sim/runtime/write_access_store.h"
  for (const bool is_closed : {false, true}) {
#include "sim/runtime/write_access_store.h"
    RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
    client.send_request(Command::kWrite, 1, {0, 512});
#include "sim/runtime/write_access_store.h"
    client.send_request(Command::kWrite, 2, {0, 512});
#include "sim/runtime/write_access_store.h"
    simulation.run_for(10ms);
#include "sim/runtime/write_access_store.h"
    if (is_closed) {
#include "sim/runtime/write_access_store.h"
      client.connection.reset();
#include "sim/runtime/write_access_store.h"
    } else {
#include "sim/runtime/write_access_store.h"
      connect_negotiated_client().send_request(Command::kWrite, 1, {4096, 4096});
#include "sim/runtime/write_access_store.h"
    }
#include "sim/runtime/write_access_store.h"
    EXPECT_EQ(complete_requests_for(1s), is_closed ? 512 : 512 + 4096);
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, WriteZeroesWithNoHoleWritesNoData) {
#include "sim/runtime/write_access_store.h"
  connect_negotiated_client().send_request(Command::kWriteZeroes, 1, {0, kGiB}, kCommandNoHole);
#include "sim/runtime/write_access_store.h"
  simulation.run_for(10ms);
#include "sim/runtime/write_access_store.h"
  ASSERT_EQ(backend.requests.size(), 1);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(backend.requests[0].operation, Operation::kZero);
#include "sim/runtime/write_access_store.h"
  EXPECT_EQ(backend.requests[0].range.length, kGiB);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, OnlyTheWriterKeepsItsRequestsAfterADisconnectAndAClose) {
#include "sim/runtime/write_access_store.h"
  for (const Command command : {Command::kRead, Command::kWrite, Command::kWrite}) {
#include "sim/runtime/write_access_store.h"
    RawClient& client = connect_negotiated_client();
#include "sim/runtime/write_access_store.h"
    client.send_request(command, 1, {0, 512});
#include "sim/runtime/write_access_store.h"
    client.send_request(Command::kDisconnect, 2, {});
#include "sim/runtime/write_access_store.h"
    simulation.run_for(10ms);
#include "sim/runtime/write_access_store.h"
    client.connection.reset();
#include "sim/runtime/write_access_store.h"
    simulation.run_for(10ms);
#include "sim/runtime/write_access_store.h"
  }
#include "sim/runtime/write_access_store.h"
  EXPECT_THAT(backend.discards, ElementsAre(Pair(1, false), Pair(2, false)));
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST_F(ExportTest, SmallUnreadRepliesCountWithTheirAllocations) {
#include "sim/runtime/write_access_store.h"
  connect_client_that_never_reads(512, frontend::kMaxConnectionBytes / 512);
#include "sim/runtime/write_access_store.h"
  EXPECT_LT(complete_requests_for(5s), 0.75 * frontend::kMaxConnectionBytes);
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
TEST(BlockStatus, MergesAdjacentRangesAndClipsToTheRequest) {
#include "sim/runtime/write_access_store.h"
  const std::vector<ByteRange> allocated{{1024, 512}, {1536, 512}, {3584, 4096}};
#include "sim/runtime/write_access_store.h"
  const auto list_lengths = [&](uint16_t flags) {
#include "sim/runtime/write_access_store.h"
    std::vector<std::pair<uint32_t, bool>> lengths;
#include "sim/runtime/write_access_store.h"
    for (const Extent& extent : list_extents({.flags = flags, .range = {512, 3584}}, allocated)) {
#include "sim/runtime/write_access_store.h"
      lengths.emplace_back(extent.length, extent.is_allocated);
#include "sim/runtime/write_access_store.h"
    }
#include "sim/runtime/write_access_store.h"
    return lengths;
#include "sim/runtime/write_access_store.h"
  };
#include "sim/runtime/write_access_store.h"
  EXPECT_THAT(list_lengths(0),
#include "sim/runtime/write_access_store.h"
              ElementsAre(Pair(512, false), Pair(1024, true), Pair(1536, false), Pair(512, true)));
#include "sim/runtime/write_access_store.h"
  EXPECT_THAT(list_lengths(kCommandRequestOne), ElementsAre(Pair(512, false)));
#include "sim/runtime/write_access_store.h"
}
#include "sim/runtime/write_access_store.h"
}  // namespace
#include "sim/runtime/write_access_store.h"
}  // namespace flowdisk::nbd
#include "sim/runtime/write_access_store.h"
