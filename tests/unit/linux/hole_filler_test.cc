#include "linux/files/hole_filler.h"

#include <fcntl.h>

#include <deque>
#include <fstream>

#include "linux/files/file_allocation.h"
#include "linux/files/file_storage.h"
#include "unit/linux/loop_fixture.h"

namespace flowdisk {
namespace {

constexpr uint64_t kChunkCount = 64;

/// Completes each write when the test says so.
struct ManualStorage final : Storage {
  uint64_t get_size() const override { return kChunkCount * kHoleChunkBytes; }
  void read(uint64_t, Buffer, CompletionCallback) override {}
  void write(uint64_t offset, Buffer, CompletionCallback on_done) override {
    offsets.push_back(offset);
    callbacks.push_back(std::move(on_done));
  }
  void write_durably(uint64_t offset, Buffer, CompletionCallback) override {
    durable_offsets.push_back(offset);
  }
  void sync(CompletionCallback) override {}

  std::vector<uint64_t> offsets;
  std::vector<uint64_t> durable_offsets;
  std::deque<CompletionCallback> callbacks;
};

class HoleFillerTest : public LoopFixture {
 protected:
  HoleFillerTest() {
    for (uint64_t count = 1; count < kMinWrittenHoleCount; ++count) {
      write_page((kChunkCount / 2 + count) * kHoleChunkBytes);
    }
    EXPECT_THAT(device->offsets, testing::IsEmpty());
    device->durable_offsets.clear();
  }

  void write_page(uint64_t offset) { filler->write_durably(offset, Buffer::allocate(4096), {}); }
  void complete_zeros(const Result<>& result = {}) {
    device->callbacks.front()(result);
    device->callbacks.pop_front();
  }

  ManualStorage* device = new ManualStorage;
  std::unique_ptr<Storage> filler = create_hole_filler(*loop, std::unique_ptr<Storage>(device),
                                                       std::vector<bool>(kChunkCount, true));
};

TEST_F(HoleFillerTest, WriteWaitsForTheZerosThatItOverlaps) {
  write_page(0);
  ASSERT_THAT(device->offsets, testing::ElementsAre(2 * kMiB));
  write_page(3 * kMiB - 4096);
  write_page(3 * kMiB);
  EXPECT_THAT(device->durable_offsets, testing::ElementsAre(0, 3 * kMiB));
  complete_zeros();
  EXPECT_THAT(device->durable_offsets, testing::ElementsAre(0, 3 * kMiB, 3 * kMiB - 4096));
}

TEST_F(HoleFillerTest, SkipsChunksWithAnIncompleteWrite) {
  filler->write_durably(3 * kMiB - 4096, Buffer::allocate(kMiB), {});
  EXPECT_THAT(device->offsets, testing::IsEmpty());
  write_page(0);
  EXPECT_THAT(device->offsets, testing::ElementsAre(4 * kMiB));
}

TEST_F(HoleFillerTest, StopsAfterAnErrorAndPassesTheWaitingWriteOn) {
  write_page(0);
  write_page(2 * kMiB);
  complete_zeros(make_error(ErrorCode::kNoSpace, "full"));
  run_for(20ms);
  write_page(10 * kMiB);
  EXPECT_EQ(device->offsets.size(), 1);
  EXPECT_EQ(device->durable_offsets.size(), 3);
}

TEST_F(HoleFillerTest, FillsAFileAheadOfItsWritesAndKeepsItsData) {
  const std::string path = get_path("device");
  // This write stays in the page cache.
  (std::ofstream(path).seekp(6 * kMiB - 2) << "data").flush();
  std::filesystem::resize_file(path, kChunkCount * kHoleChunkBytes);
  ASSERT_TRUE(allocate_file(path));
  const FileDescriptor file(open(path.c_str(), O_RDONLY));
  const auto count_holes = [&] {
    return std::ranges::count(find_hole_chunks(file, kChunkCount * kHoleChunkBytes), true);
  };
  if (find_hole_chunks(file, kHoleChunkBytes).empty()) {
    GTEST_SKIP() << path << " is on neither ext4 nor XFS";
  }
  EXPECT_EQ(count_holes(), kChunkCount - 2);
  const auto storage = open_file_storage(*loop, path, 0).value();
  const Buffer pages = Buffer::allocate_zeroed(8192, kStorageAlignment);
  const Buffer large = Buffer::allocate_zeroed(kMinWrittenHoleCount * kMiB, kStorageAlignment);
  EXPECT_TRUE(await_result([&](auto done) { storage->write_durably(32 * kMiB, large, done); }));
  EXPECT_TRUE(await_result([&](auto done) { storage->write_durably(0, pages, done); }));
  run_until(
      [&] { return count_holes() == kChunkCount - kMinWrittenHoleCount - kFilledChunkCount; });
  EXPECT_TRUE(await_result([&](auto done) { storage->read(6 * kMiB - 4096, pages, done); }));
  EXPECT_EQ(std::memcmp(pages.data() + 4094, "data", 4), 0);
}

}  // namespace
}  // namespace flowdisk
