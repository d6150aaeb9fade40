#include <fstream>
#include <random>
#include <thread>

#include "base/checksum.h"
#include "linux/files/file_storage.h"
#include "unit/linux/loop_fixture.h"
#include "unit/linux/thread_limit.h"

namespace flowdisk {
namespace {

constexpr uint64_t kDeviceBytes = 16 * kMiB;

/// The parameters are the directory, and `StorageOffloadThreshold::batch_bytes`.
class ThreadedStorageTest : public testing::WithParamInterface<std::tuple<std::string, size_t>>,
                            public LoopFixture {
 protected:
  ThreadedStorageTest() : LoopFixture(std::get<0>(GetParam())) {}

  static bool has_storage_thread() {
    return std::ranges::any_of(std::filesystem::directory_iterator("/proc/self/task"),
                               [](const auto& task) {
                                 std::string name;
                                 std::ifstream(task.path() / "comm") >> name;
                                 return name == "storage-io";
                               });
  }

  Buffer generate_data(size_t size) {
    Buffer data = Buffer::allocate(size, kStorageAlignment);
    std::generate_n(data.data(), size, [this] { return std::byte(random()); });
    return data;
  }

  /// Writes the whole device concurrently, in aligned and unaligned parts, and reads it back.
  void write_and_verify_device() {
    const Buffer data = generate_data(kDeviceBytes);
    const auto id = std::this_thread::get_id();
    int pending_count = 0;
    for (uint64_t offset = 0; offset < kDeviceBytes; ++pending_count) {
      const uint64_t size = std::min(kDeviceBytes - offset, kStorageAlignment << random() % 7);
      const uint64_t split = random() % (size / kSectorBytes) * kSectorBytes;
      storage->write_parts(offset,
                           {data.slice(offset, split), data.slice(offset + split, size - split)},
                           random() % 16 == 0, [&](const Result<>& result) {
                             EXPECT_TRUE(result);
                             EXPECT_EQ(std::this_thread::get_id(), id);
                             --pending_count;
                           });
      offset += size;
    }
    run_until([&] { return pending_count == 0; });
    for (uint64_t offset = 0; offset < kDeviceBytes; offset += 2 * kUnitBytes, ++pending_count) {
      const Buffer expected = data.slice(offset, 2 * kUnitBytes);
      const Buffer actual = Buffer::allocate(expected.size(), kStorageAlignment);
      BlockChecksums blocks;
      for (const uint32_t position : {512, 9216}) {
        blocks.push_back({position, 1024, compute_crc32c(expected.span().subspan(position, 1024))});
      }
      const bool is_intact = random() % 4 > 0;
      blocks[random() % 2].checksum ^= is_intact ? 0 : 1;
      storage->read_and_verify(offset, actual, blocks,
                               [&, expected, actual, is_intact](Result<bool> result) {
                                 EXPECT_EQ(result, is_intact);
                                 EXPECT_TRUE(std::ranges::equal(actual.span(), expected.span()));
                                 EXPECT_EQ(std::this_thread::get_id(), id);
                                 --pending_count;
                               });
    }
    run_until([&] { return pending_count == 0; });
  }

  std::mt19937_64 random{1};
  std::unique_ptr<Storage> storage =
      open_file_storage(*loop, get_path("device"), kDeviceBytes,
                        {{.utilization = 0, .batch_bytes = std::get<1>(GetParam())}})
          .value();
};

TEST_P(ThreadedStorageTest, VerifiesWhatItHasWritten) {
  write_and_verify_device();
  EXPECT_EQ(has_storage_thread(), std::get<1>(GetParam()) < kDeviceBytes);
}

TEST_P(ThreadedStorageTest, ContinuesAtAThreadLimit) {
  const ThreadLimit limit;
  write_and_verify_device();
}

TEST_P(ThreadedStorageTest, ReportsAFailedRead) {
  std::filesystem::resize_file(get_path("device"), 0);
  const Result<bool> result = await_result<bool>([&](auto done) {
    storage->read_and_verify(0, Buffer::allocate(kMaxFragmentBytes, kStorageAlignment), {}, done);
  });
  EXPECT_THAT(result.error().message, testing::HasSubstr("cannot read 65536 bytes at offset 0"));
}

TEST_P(ThreadedStorageTest, ACallbackMayDestroyTheStorage) {
  int call_count = 0;
  const auto destroy_storage = [&](const Result<>&) {
    ++call_count;
    storage.reset();
  };
  for (uint64_t offset = 0; offset < kDeviceBytes; offset += 2 * kMaxFragmentBytes) {
    storage->read(offset, Buffer::allocate(kMaxFragmentBytes, kStorageAlignment), destroy_storage);
    storage->write(offset + kMaxFragmentBytes,
                   Buffer::allocate_zeroed(kMaxFragmentBytes, kStorageAlignment), destroy_storage);
  }
  run_until([&] { return storage == nullptr; });
  run_for(20ms);
  EXPECT_EQ(call_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Modes, ThreadedStorageTest,
                         testing::Combine(testing::Values(testing::TempDir(), "/dev/shm/"),
                                          testing::Values(0, 48 * kKiB, kGiB)));

}  // namespace
}  // namespace flowdisk
