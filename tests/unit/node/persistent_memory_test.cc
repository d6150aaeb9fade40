#include "node/persistent_memory.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>

namespace flowdisk {
namespace {

TEST(PersistentMemory, RestoresTheRecordsOfADeletedDirectory) {
  const std::filesystem::path directory =
      fmt::format("{}persistent-memory-{}", testing::TempDir(), getpid());
  const std::string path = directory / ".replay-log";
  std::filesystem::create_directory(directory);
  ReplayRecordTable table(map_persistent_memory(path));
  const auto slot = table.store_record({.disk = 7, .range = {0, kSectorBytes}, .sequence = 1});
  const auto count_records = [&] {
    ReplayRecordTable successor(map_persistent_memory(path));
    const auto records = successor.load_records();
    successor.close();
    return records.size();
  };
  EXPECT_EQ(count_records(), 1);

  std::filesystem::remove_all(directory);
  table.restore_copy();
  EXPECT_EQ(count_records(), 0);
  std::filesystem::create_directory(directory);
  table.restore_copy();
  EXPECT_EQ(count_records(), 1);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace flowdisk
