#include "nbd/extent_allocator.h"

#include <gmock/gmock.h>

#include "sim/runtime/random.h"
#include "sim/runtime/stream_retention.h"

namespace flowdisk::nbd {
namespace {

class ExtentAllocatorTest : public testing::Test {
 protected:
  static constexpr size_t kRegionBytes = 2 * kMaxCachedBytes;

  std::shared_ptr<RetainedMemory> memory = std::make_shared<sim::SimRetainedMemory>(kRegionBytes);
  std::shared_ptr<ExtentAllocator> allocator =
      std::make_shared<ExtentAllocator>(memory, memory->get_bytes());
};

TEST_F(ExtentAllocatorTest, KeepsTheBytesOfEachBufferAndMergesFreeExtents) {
  sim::Random random(1);
  std::vector<Buffer> buffers(32);
  for (int step = 0; step < 2000; ++step) {
    const size_t index = random.generate_below(buffers.size());
    Buffer& buffer = buffers[index];
    const std::vector expected(buffer.size(), static_cast<std::byte>(index + 1));
    ASSERT_TRUE(buffer.empty() || std::memcmp(buffer.data(), expected.data(), buffer.size()) == 0);
    buffer = allocator->allocate_buffer(kSectorBytes * random.generate_between(1, 600));
    std::memset(buffer.data(), static_cast<int>(index + 1), buffer.size());
    if (step % 7 == 0) {
      step % 2 == 0 ? allocator->clear_cache() : void(allocator->trim_cache());
    }
  }
  EXPECT_TRUE(allocator->allocate_buffer(kRegionBytes).empty());
  buffers.clear();
  EXPECT_EQ(allocator->allocate_buffer(kRegionBytes).size(), kRegionBytes);
}

TEST_F(ExtentAllocatorTest, ClaimsOnlyFreeRanges) {
  const Buffer claimed = allocator->claim_buffer({1024, 1024});
  EXPECT_EQ(allocator->get_offset(claimed), 1024);
  for (const ByteRange range : {ByteRange{512, 1024}, {1536, 1024}, {kRegionBytes, 512}, {0, 0}}) {
    EXPECT_TRUE(allocator->claim_buffer(range).empty()) << range.offset;
  }
  EXPECT_EQ(allocator->get_offset(allocator->allocate_buffer(1536)), 2048);
  EXPECT_EQ(allocator->get_offset(allocator->allocate_buffer(1024)), 0);
}

TEST_F(ExtentAllocatorTest, BoundsItsCacheAndFreesItWhenIdle) {
  allocator->allocate_buffer(kMaxCachedBytes + 512);
  EXPECT_EQ(memory->get_cached_byte_count(), 0);
  allocator->allocate_buffer(kMiB);
  EXPECT_TRUE(allocator->trim_cache());
  EXPECT_EQ(memory->get_cached_byte_count(), kMiB);
  EXPECT_FALSE(allocator->trim_cache());
  EXPECT_EQ(memory->get_cached_byte_count(), 0);
}

TEST_F(ExtentAllocatorTest, KeepsTheBytesThatAnExitingProcessReleases) {
  Buffer buffer = allocator->allocate_buffer(kRegionBytes);
  *buffer.data() = std::byte{1};
  allocator->freeze_memory();
  buffer = {};
  EXPECT_EQ(memory->get_bytes().front(), std::byte{1});
}

}  // namespace
}  // namespace flowdisk::nbd
