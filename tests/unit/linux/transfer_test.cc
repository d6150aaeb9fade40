#include <random>

#include "unit/linux/network_fixture.h"
#include "unit/linux/thread_limit.h"

namespace flowdisk {
namespace {

/// The parameters are `is_data_encrypted`, `batch_duration` in microseconds, and whether the
/// connections carry surplus.
class TransferTest : public NetworkFixture,
                     public testing::WithParamInterface<std::tuple<bool, int, bool>> {
 protected:
  TransferTest() {
    for (NetworkConfig* config : {&server_config, &host_config}) {
      config->is_data_encrypted = std::get<0>(GetParam());
      config->offload_threshold = {.batch_duration = std::get<1>(GetParam()) * 1us,
                                   .utilization = 0};
      config->io_thread_count = 3;
    }
    start_networks();
    add_connection();
  }

  void add_connection() {
    clients.emplace_back(host_network->connect(address, options));
    run_until([this] { return clients.back().is_connected && accepted.size() == clients.size(); });
    if (std::get<2>(GetParam())) {
      clients.back().connection->set_traffic_class(TrafficClass::kSurplus);
      accepted.back().connection->set_traffic_class(TrafficClass::kSurplus);
    }
  }

  /// Sends random bytes in pieces of random sizes, and returns them.
  std::string send_random_bytes(const RecordedConnection& sender, size_t size) {
    std::string text(size, 0);
    std::ranges::generate(text, std::ref(random));
    for (ByteSpan bytes = std::as_bytes(std::span(text)); !bytes.empty();) {
      const ByteSpan piece = bytes.first(std::min(bytes.size(), random() % (2 << random() % 17)));
      if (random() % 2 == 0) {
        sender.connection->send(piece);
      } else {
        sender.connection->send(Buffer::copy_from(piece));
      }
      bytes = bytes.subspan(piece.size());
    }
    return text;
  }

  std::mt19937_64 random{1};
  std::deque<RecordedConnection> clients;
};

TEST_P(TransferTest, DeliversBytesInOrderInBothDirections) {
  constexpr size_t kConnectionCount = 8;
  while (clients.size() < kConnectionCount) {
    add_connection();
  }
  std::array<std::string, kConnectionCount> requests;
  std::array<std::string, kConnectionCount> replies;
  for (int round = 0; round < 400; ++round) {
    const size_t index = random() % kConnectionCount;
    requests[index] += send_random_bytes(clients[index], 1 << random() % 20);
    replies[index] += send_random_bytes(accepted[index], 1 << random() % 20);
    run_for(0ms);
  }
  for (size_t index = 0; index < kConnectionCount; ++index) {
    run_until([&] {
      return accepted[index].received == requests[index] &&
             clients[index].received == replies[index];
    });
  }
}

TEST_P(TransferTest, ContinuesAtAThreadLimit) {
  const ThreadLimit limit;
  const std::string request = send_random_bytes(clients[0], 8 * kMiB);
  const std::string reply = send_random_bytes(accepted[0], 8 * kMiB);
  run_until([&] { return accepted[0].received == request && clients[0].received == reply; });
}

TEST_P(TransferTest, DisabledReadingGivesBackpressure) {
  accepted[0].connection->set_reading(false);
  const std::string sent = send_random_bytes(clients[0], 16 * kMiB);
  run_for(50ms);
  EXPECT_TRUE(accepted[0].received.empty());
  EXPECT_GT(clients[0].connection->get_queued_bytes(), 0);
  EXPECT_EQ(clients[0].drain_count, 0);

  accepted[0].connection->set_reading(true);
  run_until([&] { return accepted[0].received == sent && clients[0].drain_count == 1; });
  EXPECT_EQ(clients[0].connection->get_queued_bytes(), 0);
}

TEST_P(TransferTest, DisablingReadingDuringReceivesLosesNothing) {
  bool is_reading = true;
  accepted[0].on_data = [&] { EXPECT_TRUE(is_reading); };
  Timer toggle(*loop, [&] {
    is_reading = !is_reading;
    accepted[0].connection->set_reading(is_reading);
    toggle.start_after(loop->generate_jitter(100us));
  });
  toggle.start_soon();
  const std::string sent = send_random_bytes(clients[0], 8 * kMiB);
  run_until([&] { return accepted[0].received == sent; });
}

TEST_P(TransferTest, DecoderAndHandlerReceiveEveryByteBeforeTheEndOfStream) {
  for (const size_t limit_bytes : {uint64_t{1000}, 300 * kKiB, kGiB}) {
    add_connection();
    RecordedConnection& receiver = accepted.back();
    receiver.decoder_limit_bytes = limit_bytes;
    bool is_reading = true;
    receiver.on_data = [&] { EXPECT_TRUE(is_reading); };
    Timer toggle(*loop, [&] {
      is_reading = !is_reading;
      receiver.connection->set_reading(is_reading);
      toggle.start_after(loop->generate_jitter(500us));
    });
    toggle.start_soon();
    const std::string sent = send_random_bytes(clients.back(), 4 * kMiB);
    run_until([&] { return clients.back().drain_count == 1; });
    clients.back().connection.reset();
    wait_for_close(receiver);
    EXPECT_TRUE(receiver.received == sent) << limit_bytes;
    if (!host_config.is_data_encrypted) {
      EXPECT_EQ(receiver.decoded_bytes, 0) << "expected unencrypted receives on the loop's thread";
    } else if (host_config.offload_threshold.batch_duration == 0us) {
      EXPECT_GT(receiver.decoded_bytes, 0);
    }
  }
}

TEST_P(TransferTest, DeliversTheLastBytesBeforeTheEndOfStream) {
  accepted[0].connection->set_reading(false);
  clients[0].send_text("last");
  run_until([&] { return clients[0].drain_count == 1; });
  clients[0].connection.reset();
  run_for(5ms);
  send_random_bytes(accepted[0], kMiB);
  accepted[0].connection->set_reading(true);
  EXPECT_EQ(wait_for_close(accepted[0]).code, ErrorCode::kUnavailable);
  EXPECT_EQ(accepted[0].received, "last");
  EXPECT_EQ(accepted[0].connection->get_queued_bytes(), 0);
}

TEST_P(TransferTest, HandlerMayDestroyABusyConnection) {
  int call_count = 0;
  accepted[0].on_data = [&] {
    ++call_count;
    accepted[0].connection.reset();
  };
  send_random_bytes(accepted[0], 4 * kMiB);
  send_random_bytes(clients[0], 4 * kMiB);
  EXPECT_EQ(wait_for_close(clients[0]).code, ErrorCode::kUnavailable);
  EXPECT_EQ(call_count, 1);
}

TEST_P(TransferTest, ReportsFailedSendWhileReadingIsDisabled) {
  clients[0].connection->set_reading(false);
  accepted[0].connection.reset();
  send_random_bytes(clients[0], 16 * kMiB);
  EXPECT_THAT(wait_for_close(clients[0]).message, testing::HasSubstr("cannot send"));
}

INSTANTIATE_TEST_SUITE_P(Modes, TransferTest,
                         testing::Combine(testing::Bool(), testing::Values(0, 20, 100'000'000),
                                          testing::Bool()));

}  // namespace
}  // namespace flowdisk
