#include "node/persistent_memory.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>

#include "node/replay_log_storage.h"
#include "replication/replay_log.h"

namespace flowdisk {
namespace {

TEST(PersistentMemory, RestoresTheRecordsOfADeletedDirectory) {
  const std::filesystem::path directory =
      fmt::format("{}persistent-memory-{}", testing::TempDir(), getpid());
  const std::string path = directory / ".replay-log";
  std::filesystem::create_directory(directory);
  ReplayRecordTable table({map_persistent_memory(path)});
  const auto slot = table.store_record({.disk = 7, .range = {0, kSectorBytes}, .sequence = 1});
  const auto count_records = [&] {
    ReplayRecordTable successor({map_persistent_memory(path)});
    const auto records = successor.load_records();
    successor.close();
    return records.size();
  };
  EXPECT_EQ(count_records(), 1);

  std::filesystem::remove_all(directory);
  table.restore_copies();
  EXPECT_EQ(count_records(), 0);
  std::filesystem::create_directory(directory);
  table.restore_copies();
  EXPECT_EQ(count_records(), 1);
  std::filesystem::remove_all(directory);
}

class ReplayLogStorageTest : public testing::Test {
 protected:
  ReplayLogStorageTest() { std::filesystem::create_directory(directory); }
  ~ReplayLogStorageTest() override {
    open_storage().save_final_records("");
    std::filesystem::remove_all(directory);
  }

  /// The socket directory does not exist.
  ReplayLogStorage open_storage() const { return {directory, directory / "sockets"}; }
  size_t count_writes() const { return ReplayLog(open_storage().load_config()).get_write_count(); }

  const Path directory = fmt::format("{}replay-log-storage-{}", testing::TempDir(), getpid());
  const std::vector<ReplayRecord> records{{.disk = 7, .range = {0, kSectorBytes}, .sequence = 1}};
};

TEST_F(ReplayLogStorageTest, KeepsRecordsWithoutAnyDirectory) {
  std::filesystem::remove(directory);
  ReplayLog(open_storage().load_config()).import_records(records);
  EXPECT_EQ(count_writes(), 1);
  open_storage().save_final_records(std::string(encode_records(records)));
  EXPECT_EQ(count_writes(), 1);
}

TEST_F(ReplayLogStorageTest, MovesRecordsFromSharedMemoryToAFileAtAStop) {
  ReplayLog(open_storage().load_config()).import_records(records);
  open_storage().save_final_records(std::string(encode_records(records)));
  const ReplayLogConfig config = open_storage().load_config();
  EXPECT_EQ(config.final_records, encode_records(records));
  config.on_final_records_unneeded();
  EXPECT_EQ(count_writes(), 0);
}

TEST_F(ReplayLogStorageTest, SavesTheRecordsOfAKilledAgentOnce) {
  ReplayLog(open_storage().load_config()).import_records(records);
  open_storage().save_orphaned_records();
  open_storage().save_orphaned_records();
  EXPECT_EQ(open_storage().load_config().final_records, encode_records(records));
}

TEST_F(ReplayLogStorageTest, LeavesOrphanedRecordsToAnAgentThatHasStarted) {
  const ReplayLogStorage agent_storage = open_storage();
  ReplayLog(agent_storage.load_config()).import_records(records);
  open_storage().save_orphaned_records();
  EXPECT_EQ(agent_storage.load_config().final_records, "");
}

class StalledLogSaverTest : public ReplayLogStorageTest {
 protected:
  StalledLogSaverTest() { ReplayLog(agent_storage->load_config()).import_records(records); }
  ~StalledLogSaverTest() override { agent_storage.reset(); }

  void check_agent(uint64_t heartbeat_count, int check_count) {
    for (int index = 0; index < check_count; ++index) {
      saver.check_agent(heartbeat_count);
    }
  }
  std::string load_saved_records() const { return agent_storage->load_config().final_records; }

  std::optional<ReplayLogStorage> agent_storage{std::in_place, directory, directory / "sockets"};
  StalledLogSaver saver = create_stalled_log_saver(directory, directory / "sockets", 1);
};

TEST_F(StalledLogSaverTest, SavesAfterTwoMissedHeartbeatsOfAnAgentThatHasStarted) {
  check_agent(0, 10);
  check_agent(1, 2);
  check_agent(2, 2);
  EXPECT_EQ(load_saved_records(), "");
  check_agent(2, 1);
  EXPECT_EQ(load_saved_records(), encode_records(records));
  agent_storage->load_config().on_final_records_unneeded();
  EXPECT_TRUE(std::filesystem::is_empty(directory));
}

TEST_F(StalledLogSaverTest, RemovesItsFileThreeSecondsAfterTheStall) {
  check_agent(1, 3);
  check_agent(12, 1);
  EXPECT_EQ(load_saved_records(), encode_records(records));
  check_agent(13, 1);
  EXPECT_TRUE(std::filesystem::is_empty(directory));
}

TEST_F(StalledLogSaverTest, RepeatsAFailedSave) {
  std::filesystem::remove(directory);
  check_agent(1, 3);
  std::filesystem::create_directory(directory);
  check_agent(1, 1);
  EXPECT_EQ(load_saved_records(), encode_records(records));
}

TEST_F(StalledLogSaverTest, DiscardsACopyThatTheAgentHasChanged) {
  ReplayRecord record = records.front();
  StalledLogSaver racing_saver(directory / "replay-log.0.stalled", [&] {
    ++record.sequence;
    return std::string(encode_records({&record, 1}));
  });
  for (int index = 0; index < 10; ++index) {
    racing_saver.check_agent(1);
  }
  EXPECT_TRUE(std::filesystem::is_empty(directory));
}

}  // namespace
}  // namespace flowdisk
