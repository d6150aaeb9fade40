#include "linux/files/initializing_storage.h"

#include <sys/stat.h>

#include <deque>
#include <random>

#include "linux/files/file_allocation.h"
#include "linux/files/file_storage.h"
#include "unit/linux/loop_fixture.h"

namespace flowdisk {
namespace {

using testing::ElementsAre;

constexpr uint64_t kChunkBytes = kInitializedChunkBytes;
constexpr uint64_t kChunkCount = 6;

Buffer create_data(uint64_t size, uint8_t value) {
  Buffer data = Buffer::allocate(size, kStorageAlignment);
  std::memset(data.data(), value, size);
  return data;
}

/// An operation takes effect when the test runs its element of `operations`.
struct ManualStorage final : Storage {
  uint64_t get_size() const override { return bytes.size(); }

  void read(uint64_t offset, Buffer destination, CompletionCallback on_done) override {
    operations.emplace_back([=, this, on_done = std::move(on_done)]() mutable {
      std::memcpy(destination.data(), bytes.data() + offset, destination.size());
      on_done({});
    });
  }

  void write(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    operations.emplace_back([=, this, on_done = std::move(on_done)]() mutable {
      if (source.size() == kChunkBytes) {
        initialized_chunks.push_back(offset / kChunkBytes);
        if (fails_initialization) {
          return on_done(make_error(ErrorCode::kNoSpace, "the file system is full"));
        }
      }
      std::memcpy(bytes.data() + offset, source.data(), source.size());
      on_done({});
    });
  }

  void write_durably(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    write(offset, std::move(source), std::move(on_done));
  }

  void sync(CompletionCallback on_done) override {
    operations.emplace_back([on_done = std::move(on_done)]() mutable { on_done({}); });
  }

  void complete_operation(size_t index) {
    Task operation = std::move(operations[index]);
    operations.erase(operations.begin() + index);
    operation();
  }

  const Buffer bytes = create_data(kChunkCount * kChunkBytes, 0);
  std::deque<Task> operations;
  std::vector<uint64_t> initialized_chunks;
  bool fails_initialization = false;
};

class InitializingStorageTest : public testing::TestWithParam<int> {
 protected:
  void start_write(uint64_t offset, const Buffer& data) {
    std::memcpy(expected.data() + offset, data.data(), data.size());
    ++pending_count;
    storage->write_durably(offset, data, [this](const Result<>& result) {
      EXPECT_TRUE(result);
      --pending_count;
    });
  }

  void complete_and_verify() {
    while (!device.operations.empty()) {
      device.complete_operation(0);
    }
    EXPECT_EQ(pending_count, 0);
    EXPECT_EQ(std::memcmp(device.bytes.data(), expected.data(), expected.size()), 0);
  }

  ManualStorage& device = *new ManualStorage;
  const std::unique_ptr<Storage> storage = create_initializing_storage(
      std::unique_ptr<Storage>(&device), std::vector<bool>(kChunkCount, true));
  const Buffer expected = create_data(device.get_size(), 0);
  int pending_count = 0;
};

TEST_F(InitializingStorageTest, InitializesEachChunkOnceAheadOfSmallWrites) {
  for (uint64_t offset = 0; offset < 2 * kChunkBytes; offset += 256 * kKiB) {
    start_write(offset, create_data(256 * kKiB, 1));
    complete_and_verify();
  }
  EXPECT_THAT(device.initialized_chunks, ElementsAre(1, 2, 3));
}

TEST_F(InitializingStorageTest, AddsNoWriteToLargeWrites) {
  start_write(0, create_data(kMiB, 1));
  complete_and_verify();
  EXPECT_THAT(device.initialized_chunks, testing::IsEmpty());
}

TEST_F(InitializingStorageTest, KeepsDataThatWasReportedAsAHole) {
  device.bytes.data()[2 * kChunkBytes - 1] = expected.data()[2 * kChunkBytes - 1] = std::byte{1};
  start_write(0, create_data(kStorageAlignment, 1));
  complete_and_verify();
  EXPECT_THAT(device.initialized_chunks, testing::IsEmpty());
}

TEST_F(InitializingStorageTest, AFailedInitializationFailsNoWrite) {
  device.fails_initialization = true;
  start_write(0, create_data(kStorageAlignment, 1));
  start_write(kChunkBytes, create_data(kStorageAlignment, 2));
  complete_and_verify();
  EXPECT_THAT(device.initialized_chunks, testing::Contains(1));
}

TEST_P(InitializingStorageTest, ZerosNeverReplaceAWriteInAnyOrderOfCompletions) {
  std::mt19937 random(GetParam());
  // Each write has its own slot, and every second one crosses the boundary of a chunk.
  std::vector<uint64_t> offsets;
  for (uint64_t offset = kChunkBytes / 2; offset < device.get_size(); offset += kChunkBytes / 2) {
    offsets.push_back(offset - kStorageAlignment);
  }
  std::ranges::shuffle(offsets, random);
  for (const uint64_t offset : offsets) {
    start_write(offset, create_data(2 * kStorageAlignment, 1));
    while (!device.operations.empty() && random() % 3 != 0) {
      device.complete_operation(random() % device.operations.size());
    }
  }
  complete_and_verify();
}

INSTANTIATE_TEST_SUITE_P(Seeds, InitializingStorageTest, testing::Range(0, 40));

using FileInitializationTest = LoopFixture;

TEST_F(FileInitializationTest, WritesTheUnwrittenBlocksAfterASmallWrite) {
  const std::string path = get_path("device");
  auto storage = open_file_storage(*loop, path, kChunkCount * kChunkBytes).value();
  ASSERT_TRUE(allocate_file(path));
  if (find_unwritten_chunks(path).empty()) {
    GTEST_SKIP() << directory << " is on neither ext4 nor XFS";
  }
  storage = create_initializing_storage(std::move(storage), find_unwritten_chunks(path));
  const Buffer data = create_data(kStorageAlignment, 1);
  EXPECT_TRUE(await_result([&](auto done) { storage->write(4 * kChunkBytes + 8192, data, done); }));
  EXPECT_THAT(find_unwritten_chunks(path), ElementsAre(true, true, true, true, false, true));
  EXPECT_TRUE(await_result([&](auto done) { storage->write_durably(0, data, done); }));
  run_until([&] { return !find_unwritten_chunks(path)[1]; });
  EXPECT_THAT(find_unwritten_chunks(path), ElementsAre(false, false, true, true, false, true));
}

TEST_F(FileInitializationTest, AddsNoBlockToASparseFile) {
  const std::string path = get_path("device");
  auto storage = open_file_storage(*loop, path, kChunkCount * kChunkBytes).value();
  storage = create_initializing_storage(std::move(storage), find_unwritten_chunks(path));
  const Buffer data = create_data(kStorageAlignment, 1);
  // The second write would wait for the initialization of its chunk.
  for (const uint64_t offset : {uint64_t{0}, kChunkBytes}) {
    EXPECT_TRUE(await_result([&](auto done) { storage->write_durably(offset, data, done); }));
  }
  struct stat status{};
  ASSERT_EQ(stat(path.c_str(), &status), 0);
  EXPECT_LT(status.st_blocks * S_BLKSIZE, kChunkBytes);
}

}  // namespace
}  // namespace flowdisk
