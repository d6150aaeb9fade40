// The creation of snapshots while disks are written and nodes fail.
#include "simulation/snapshot_pool.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::AnyOf;
using testing::HasSubstr;

TEST(SnapshotCreation, DisksOfOneHostShareAnInstant) {
  SnapshotPool pool;
  pool.create_disk("log", "A");
  pool.create_disk("data", "A");
  for (int round = 0; round < 8; ++round) {
    {
      CharacterClient log(pool, pool.attach_export("log"));
      CharacterClient data(pool, pool.attach_export("data"));
      data.write_text("A");
      log.write_text("A");
      // Each character reaches the log first, and then the data disk.
      char character = 'A';
      std::function<void()> write_next = [&] {
        if (++character <= 'z') {
          log.start_write(0, character, [&] { data.start_write(0, character, write_next); });
        }
      };
      write_next();
      pool.run_for(20ms + round * 1100us);
      const char first = static_cast<char>(character - 1);
      const Json names{fmt::format("data@{}", round), fmt::format("log@{}", round)};
      EXPECT_FALSE(
          pool.send_request("POST", "snapshots", {{"snapshots", names}}).contains("warning"));
      const char last = character;
      ASSERT_LT(last, 'z');
      pool.wait_until([&] { return character > 'z'; });
      const char data_character = pool.read_text(names[0]).front();
      EXPECT_THAT(pool.read_text(names[1]).front() - data_character, AnyOf(0, 1));
      EXPECT_TRUE(first <= data_character && data_character <= last);
    }
  }
}

enum class Victim : uint8_t { kManager, kHost, kServer };

/// The parameters are the node that crashes, and whether the disk is attached.
class CreationCrash : public testing::TestWithParam<std::tuple<Victim, bool>> {};

INSTANTIATE_TEST_SUITE_P(Nodes, CreationCrash,
                         testing::Values(std::tuple(Victim::kManager, true),
                                         std::tuple(Victim::kManager, false),
                                         std::tuple(Victim::kHost, true),
                                         std::tuple(Victim::kServer, true),
                                         std::tuple(Victim::kServer, false)));

TEST_P(CreationCrash, AtAnyStepLeavesACorrectSnapshotOrNone) {
  const auto [victim, is_attached] = GetParam();
  SnapshotPool pool;
  pool.create_disk("vm", "....");
  bool is_complete = false;
  char character = 'a';
  for (Duration delay = 0s; !is_complete; delay += 300us + delay / 2, ++character) {
    const std::string text(kCharacterCount, character);
    const std::string name = "vm@" + text;
    CharacterClient(pool, pool.attach_export("vm")).write_text(text);
    if (!is_attached) {
      pool.detach_export("vm");
    }
    const auto response = pool.start_request("snapshots", {{"snapshots", {name}}});
    pool.run_for(delay);
    is_complete = response->has_value();
    Node* const nodes[] = {pool.find_leader(), &pool.get_host(0), &pool.get_server(0)};
    nodes[std::to_underlying(victim)]->restart(CrashKind::kPowerLoss);
    if (victim != Victim::kManager) {
      ASSERT_TRUE(pool.wait_until([&] { return response->has_value(); }));
      EXPECT_EQ((*response)->status, 201) << (*response)->body;
    }
    if (pool.call_api("GET", "/v1/snapshots/" + name).status == 404) {
      EXPECT_FALSE(response->has_value());
      pool.take_snapshot(name);
    }
    CharacterClient(pool, pool.attach_export("vm")).write_text("XXXX");
    EXPECT_EQ(pool.read_text(name), text);
    pool.send_request("DELETE", "snapshots/" + name);
    ASSERT_TRUE(pool.wait_until_replicated(300s));
  }
  EXPECT_GT(character, 'c');
  // A substitute keeps its copies for 30 s.
  pool.run_for(35s);
  EXPECT_EQ(pool.count_stored_blocks(), kCharacterCount);
}

TEST(SnapshotCreation, SettlesTheWritesInDoubtOfAFailedHost) {
  SnapshotPool pool;
  pool.create_disk("vm", "aaaa");
  CharacterClient client(pool, pool.attach_export("vm"));
  client.write_text("b");
  // Each write reaches some servers only.
  pool.get_network().block_one_way({"host-0", "server-0"});
  for (size_t index = 1; index < kCharacterCount; ++index) {
    client.start_write(index, 'c', nullptr);
  }
  pool.run_for(20ms);
  pool.get_host(0).crash(CrashKind::kPowerLoss);
  EXPECT_THAT(pool.get_refusal("POST", "snapshots", {{"snapshots", {"vm@a"}}}),
              HasSubstr("host \"host-0\" of disk \"vm\" is not connected"));
  pool.send_request("POST", "disks/vm/detach", {{"force", true}});
  pool.take_snapshot("vm@a");
  const std::string text = pool.read_text("vm@a");
  EXPECT_THAT(text, testing::MatchesRegex("b[ac]{3}"));
  for (ServerNode* server : pool.get_servers()) {
    server->crash();
    EXPECT_EQ(pool.read_text("vm@a"), text);
    server->start();
    ASSERT_TRUE(pool.wait_until_replicated());
  }
  EXPECT_EQ(pool.read_text("vm"), text);
}

TEST(SnapshotCreation, TakesUnder100MsAndDelaysNoLaterOwner) {
  SnapshotPool pool;
  pool.create_disk("vm", "a");
  const auto measure_seconds = [&](auto operation) {
    const double start = pool.get_seconds();
    operation();
    return pool.get_seconds() - start;
  };
  EXPECT_LT(measure_seconds([&] { pool.take_snapshot("vm@detached"); }), 0.1);
  EXPECT_LT(measure_seconds([&] { pool.take_snapshot("vm@unchanged"); }), 0.1);
  EXPECT_LT(measure_seconds([&] { pool.create_clone("clone", "vm@unchanged"); }), 0.1);
  EXPECT_LT(
      measure_seconds([&] { CharacterClient(pool, pool.attach_export("vm")).write_text("b"); }),
      0.2);
  EXPECT_LT(measure_seconds([&] { pool.take_snapshot("vm@attached"); }), 0.1);
  EXPECT_EQ(pool.read_text("vm@unchanged") + pool.read_text("vm@attached"), "a...b...");
}

TEST(SnapshotCreation, OneRequestCoversDisksOfSeveralHostsAndManyDetachedOnes) {
  constexpr int kDiskCount = 600;
  SnapshotPool pool;
  Json names = Json::array();
  for (int index = 0; index < kDiskCount; ++index) {
    pool.create_disk(std::to_string(index), index % 100 == 0 ? "a" : "");
    names.push_back(fmt::format("{}@night", index));
  }
  pool.attach_export("1", "host-0");
  pool.attach_export("2", "host-1");
  const double start = pool.get_seconds();
  EXPECT_THAT(pool.send_request("POST", "snapshots", {{"snapshots", names}}).value("warning", ""),
              HasSubstr("2 hosts"));
  EXPECT_LT(pool.get_seconds() - start, 30.0 * kDiskCount / 12'000);
  EXPECT_EQ(pool.list_values("snapshots", "snapshot").size(), kDiskCount);
  pool.write_text("500", "b");
  EXPECT_EQ(pool.read_text("500@night"), "a...");
}

TEST(SnapshotCreation, ConcurrentRequestsForOneDiskAllSucceed) {
  SnapshotPool pool;
  pool.create_disk("vm", "a");
  std::vector<std::shared_ptr<std::optional<ApiResponse>>> responses;
  for (const std::string name : {"vm@1", "vm@2", "vm@3"}) {
    responses.push_back(pool.start_request("snapshots", {{"snapshots", {name}}}));
  }
  // The attachment overtakes the sealer of the first request.
  CharacterClient client(pool, pool.attach_export("vm"));
  for (const auto& response : responses) {
    ASSERT_TRUE(pool.wait_until([&] { return response->has_value(); }));
    EXPECT_EQ((*response)->status, 201) << (*response)->body;
  }
  client.write_text("b");
  EXPECT_EQ(pool.read_text("vm@1") + pool.read_text("vm@3"), "a...a...");
}

}  // namespace
}  // namespace flowdisk::sim
