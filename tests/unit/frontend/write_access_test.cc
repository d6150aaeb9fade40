// Restarts, transfers and reconnections must not change which connections may write (VM-54).
#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <random>
#include <set>

#include "frontend/request.h"
#include "runtime/process_name.h"
#include "sim/runtime/process.h"
#include "sim/runtime/write_access_store.h"
#include "simulation/open_bug.h"

namespace flowdisk::frontend {
namespace {

constexpr const char* kPattern = "any:user:1000:boot";
constexpr const char* kInstance = "any:pidfd:7:user:1000:boot";

struct QueueBackend final : Backend {
  void submit(Request request) override { requests.push_back(std::move(request)); }
  void discard_requests(uint64_t /*client_id*/, bool /*only_writes*/) override {}

  std::vector<Request> requests;
};

struct TestClient final : Client {
  TestClient(EventLoop& loop, ClientRegistry& registry, const ConnectionOrigin& origin)
      : Client(loop, registry, origin) {}
  using Client::lower_rank;
  using Client::record_close;
  using Client::submit_to_backend;

  void deliver_success(const Request& /*request*/, std::span<Buffer> /*data*/) override {}
  void deliver_error(const Request& /*request*/, const Error& /*error*/) override {}
  void deliver_block_status(const Request& /*request*/,
                            std::span<const ByteRange> /*ranges*/) override {}
};

/// The agent of one disk. Its clock stands still, so only the stored state orders the connections.
class Agent {
 public:
  Agent() { restart(); }

  void restart() {
    clients_.clear();
    registry_.emplace(process_, backend_, store);
  }

  TestClient& connect(const std::string& process, std::optional<ConnectionRank> rank = {},
                      Protocol protocol = Protocol::kVhostUser) {
    return clients_.emplace_back(process_, *registry_, ConnectionOrigin{protocol, process, rank});
  }

  TestClient& connect_nbd(const std::string& process, std::optional<ConnectionRank> rank = {},
                          bool has_written = false) {
    return clients_.emplace_back(process_, *registry_,
                                 ConnectionOrigin{Protocol::kNbd, process, rank, has_written});
  }

  /// Returns the request if the backend has received it.
  std::optional<Request> submit_write(TestClient& client, bool is_repetition = false) {
    client.submit_to_backend({.client = &client,
                              .operation = Operation::kZero,
                              .range = {0, kSectorBytes},
                              .is_repetition = is_repetition});
    const std::vector<Request> requests = std::exchange(backend_.requests, {});
    return requests.empty() ? std::nullopt : std::optional(requests.front());
  }

  bool write_sector(TestClient& client) {
    const std::optional<Request> request = submit_write(client);
    if (request) {
      client.send_success(*request, {});
    }
    return request.has_value();
  }

  void record_foreign_writer(uint64_t generation) { registry_->record_foreign_writer(generation); }
  void advance_clock() { simulation_.run_for(1ms); }

  sim::MemoryWriteAccessStore store;

 private:
  sim::Simulation simulation_;
  sim::SimProcess process_{simulation_};
  QueueBackend backend_;
  std::optional<ClientRegistry> registry_;
  std::deque<TestClient> clients_;
};

enum class Step : uint8_t {
  kConnect,
  kWrite,
  kDisconnect,
  /// The agent or the holder closes the connection.
  kInterrupt,
  kTransfer,
  kAbortTransfer,
  kReconnect,
  kFailHandshake,
  kRestart,
};
constexpr std::array kStepNames{"connect",   "write",          "disconnect",
                                "interrupt", "transfer",       "abort transfer",
                                "reconnect", "fail handshake", "restart"};
constexpr size_t kPeerCount = 3;

using History = std::vector<std::pair<Step, size_t>>;
using StateKey = std::multiset<std::array<int, 4>>;

/// Runs a history on an `Agent`, and on a model in which only the peers open and close connections.
class HistoryRunner {
 public:
  /// Returns false if `step` is impossible now.
  bool run_step(Step step, size_t peer_index) {
    Peer& peer = peers_[peer_index];
    const std::string process = std::to_string(peer_index);
    const auto is_step = [&](Step expected_step, Phase expected_phase) {
      return step == expected_step && peer.phase == expected_phase;
    };
    if (step == Step::kRestart && peer_index == 0) {
      restart_agent();
    } else if (is_step(Step::kConnect, Phase::kAbsent)) {
      peer = {Phase::kOpen, ++last_age_, &agent_.connect(process)};
    } else if (is_step(Step::kWrite, Phase::kOpen)) {
      has_mismatch_ |= agent_.write_sector(*peer.client) != (peer.age >= writer_age_);
      writer_age_ = std::max(writer_age_, peer.age);
      peer.last_step = step;
    } else if (is_step(Step::kDisconnect, Phase::kOpen)) {
      peer.client->record_close(CloseCause::kDisconnect);
      peer = {};
    } else if (is_step(Step::kInterrupt, Phase::kOpen) && peer.last_step != Step::kConnect) {
      peer.client->record_close(CloseCause::kInterruption);
      peer = {Phase::kClosed, peer.age, nullptr, step};
    } else if (is_step(Step::kInterrupt, Phase::kHeld)) {
      peer.phase = Phase::kClosed;
    } else if (is_step(Step::kTransfer, Phase::kHeld)) {
      peer = {Phase::kOpen, peer.age, &agent_.connect(process, peer.held_rank), step};
    } else if (is_step(Step::kAbortTransfer, Phase::kHeld)) {
      agent_.connect(process, peer.held_rank).record_close(CloseCause::kHangup);
      peer.last_step = step;
    } else if (is_step(Step::kReconnect, Phase::kClosed)) {
      peer = {Phase::kOpen, peer.age, &agent_.connect(process), step};
    } else if (is_step(Step::kFailHandshake, Phase::kClosed)) {
      agent_.connect(process).record_close(CloseCause::kHangup);
      peer.last_step = step;
    } else {
      return false;
    }
    return true;
  }

  bool has_mismatch() const { return has_mismatch_; }

  /// Equal for two histories that differ only in the peers' indexes, in the values of the ages and
  /// in earlier steps.
  StateKey get_state_key() const {
    StateKey key;
    for (const Peer& peer : peers_) {
      const auto is_older = [&](const Peer& other) { return other.age < peer.age; };
      key.insert({std::to_underlying(peer.phase), std::to_underlying(peer.last_step),
                  static_cast<int>(std::ranges::count_if(peers_, is_older)),
                  std::clamp(peer.age - writer_age_, -1, 1)});
    }
    return key;
  }

 private:
  enum class Phase : uint8_t { kAbsent, kOpen, kHeld, kClosed };
  struct Peer {
    Phase phase = Phase::kAbsent;
    int age = 0;
    TestClient* client = nullptr;
    /// `kRestart` after a second restart without a connection.
    Step last_step = Step::kConnect;
    ConnectionRank held_rank;
  };

  void restart_agent() {
    for (Peer& peer : peers_) {
      if (peer.phase == Phase::kOpen) {
        peer = {Phase::kHeld, peer.age, nullptr, Step::kConnect, peer.client->get_rank()};
      } else if (peer.phase != Phase::kAbsent) {
        peer.last_step = Step::kRestart;
      }
    }
    agent_.restart();
  }

  Agent agent_;
  std::array<Peer, kPeerCount> peers_;
  int last_age_ = 0;
  int writer_age_ = 0;
  bool has_mismatch_ = false;
};

std::string describe_history(const History& history) {
  std::string text;
  for (const auto& [step, peer_index] : history) {
    text += fmt::format("{} {}; ", kStepNames.at(std::to_underlying(step)), peer_index);
  }
  return text;
}

TEST(WriteAccess, NoOrderOfRestartsTransfersAndReconnectionsChangesIt) {
  std::set<StateKey> visited_keys;
  for (std::deque<History> histories(1); !histories.empty(); histories.pop_front()) {
    for (size_t index = 0; index < kStepNames.size() * kPeerCount; ++index) {
      History history = histories.front();
      history.emplace_back(static_cast<Step>(index / kPeerCount), index % kPeerCount);
      HistoryRunner runner;
      if (!std::ranges::all_of(history, [&](const auto& entry) {
            return runner.run_step(entry.first, entry.second);
          })) {
        continue;
      }
      ASSERT_FALSE(runner.has_mismatch()) << describe_history(history);
      if (visited_keys.insert(runner.get_state_key()).second) {
        histories.push_back(std::move(history));
      }
    }
  }
  EXPECT_GT(visited_keys.size(), 1000);
  RecordProperty("state_count", static_cast<int>(visited_keys.size()));
}

TEST(WriteAccess, PeerThatHangsUpWithAnIncompleteWriteCannotRepeatItOverANewerWrite) {
  Agent agent;
  TestClient& older = agent.connect("older");
  ASSERT_TRUE(agent.submit_write(older));
  older.record_close(CloseCause::kHangup);
  ASSERT_TRUE(agent.write_sector(agent.connect("newer")));
  TestClient& reconnection = agent.connect("older");
  EXPECT_FALSE(agent.write_sector(reconnection));
  reconnection.record_close(CloseCause::kHangup);
  EXPECT_TRUE(agent.write_sector(agent.connect("older")));
}

TEST(WriteAccess, ConnectionOverAnotherProtocolIsNoReconnection) {
  Agent agent;
  const ConnectionRank rank = agent.connect("vm").get_rank();
  ASSERT_TRUE(agent.write_sector(agent.connect("tool")));
  agent.restart();
  EXPECT_TRUE(agent.write_sector(agent.connect("vm", std::nullopt, Protocol::kNbd)));
  EXPECT_FALSE(agent.write_sector(agent.connect("vm", rank)));
}

TEST(WriteAccess, NewConnectionOutranksAHeldOneOfItsProcess) {
  Agent agent;
  TestClient& held = agent.connect("vm");
  ASSERT_TRUE(agent.write_sector(held));
  const ConnectionRank rank = held.get_rank();
  agent.restart();
  EXPECT_TRUE(agent.write_sector(agent.connect("vm")));
  EXPECT_FALSE(agent.write_sector(agent.connect("vm", rank)));
}

TEST(WriteAccess, WriterKeepsItBesideAReaderOfItsProcessInEitherOrderOfReconnections) {
  for (const size_t writer_index : {0, 1}) {
    Agent agent;
    agent.connect("vm");
    ASSERT_TRUE(agent.write_sector(agent.connect("vm")));
    agent.restart();
    const std::array reconnections{&agent.connect("vm"), &agent.connect("vm")};
    EXPECT_TRUE(agent.write_sector(*reconnections.at(writer_index)));
  }
}

TEST(WriteAccess, ProcessThatHasReplacedItsConnectionCanReplaceItAgain) {
  for (const Protocol protocol : {Protocol::kNbd, Protocol::kVhostUser}) {
    for (const CloseCause cause : {CloseCause::kHangup, CloseCause::kInterruption}) {
      Agent agent;
      TestClient& abandoned = agent.connect("vm");
      ASSERT_TRUE(agent.submit_write(abandoned));
      ASSERT_TRUE(agent.write_sector(agent.connect("vm", std::nullopt, protocol)));
      abandoned.record_close(cause);
      EXPECT_TRUE(agent.write_sector(agent.connect("vm")));
    }
  }
}

TEST(WriteAccess, NoReconnectionOfAProcessWritesAfterAnotherProcess) {
  Agent agent;
  ASSERT_TRUE(agent.write_sector(agent.connect("vm")));
  ASSERT_TRUE(agent.write_sector(agent.connect("vm")));
  agent.restart();
  ASSERT_TRUE(agent.write_sector(agent.connect("tool")));
  EXPECT_FALSE(agent.write_sector(agent.connect("vm")));
  EXPECT_FALSE(agent.write_sector(agent.connect("vm")));
}

TEST(WriteAccess, RankFromThePeerIsExactAndNeverRaisesAConnection) {
  Agent agent;
  const ConnectionRank older_rank = agent.connect("vm").get_rank();
  TestClient& newer = agent.connect("vm");
  ASSERT_TRUE(agent.write_sector(newer));
  const ConnectionRank newer_rank = newer.get_rank();
  agent.restart();
  TestClient& older = agent.connect("vm");
  older.lower_rank(older_rank);
  older.lower_rank({UINT64_MAX, UINT64_MAX});
  EXPECT_FALSE(agent.write_sector(older));
  // The second of these precedes the close of the first.
  for (int index = 0; index < 2; ++index) {
    TestClient& reconnection = agent.connect("vm");
    reconnection.lower_rank(newer_rank);
    EXPECT_TRUE(agent.write_sector(reconnection));
  }
}

TEST(WriteAccess, TransferWithoutARankIsOlderThanOnlyTheConnectionsOfThisProcess) {
  for (const bool has_newer_writer : {false, true}) {
    Agent agent;
    // The state is from before a rollback to release 0.2.1.
    ASSERT_TRUE(agent.write_sector(agent.connect("tool")));
    agent.restart();
    ASSERT_TRUE(!has_newer_writer || agent.write_sector(agent.connect("newer")));
    EXPECT_EQ(agent.write_sector(agent.connect("vm", ConnectionRank{})), !has_newer_writer);
  }
}

TEST(WriteAccess, NewConnectionOutranksATransferredOneAfterALossOfTheState) {
  Agent agent;
  const ConnectionRank rank = agent.connect("vm").get_rank();
  agent.store.state = {};
  agent.advance_clock();
  agent.restart();
  EXPECT_TRUE(agent.write_sector(agent.connect("tool")));
  EXPECT_FALSE(agent.write_sector(agent.connect("vm", rank)));
}

TEST(WriteAccess, NbdReconnectionFromAnotherPidNamespaceDoesNotRegainIt) {
  for (const char* process : {kPattern, kInstance}) {
    Agent agent;
    ASSERT_TRUE(agent.write_sector(agent.connect_nbd(process)));
    ASSERT_TRUE(agent.write_sector(agent.connect("tool")));
    agent.restart();
    EXPECT_FALSE(agent.write_sector(agent.connect_nbd(process)));
    // Under a pattern, the refused connections may have been those of other processes.
    EXPECT_EQ(agent.write_sector(agent.connect_nbd(process)), is_unique_process(process));
  }
}

TEST(WriteAccess, NoFormerWriterOfAProcessCanWriteAfterAmbiguousReconnections) {
  for (const char* process : {"vm", kPattern}) {
    Agent agent;
    ASSERT_TRUE(agent.write_sector(agent.connect_nbd(process)));
    ASSERT_TRUE(agent.write_sector(agent.connect_nbd(process)));
    agent.restart();
    EXPECT_FALSE(agent.write_sector(agent.connect_nbd(process)));
    EXPECT_FALSE(agent.write_sector(agent.connect_nbd(process)));
    // Under a pattern, the refused connections may have been those of other processes.
    EXPECT_EQ(agent.write_sector(agent.connect_nbd(process)), is_unique_process(process));
  }
}

TEST(WriteAccess, UnidentifiedWriterThatReconnectsAfterANewClientOfItsUserHasLostIt) {
  for (const bool has_disconnected : {false, true}) {
    Agent agent;
    ASSERT_TRUE(agent.write_sector(agent.connect_nbd(kPattern)));
    agent.restart();
    TestClient& new_client = agent.connect_nbd(kPattern);
    TestClient& early_reconnection = agent.connect_nbd(kPattern);
    ASSERT_TRUE(agent.write_sector(new_client));
    if (has_disconnected) {
      new_client.record_close(CloseCause::kDisconnect);
    }
    EXPECT_FALSE(agent.write_sector(early_reconnection));
    EXPECT_FALSE(agent.write_sector(agent.connect_nbd(kPattern)));
    EXPECT_FALSE(agent.write_sector(agent.connect_nbd(kPattern)));
    EXPECT_TRUE(has_disconnected || agent.write_sector(new_client));
    EXPECT_TRUE(agent.write_sector(agent.connect("tool")));
  }
}

TEST(WriteAccess, UnidentifiedWriterKeepsItBesideReadersOverOneReconnectionAndManyTransfers) {
  Agent agent;
  ASSERT_TRUE(agent.write_sector(agent.connect_nbd(kPattern)));
  std::optional<ConnectionRank> rank;
  for (int index = 0; index < 300; ++index) {
    agent.restart();
    agent.connect_nbd(kPattern);
    TestClient& writer = agent.connect_nbd(kPattern, rank, /*has_written=*/rank.has_value());
    agent.connect_nbd(kPattern);
    ASSERT_TRUE(agent.write_sector(writer)) << index;
    rank = writer.get_rank();
  }
}

/// The second connection may be another client's, and the third the first client's. The agent gets
/// the same input from one client that reconnects twice (VM-60).
TEST(WriteAccess, UnidentifiedWriterThatReconnectsInPlaceOfItsInterruptedSuccessorHasLostIt) {
  Agent agent;
  for (int index = 0; index < 2; ++index) {
    ASSERT_TRUE(agent.write_sector(agent.connect_nbd(kPattern)));
    agent.restart();
  }
  EXPECT_FALSE(agent.write_sector(agent.connect_nbd(kPattern)));
}

TEST(WriteAccess, WriterThatReconnectsAloneKeepsItAlthoughItsProcessHadAFormerWriter) {
  Agent agent;
  ASSERT_TRUE(agent.write_sector(agent.connect_nbd("vm")));
  ASSERT_TRUE(agent.write_sector(agent.connect_nbd("vm")));
  agent.restart();
  sim::expect_unless_open_bug("VM-60", agent.write_sector(agent.connect_nbd("vm")),
                              testing::IsTrue());
}

TEST(WriteAccess, UnidentifiedPeerThatHangsUpWithAWriteCannotRepeatItOverANewerWrite) {
  for (const bool has_newer_writer : {false, true}) {
    Agent agent;
    TestClient& dropped = agent.connect_nbd(kPattern);
    ASSERT_TRUE(agent.submit_write(dropped));
    dropped.record_close(CloseCause::kHangup);
    ASSERT_TRUE(!has_newer_writer || agent.write_sector(agent.connect("tool")));
    EXPECT_EQ(agent.write_sector(agent.connect_nbd(kPattern)), !has_newer_writer);
  }
}

TEST(WriteAccess, ConnectionAfterADroppedOneOutranksOnlyThoseOfItsProcess) {
  for (const bool has_foreign_connection : {false, true}) {
    Agent agent;
    TestClient& dropped = agent.connect_nbd("vm");
    ASSERT_TRUE(agent.submit_write(dropped));
    TestClient& first = agent.connect_nbd(has_foreign_connection ? "tool" : "vm");
    agent.connect_nbd("vm");
    dropped.record_close(CloseCause::kHangup);
    TestClient& newest = agent.connect_nbd("vm");
    ASSERT_TRUE(agent.write_sector(first));
    EXPECT_EQ(agent.write_sector(newest), !has_foreign_connection);
  }
}

/// Random histories of NBD writers and readers that have one process name. They keep to the fault
/// model: no new connection of a process takes the place of a pending reconnection. Under a pattern
/// one may.
class SharedNameRunner {
 public:
  SharedNameRunner(std::string process, uint64_t seed)
      : process_(std::move(process)), random_(seed) {}

  void run_step() {
    Peer& peer = peers_.at(random_() % peers_.size());
    const uint64_t choice = random_() % 8;
    trace += fmt::format("peer {} choice {}; ", &peer - peers_.data(), choice);
    if (choice == 0) {
      restart_agent();
    } else if (choice == 1 && random_() % 4 == 0) {
      TestClient& tool = agent_.connect("tool");
      EXPECT_TRUE(agent_.write_sector(tool));
      tool.record_close(CloseCause::kDisconnect);
      writer_ = nullptr;
      is_ambiguous_ |= has_restarted_ || std::ranges::any_of(peers_, &Peer::exists);
    } else if (!peer.exists) {
      connect_peer(peer, /*is_writer=*/choice % 2 == 0);
    } else if (peer.client == nullptr) {
      // The holder has the connection until it closes it.
      const bool is_transfer = choice % 2 == 0;
      peer.is_pending |= peer.is_writer && !is_transfer;
      if (peer.is_writer && !is_transfer && process_ == kPattern) {
        is_ambiguous_ |= std::exchange(has_writer_reconnected_, true);
      }
      peer.client = is_transfer ? &agent_.connect_nbd(process_, peer.held_rank,
                                                      peer.is_writer && !peer.is_pending)
                                : &agent_.connect_nbd(process_);
    } else if (choice == 2 && !peer.is_pending) {
      peer.client->record_close(CloseCause::kDisconnect);
      writer_ = writer_ == &peer ? nullptr : writer_;
      peer = {};
    } else if (peer.is_writer) {
      write_sector(peer);
    }
  }

  std::string trace;
  size_t success_count = 0;
  size_t refusal_count = 0;

 private:
  struct Peer {
    bool exists = false;
    bool is_writer = false;
    /// It has reconnected, and has sent no write since.
    bool is_pending = false;
    TestClient* client = nullptr;
    ConnectionRank held_rank;
  };

  void connect_peer(Peer& peer, bool is_writer) {
    const bool has_pending_reconnection = std::ranges::any_of(peers_, [](const Peer& other) {
      return other.exists && (other.client == nullptr || other.is_pending);
    });
    if (has_pending_reconnection && process_ != kPattern) {
      return;
    }
    is_ambiguous_ |= is_writer && has_restarted_ && process_ == kPattern;
    peer = {.exists = true, .is_writer = is_writer, .client = &agent_.connect_nbd(process_)};
    if (is_writer && agent_.write_sector(*peer.client)) {
      writer_ = &peer;
    } else if (is_writer) {
      EXPECT_TRUE(is_ambiguous_) << "a new connection was refused";
    }
  }

  void write_sector(Peer& peer) {
    const bool is_success = agent_.write_sector(*peer.client);
    peer.is_pending = false;
    ++(is_success ? success_count : refusal_count);
    EXPECT_FALSE(is_success && writer_ != &peer) << "a former writer has written";
    is_ambiguous_ |= has_restarted_ && writer_ != &peer;
    EXPECT_FALSE(!is_success && writer_ == &peer && !is_ambiguous_ && !has_former_writer())
        << "the writer was refused";
  }

  bool has_former_writer() const {
    return std::ranges::any_of(
        peers_, [this](const Peer& peer) { return peer.is_writer && &peer != writer_; });
  }

  void restart_agent() {
    has_restarted_ = true;
    is_ambiguous_ |= has_former_writer();
    for (Peer& peer : peers_) {
      if (TestClient* client = std::exchange(peer.client, nullptr)) {
        peer.held_rank = client->get_rank();
      }
    }
    agent_.restart();
  }

  const std::string process_;
  std::mt19937_64 random_;
  Agent agent_;
  std::array<Peer, 4> peers_;
  const Peer* writer_ = nullptr;
  bool has_restarted_ = false;
  bool has_writer_reconnected_ = false;
  /// Another process has written beside a client or after a restart, or a former writer has had to
  /// reconnect. Under a pattern: a new writer has followed a restart, or writers have reconnected
  /// twice. The agent may then refuse the clients of that name.
  bool is_ambiguous_ = false;
};

TEST(WriteAccess, NoFormerWriterRegainsItAmongClientsOfOneName) {
  for (const char* process : {"vm", kPattern}) {
    size_t success_count = 0;
    size_t refusal_count = 0;
    for (uint64_t seed = 0; seed < 10'000; ++seed) {
      SharedNameRunner runner(process, seed);
      for (int step = 0; step < 60; ++step) {
        runner.run_step();
        ASSERT_FALSE(HasFailure()) << process << ", seed " << seed << ": " << runner.trace;
      }
      success_count += runner.success_count;
      refusal_count += runner.refusal_count;
    }
    EXPECT_GT(std::min(success_count, refusal_count), 10'000);
  }
}

TEST(WriteAccess, WriteIsNotRepeatedAfterAnotherHostHasWritten) {
  // The number of restarts before and after the agent learns of that host.
  for (const auto& [earlier_count, later_count] : {std::pair{0, 1}, {0, 2}, {1, 0}, {1, 1}}) {
    Agent agent;
    TestClient& writer = agent.connect("vm");
    const ConnectionRank rank = writer.get_rank();
    ASSERT_TRUE(agent.submit_write(writer));
    if (earlier_count > 0) {
      agent.restart();
    }
    agent.record_foreign_writer(5);
    if (earlier_count == 0) {
      // A new write does not end the refusal while an earlier one has no reply.
      agent.submit_write(writer);
    }
    for (int index = 0; index < later_count; ++index) {
      agent.restart();
    }
    TestClient& transferred = agent.connect("vm", rank);
    EXPECT_FALSE(agent.submit_write(transferred, /*is_repetition=*/true));
    // This write began after the other host's, and may run again.
    EXPECT_TRUE(agent.submit_write(transferred));
    agent.restart();
    agent.record_foreign_writer(5);
    EXPECT_TRUE(agent.submit_write(agent.connect("vm", rank), /*is_repetition=*/true));
  }
}

TEST(WriteAccess, StateOmitsExitedAndUnnamedProcesses) {
  Agent agent;
  for (const char* process : {"exited", "", "running"}) {
    agent.connect(process);
  }
  agent.store.exited_processes = {"exited"};
  agent.restart();
  agent.connect("");
  ASSERT_EQ(agent.store.state.connections.size(), 1);
  EXPECT_EQ(agent.store.state.connections.front().process, "running");
}

TEST(WriteAccess, StateIsBoundedIfNoExitCanBeSeenAndKeepsTheFormerWriter) {
  Agent agent;
  ASSERT_TRUE(agent.write_sector(agent.connect_nbd(kPattern)));
  agent.restart();
  for (int index = 0; index < 300; ++index) {
    TestClient& killed = agent.connect_nbd(fmt::format("any:pidfd:{}:user:1000:boot", index));
    ASSERT_TRUE(agent.submit_write(killed));
    killed.record_close(CloseCause::kHangup);
  }
  EXPECT_EQ(agent.store.state.connections.size(), 256);
  EXPECT_FALSE(agent.write_sector(agent.connect_nbd(kPattern)));
}

}  // namespace
}  // namespace flowdisk::frontend
