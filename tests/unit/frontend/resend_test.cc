// The writes of an NBD reconnection may be resends, and fail where a resend would be wrong.
#include <gmock/gmock.h>

#include <deque>

#include "frontend/request.h"
#include "sim/runtime/process.h"
#include "sim/runtime/write_access_store.h"
#include "simulation/open_bug.h"

namespace flowdisk::frontend {
namespace {

class Resends : public testing::Test, private Backend {
 protected:
  struct NbdClient final : Client {
    NbdClient(EventLoop& loop, ClientRegistry& registry, std::string process)
        : Client(loop, registry, {Protocol::kNbd, std::move(process)}) {}
    using Client::record_close;
    using Client::submit_to_backend;

    void deliver_success(const Request& /*request*/, std::span<Buffer> /*data*/) override {}
    void deliver_error(const Request& /*request*/, const Error& /*error*/) override {
      ++error_count;
    }
    void deliver_block_status(const Request& /*request*/,
                              std::span<const ByteRange> /*ranges*/) override {}

    int error_count = 0;
  };

  /// The agent and its holder end with write 1 applied and unanswered.
  Resends() {
    restart_agent();
    EXPECT_TRUE(submit_write(connect("vm"), 1));
    restart_agent();
  }

  void restart_agent() {
    clients.clear();
    requests.clear();
    registry.emplace(process, static_cast<Backend&>(*this), store);
  }

  NbdClient& connect(const std::string& name) {
    return clients.emplace_back(process, *registry, name);
  }

  static Buffer create_data(int value, uint64_t length = kSectorBytes) {
    return Buffer::copy_from(std::vector(length, static_cast<std::byte>(value)));
  }

  /// Returns false if the write is refused. The value 0 is a trim.
  static bool submit_write(NbdClient& client, int value, uint64_t offset = 0) {
    const int error_count = client.error_count;
    client.submit_to_backend({.client = &client,
                              .operation = value == 0 ? Operation::kZero : Operation::kWrite,
                              .range = {offset, kSectorBytes},
                              .data = value == 0 ? Buffer() : create_data(value)});
    return client.error_count == error_count;
  }

  void read_value(NbdClient& client, int value, uint64_t length = kSectorBytes) {
    client.submit_to_backend({.client = &client, .range = {0, length}});
    const Buffer data = create_data(value, length);
    std::array pieces{data.slice(0, 100), data.slice(100, length - 100)};
    client.send_success(requests.back(), pieces);
    requests.pop_back();
  }

  void complete_writes() {
    for (const Request& request : std::exchange(requests, {})) {
      request.client->send_success(request, {});
    }
  }

  void submit(Request request) override { requests.push_back(std::move(request)); }
  void discard_requests(uint64_t /*client_id*/, bool /*only_writes*/) override {}

  sim::Simulation simulation;
  sim::SimProcess process{simulation};
  sim::MemoryWriteAccessStore store;
  std::optional<ClientRegistry> registry;
  std::deque<NbdClient> clients;
  std::vector<Request> requests;
};

TEST_F(Resends, FailAfterAnotherHostHasWritten) {
  registry->record_foreign_writer(5);
  NbdClient& writer = connect("vm");
  simulation.run_for(2 * kResendWindow);
  // The reply to one resend says nothing about the others.
  read_value(writer, 2);
  EXPECT_FALSE(submit_write(writer, 1));
  simulation.run_for(kResendWindow / 2);
  process.set_paused(true);
  simulation.run_for(2 * kResendWindow);
  process.set_paused(false);
  simulation.run_for(1ms);
  EXPECT_FALSE(submit_write(writer, 1, kMiB));
  simulation.run_for(kResendWindow / 2);
  EXPECT_TRUE(submit_write(writer, 3));
}

TEST_F(Resends, AreNotExpectedFromANewClient) {
  registry->record_foreign_writer(5);
  EXPECT_TRUE(submit_write(connect("other"), 3));
}

TEST_F(Resends, DoNotRestoreAValueThatAnotherConnectionHasRead) {
  for (const int value : {1, 0}) {
    read_value(connect("backup"), value);
    NbdClient& writer = connect("vm");
    EXPECT_TRUE(submit_write(writer, 2));
    EXPECT_FALSE(submit_write(writer, value));
    complete_writes();
    EXPECT_EQ(submit_write(writer, value), value == 0);
    complete_writes();
    simulation.run_for(kResendWindow + 1ms);
    EXPECT_TRUE(submit_write(writer, value));
    complete_writes();
    writer.record_close(CloseCause::kInterruption);
  }
}

TEST_F(Resends, SucceedInTheOrderThatAnotherConnectionHasSeen) {
  read_value(connect("backup"), 1);
  NbdClient& writer = connect("vm");
  for (const int value : {1, 2, 3}) {
    EXPECT_TRUE(submit_write(writer, value));
  }
}

TEST_F(Resends, SucceedInAnyOrderWithoutAnotherReader) {
  for (int connection_index = 0; connection_index < 2; ++connection_index) {
    NbdClient& writer = connect("vm");
    read_value(writer, 1);
    EXPECT_TRUE(submit_write(writer, 2));
    complete_writes();
    EXPECT_TRUE(submit_write(writer, 1));
    complete_writes();
    writer.record_close(CloseCause::kInterruption);
  }
}

TEST_F(Resends, MustNotOverlapAfterMoreReadsThanTheAgentRecords) {
  read_value(connect("backup"), 1, (ObservedSectors::kMaxSectorCount + 1) * kSectorBytes);
  NbdClient& writer = connect("vm");
  EXPECT_TRUE(submit_write(writer, 2));
  EXPECT_TRUE(submit_write(writer, 2, kSectorBytes));
  EXPECT_FALSE(submit_write(writer, 1));
  complete_writes();
  EXPECT_TRUE(submit_write(writer, 3));
}

TEST_F(Resends, DoNotRestoreAValueThatWasReadBeforeTheCrash) {
  read_value(connect("backup"), 1);
  restart_agent();
  NbdClient& writer = connect("vm");
  EXPECT_TRUE(submit_write(writer, 2));
  sim::expect_unless_open_bug("VM-30", submit_write(writer, 1), testing::IsFalse());
}

}  // namespace
}  // namespace flowdisk::frontend
