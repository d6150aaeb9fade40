#include "replication/replay_log.h"

#include <gmock/gmock.h>

namespace flowdisk {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr DiskId kDisk = 7;

/// One group with the complete members 0 and 1.
class ReplayLogTest : public testing::Test {
 protected:
  ReplayLogTest() {
    map.set_epoch(1);
    for (const ServerId server : {0, 1}) {
      map.add_servers()->set_incarnation(1);
      group.add_members()->set_server(server);
    }
  }

  /// Each write has a commit of its own, whose sequence is the write's.
  void add_write(uint64_t sequence, uint64_t recorded_sequence, uint64_t offset = 0) {
    LoggedWrite write{.record = {.disk = kDisk,
                                 .range = {offset, kSectorBytes},
                                 .sequence = sequence,
                                 .group_epoch = 1},
                      .watermark = std::min(sequence, pending_sequence)};
    for (const pb::Member& member : group.members()) {
      write.copies.push_back(log.record_reply(map, member, {sequence, recorded_sequence}));
    }
    log.add_write(std::move(write));
  }

  void restart_server(int server) {
    map.mutable_servers(server)->set_incarnation(map.servers(server).incarnation() + 1);
    group.mutable_members(server)->set_state(pb::Member::UNVERIFIED);
    log.handle_map(map);
  }

  /// Of a write that stays unacknowledged.
  uint64_t pending_sequence = kMaxSequence;
  pb::ClusterMap map;
  pb::Group& group = *map.add_groups();
  std::vector<std::byte> bytes;
  const PersistentMemory memory = [this](size_t min_bytes) {
    bytes.resize(std::max(bytes.size(), min_bytes));
    return std::span(bytes);
  };
  ReplayLog log{{.memories = {memory}}};
};

TEST_F(ReplayLogTest, KeepsAtMostTwiceTheUnrecordedWrites) {
  constexpr uint64_t kUnrecordedCount = 1000;
  for (uint64_t sequence = kUnrecordedCount; sequence < 100 * kUnrecordedCount; ++sequence) {
    add_write(sequence, sequence - kUnrecordedCount);
    ASSERT_LE(log.get_write_count(), 2 * kUnrecordedCount);
  }
  restart_server(0);
  restart_server(1);
  EXPECT_THAT(log.take_suspect_writes(map, kDisk), SizeIs(kUnrecordedCount));
}

TEST_F(ReplayLogTest, DropsTheOldestWritesAtItsLimit) {
  const uint64_t write_count = 2 * ReplayLogConfig().max_write_count;
  for (uint64_t sequence = 1; sequence <= write_count; ++sequence) {
    // The log would remove an overwritten write before it drops the oldest.
    add_write(sequence, 0, sequence * kSectorBytes);
    ASSERT_LE(log.get_write_count(), ReplayLogConfig().max_write_count);
  }
  restart_server(0);
  restart_server(1);
  EXPECT_EQ(log.take_suspect_writes(map, kDisk).back().record.sequence, write_count);
}

TEST_F(ReplayLogTest, DropsNoWriteAboveTheWatermark) {
  pending_sequence = 10;
  const uint64_t write_count = 2 * ReplayLogConfig().max_write_count;
  for (uint64_t sequence = 1; sequence <= write_count; ++sequence) {
    if (sequence != pending_sequence) {
      add_write(sequence, 0, sequence * kSectorBytes);
    }
  }
  EXPECT_EQ(log.get_write_count(), write_count - pending_sequence);
  EXPECT_TRUE(log.is_over_limit());
}

TEST_F(ReplayLogTest, DropsAWriteOnceTheRestartedServerHasBeenComparedWithAContinuousCopy) {
  add_write(1, 0);
  add_write(2, 1);
  restart_server(0);
  EXPECT_EQ(log.get_write_count(), 1);

  group.mutable_members(0)->set_state(pb::Member::COMPLETE);
  log.record_reply(map, group.members(1), {3, 2});
  log.handle_map(map);
  EXPECT_EQ(log.get_write_count(), 0);
}

TEST_F(ReplayLogTest, ReplaysAWriteOfARestartedServerBesideAContinuousCopy) {
  add_write(1, 0);
  add_write(2, 1);
  restart_server(0);
  const std::vector<LoggedWrite> writes = log.take_suspect_writes(map, kDisk);
  ASSERT_THAT(writes, SizeIs(1));
  EXPECT_TRUE(has_continuous_copy(map, writes[0]));
}

TEST_F(ReplayLogTest, ReplaysAWriteOfAFormerMemberBesideAContinuousCopy) {
  add_write(1, 0);
  add_write(2, 1);
  group.mutable_members()->RemoveLast();
  group.mutable_former_member()->set_server(1);
  log.handle_map(map);
  const std::vector<LoggedWrite> writes = log.take_suspect_writes(map, kDisk);
  ASSERT_THAT(writes, SizeIs(1));
  EXPECT_TRUE(has_continuous_copy(map, writes[0]));
}

TEST_F(ReplayLogTest, TrustsNoPartnerThatHasLeftTheGroupInBetween) {
  add_write(1, 0);
  group.mutable_members(1)->set_join_epoch(2);
  restart_server(0);
  EXPECT_THAT(log.take_suspect_writes(map, kDisk + 1), IsEmpty());
  const std::vector<LoggedWrite> writes = log.take_suspect_writes(map, kDisk);
  ASSERT_THAT(writes, SizeIs(1));
  EXPECT_FALSE(has_continuous_copy(map, writes[0]));
}

TEST_F(ReplayLogTest, DoesNotApplyThePositionOfALaterProcess) {
  add_write(5, 0);
  restart_server(0);
  restart_server(1);
  add_write(7, 7);
  log.handle_map(map);
  EXPECT_THAT(log.take_suspect_writes(map, kDisk), SizeIs(1));
}

TEST_F(ReplayLogTest, LeavesOnlyTheUnrecordedWritesInItsMemory) {
  add_write(1, 0);
  add_write(2, 1);
  log.handle_map(map);
  std::vector<std::byte> image = bytes;
  ReplayLog successor({.memories = {[&](size_t) { return std::span(image); }}});
  const std::vector<LoggedWrite> writes = successor.take_suspect_writes(map, kDisk);
  ASSERT_THAT(writes, SizeIs(1));
  EXPECT_EQ(writes[0].record.sequence, 2);
}

TEST_F(ReplayLogTest, MergesMemoriesThatDiffer) {
  add_write(1, 0);
  std::vector<std::byte> image = bytes;
  log.erase_records({log.list_records([](DiskId) { return true; }).at(0).get_key()});
  // It takes the same slot.
  add_write(2, 0);
  const PersistentMemory other_memory = [&](size_t min_bytes) {
    image.resize(std::max(image.size(), min_bytes));
    return std::span(image);
  };
  EXPECT_EQ(ReplayLog({.memories = {other_memory, memory}}).get_write_count(), 2);
  EXPECT_EQ(ReplayLog({.memories = {other_memory}}).get_write_count(), 2);
  EXPECT_EQ(ReplayLog({.memories = {memory}}).get_write_count(), 2);
}

TEST_F(ReplayLogTest, ListsServersUntilEveryCopyIsRecorded) {
  for (pb::ServerEntry& server : *map.mutable_servers()) {
    server.set_is_up(true);
  }
  add_write(1, 0);
  log.raise_recorded_position(map, 0, /*incarnation=*/1, 1);
  log.raise_recorded_position(map, 1, /*incarnation=*/2, 1);
  EXPECT_THAT(log.list_unrecorded_servers(map), testing::ElementsAre(1));
  log.raise_recorded_position(map, 1, /*incarnation=*/1, 1);
  EXPECT_THAT(log.list_unrecorded_servers(map), IsEmpty());
}

TEST_F(ReplayLogTest, AWriteIsAtRiskOnceOneUnrecordedServerFails) {
  add_write(1, 0);
  add_write(2, 1);
  for (pb::ServerEntry& server : *map.mutable_servers()) {
    server.set_is_up(true);
  }
  EXPECT_THAT(log.list_at_risk_records(&map, [](ServerId) { return false; }), IsEmpty());
  EXPECT_THAT(log.list_at_risk_records(&map, [](ServerId id) { return id == 0; }), SizeIs(1));
  EXPECT_THAT(log.list_at_risk_records(&map, [](ServerId) { return true; }), SizeIs(1));
  restart_server(0);
  restart_server(1);
  const std::vector<LoggedWrite> replayed = log.take_suspect_writes(map, kDisk);
  EXPECT_THAT(log.list_at_risk_records(&map, [](ServerId) { return false; }), SizeIs(1));
}

TEST_F(ReplayLogTest, ARepeatedImportAddsNoEntry) {
  add_write(1, 0);
  const std::vector<ReplayRecord> records = log.list_records([](DiskId) { return true; });
  log.import_records(records);
  log.import_records(records);
  EXPECT_THAT(log.take_suspect_writes(map, kDisk), SizeIs(1));
}

TEST_F(ReplayLogTest, ImportsOnlyValidWritesOfTheDiskAndPool) {
  add_write(1, 0);
  const auto count_imports = [&](auto edit) {
    ReplayRecord record = log.list_records([](DiskId) { return true; }).at(0);
    edit(record);
    ReplayLog successor;
    successor.import_writes(kDisk, 1, encode_records({&record, 1}));
    return successor.take_suspect_writes(map, kDisk).size();
  };
  EXPECT_EQ(count_imports([](ReplayRecord&) {}), 1);
  EXPECT_EQ(count_imports([](ReplayRecord& record) { ++record.disk; }), 0);
  EXPECT_EQ(count_imports([](ReplayRecord& record) { ++record.group; }), 0);
  EXPECT_EQ(count_imports([](ReplayRecord& record) { ++record.range.length; }), 0);
  EXPECT_EQ(count_imports([](ReplayRecord& record) { ++record.session.attach_epoch; }), 0);
  EXPECT_EQ(count_imports([](ReplayRecord& record) { ++record.format_version; }), 0);
}

}  // namespace
}  // namespace flowdisk
