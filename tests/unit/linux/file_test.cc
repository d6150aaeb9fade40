#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <fstream>

#include "linux/files/file_allocation.h"
#include "linux/files/file_storage.h"
#include "linux/files/state_file.h"
#include "linux/loop/memory_limit.h"
#include "unit/linux/loop_fixture.h"

namespace flowdisk {
namespace {

using StateFileTest = LoopFixture;

class StorageTest : public testing::WithParamInterface<std::string>, public LoopFixture {
 protected:
  StorageTest() : LoopFixture(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(FileSystems, StorageTest,
                         testing::Values(testing::TempDir(), "/dev/shm/"));

TEST_P(StorageTest, StorageKeepsSizeAndDataAcrossReopening) {
  const Buffer written = Buffer::allocate(64 * kKiB, kStorageAlignment);
  std::generate_n(written.data(), written.size(),
                  [&] { return std::byte(loop->generate_random()); });
  auto storage = open_file_storage(*loop, get_path("device"), kMiB).value();
  EXPECT_TRUE(await_result([&](auto done) { storage->write(4096, written.slice(0, 8192), done); }));
  EXPECT_TRUE(await_result([&](auto done) { storage->sync(done); }));
  EXPECT_TRUE(await_result(
      [&](auto done) { storage->write_durably(12288, written.slice(8192, 56 * kKiB), done); }));
  storage.reset();

  storage = open_file_storage(*loop, get_path("device"), 2 * kMiB).value();
  EXPECT_EQ(storage->get_size(), kMiB);
  const Buffer actual = Buffer::allocate_zeroed(written.size(), kStorageAlignment);
  EXPECT_TRUE(await_result([&](auto done) { storage->read(4096, actual, done); }));
  EXPECT_TRUE(std::ranges::equal(actual.span(), written.span()));
}

TEST_P(StorageTest, StorageCompletesMoreOperationsThanTheRingHolds) {
  constexpr int kReadCount = 10'000;
  const auto storage = open_file_storage(*loop, get_path("device"), kMiB).value();
  int success_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    storage->read(0, Buffer::allocate(4096, kStorageAlignment),
                  [&](const Result<>& result) { success_count += result.has_value(); });
  }
  run_until([&] { return success_count == kReadCount; });
}

TEST_P(StorageTest, StorageUsesDirectIoExceptOnTmpfs) {
  const auto storage = open_file_storage(*loop, get_path("device"), kMiB).value();
  int descriptor = -1;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (std::error_code error; std::filesystem::equivalent(entry, get_path("device"), error)) {
      descriptor = std::stoi(entry.path().filename());
    }
  }
  struct statfs file_system{};
  ASSERT_EQ(fstatfs(descriptor, &file_system), 0);
  EXPECT_EQ((fcntl(descriptor, F_GETFL) & O_DIRECT) == 0, file_system.f_type == TMPFS_MAGIC);
}

TEST_P(StorageTest, AllocationFillsTheHolesAndKeepsTheData) {
  const std::string path = get_path("device");
  std::ofstream(path) << "data";
  std::filesystem::resize_file(path, kMiB);
  ASSERT_TRUE(allocate_file(path));
  struct stat status{};
  ASSERT_EQ(stat(path.c_str(), &status), 0);
  EXPECT_GE(status.st_blocks * S_BLKSIZE, kMiB);
  std::string contents;
  std::getline(std::ifstream(path), contents, '\0');
  EXPECT_EQ(contents, "data");
}

TEST(WritablePrefix, TakesTheLastFreeSpaceOnlyForTheStoredData) {
  constexpr FileSystemSpace kSpace{.total_bytes = 1000 * kMiB, .free_bytes = 40 * kMiB};
  EXPECT_EQ(compute_prefix_bytes(kSpace, 60 * kMiB, 0), 60 * kMiB);
  EXPECT_EQ(compute_prefix_bytes(kSpace, 60 * kMiB, 80 * kMiB), 80 * kMiB);
  EXPECT_NEAR(compute_prefix_bytes(kSpace, 60 * kMiB, 200 * kMiB), 98 * kMiB, 1);
  EXPECT_NEAR(compute_prefix_bytes({1000 * kMiB, 150 * kMiB}, 60 * kMiB, 80 * kMiB), 160 * kMiB, 1);
}

TEST_P(StorageTest, AFileThatExceedsTheFreeSpaceHasAWritablePrefix) {
  const std::string path = get_path("device");
  std::ofstream(path).close();
  std::filesystem::resize_file(path, kMiB);
  EXPECT_EQ(find_writable_prefix(path).value(), std::nullopt);
  const uint64_t capacity_bytes = std::filesystem::space(path).capacity;
  std::filesystem::resize_file(path, capacity_bytes);
  EXPECT_LE(find_writable_prefix(path).value().value_or(capacity_bytes), 0.95 * capacity_bytes);
  ASSERT_TRUE(allocate_file(path, 0));
  ASSERT_TRUE(allocate_file(path, kMiB));
  struct stat status{};
  ASSERT_EQ(stat(path.c_str(), &status), 0);
  EXPECT_NEAR(status.st_blocks * S_BLKSIZE, kMiB, 64 * kKiB);
}

TEST_P(StorageTest, TheLowestCgroupLimitBoundsTheMemory) {
  const std::string root = get_path("root");
  std::filesystem::create_directories(root + "/proc/self");
  std::filesystem::create_directories(root + "/sys/fs/cgroup/slice/unit");
  std::ofstream(root + "/proc/self/status") << "VmRSS:\t   16384 kB\n";
  std::ofstream(root + "/proc/self/cgroup") << "0::/slice/unit\n";
  std::ofstream(root + "/sys/fs/cgroup/slice/unit/memory.max") << "max\n";
  const MemoryLimit limit(1, root);
  EXPECT_GT(limit.compute_available_bytes(), 32 * kMiB);
  std::ofstream(root + "/sys/fs/cgroup/slice/memory.max") << 80 * kMiB << "\n";
  EXPECT_EQ(limit.compute_available_bytes(), 32 * kMiB);
}

TEST_P(StorageTest, ReadOfTruncatedStorageFails) {
  const auto storage = open_file_storage(*loop, get_path("device"), kMiB).value();
  std::filesystem::resize_file(get_path("device"), 4096);
  const Result<> result = await_result(
      [&](auto done) { storage->read(0, Buffer::allocate(8192, kStorageAlignment), done); });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kIo);
}

TEST_P(StorageTest, DestroyedStorageRunsNoCallback) {
  bool has_run = false;
  open_file_storage(*loop, get_path("device"), kMiB)
      .value()
      ->write_durably(0, Buffer::allocate_zeroed(kMiB, kStorageAlignment),
                      [&](const Result<>&) { has_run = true; });
  run_for(50ms);
  EXPECT_FALSE(has_run);
}

TEST_P(StorageTest, StorageRefusesMissingLockedAndDirectoryPaths) {
  EXPECT_EQ(open_file_storage(*loop, get_path("device"), 0).error().code, ErrorCode::kNotFound);
  const auto storage = open_file_storage(*loop, get_path("device"), kMiB).value();
  EXPECT_EQ(open_file_storage(*loop, get_path("device"), 0).error().code, ErrorCode::kConflict);
  EXPECT_EQ(open_file_storage(*loop, directory, kMiB).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(StateFileTest, StateFileHasOneHolderAndKeepsTheLastContents) {
  auto file = open_state_file(*loop, get_path("state")).value();
  EXPECT_EQ(file->load().value(), "");
  EXPECT_EQ(open_state_file(*loop, get_path("state")).error().code, ErrorCode::kConflict);
  const std::string contents(100'000, '\0');
  EXPECT_TRUE(await_result([&](auto done) { file->save(contents + "longer", done); }));
  EXPECT_TRUE(await_result([&](auto done) { file->save(contents, done); }));
  file.reset();
  EXPECT_EQ(open_state_file(*loop, get_path("state")).value()->load().value(), contents);
}

TEST_F(StateFileTest, FailedSaveKeepsThePreviousContents) {
  const auto file = open_state_file(*loop, get_path("state")).value();
  EXPECT_TRUE(await_result([&](auto done) { file->save("first", done); }));
  std::filesystem::create_directory(get_path("state.new"));
  EXPECT_FALSE(await_result([&](auto done) { file->save("second", done); }));
  EXPECT_EQ(file->load().value(), "first");
}

}  // namespace
}  // namespace flowdisk
