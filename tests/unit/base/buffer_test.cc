#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/checksum.h"
#include "base/page_pool.h"
#include "base/types.h"

namespace flowdisk {
namespace {

Buffer generate_data(size_t size, std::mt19937_64& random) {
  Buffer data = Buffer::allocate(size);
  std::generate_n(data.data(), size, [&] { return std::byte(random()); });
  return data;
}

TEST(RecordedChecksums, EqualTheComputedOnesForEverySlice) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    const size_t step = std::array<size_t, 3>{1, 4 * kKiB, kUnitBytes}[round % 3];
    const auto generate_size = [&](size_t limit) { return random() % (limit / step + 1) * step; };
    const Buffer whole = generate_data(kMaxFragmentBytes + 2 * kUnitBytes, random);
    const Buffer recorded =
        whole.slice(generate_size(kUnitBytes), generate_size(kMaxFragmentBytes));
    ASSERT_EQ(record_crc32c(recorded), compute_crc32c(recorded.span()));
    for (int index = 0; index < 30; ++index) {
      const size_t offset = generate_size(whole.size());
      const Buffer part = whole.slice(offset, generate_size(whole.size() - offset));
      ASSERT_EQ(get_crc32c(part), compute_crc32c(part.span()));
    }
  }
}

TEST(RecordedChecksums, ExposeALaterCorruptionToTheReceiver) {
  std::mt19937_64 random(1);
  const Buffer data = generate_data(3 * kUnitBytes, random);
  const uint32_t checksum = record_crc32c(data);
  data.data()[kUnitBytes] ^= std::byte{1};
  EXPECT_EQ(get_crc32c(data), checksum);
  EXPECT_NE(record_crc32c(data), checksum);
}

TEST(RecordedChecksums, EndWithTheirBuffer) {
  std::mt19937_64 random(1);
  record_crc32c(generate_data(kUnitBytes, random));
  const Buffer recycled = generate_data(kUnitBytes, random);
  EXPECT_EQ(get_crc32c(recycled), compute_crc32c(recycled.span()));
}

TEST(Buffer, HasTheRequestedAlignment) {
  for (const size_t size : {0, 1, 4095, 4096, 4097, 65536, 100'000}) {
    for (const size_t alignment : {1, 512, 4096, 16384}) {
      const Buffer buffer = Buffer::allocate_zeroed(size, alignment);
      EXPECT_EQ(buffer.size(), size);
      EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % alignment, 0);
    }
  }
}

TEST(Buffer, ASliceKeepsItsBytesFromReuse) {
  std::mt19937_64 random(1);
  const Buffer slice = generate_data(kUnitBytes, random).slice(100, 100);
  const uint32_t checksum = compute_crc32c(slice.span());
  generate_data(kUnitBytes, random);
  EXPECT_EQ(compute_crc32c(slice.span()), checksum);
}

TEST(Buffer, NeedsLittleMoreHeapThanItsSizeWithoutAlignment) {
  for (const size_t size : {4096, 4608, 8192}) {
    std::vector<Buffer> buffers(8192);
    malloc_trim(0);
    const size_t heap_bytes = mallinfo2().arena;
    std::ranges::generate(buffers, [&] { return Buffer::allocate(size); });
    EXPECT_LE(mallinfo2().arena, heap_bytes + buffers.size() * (size + 256)) << size;
  }
}

TEST(PagePool, IsBoundedAndReleasesUnusedMemory) {
  std::vector<Buffer> buffers;
  std::generate_n(std::back_inserter(buffers), 1024, [] { return Buffer::allocate(64 * kKiB); });
  std::jthread([&] { buffers.clear(); }).join();
  EXPECT_LE(get_page_pool_bytes(), 9 * kMiB);
  trim_page_pool();
  trim_page_pool();
  EXPECT_EQ(get_page_pool_bytes(), 0);
}

TEST(PagePool, ALimitBoundsItsMemory) {
  trim_page_pool();
  trim_page_pool();
  limit_page_pool(kMiB);
  std::vector<Buffer> buffers;
  std::generate_n(std::back_inserter(buffers), 256, [] { return Buffer::allocate(64 * kKiB); });
  buffers.clear();
  EXPECT_LE(get_page_pool_bytes(), kMiB);
  limit_page_pool(SIZE_MAX);
}

TEST(PagePool, AnUnusedSizeYieldsItsRoom) {
  std::vector<Buffer> buffers;
  std::generate_n(std::back_inserter(buffers), 256, [] { return Buffer::allocate(64 * kKiB); });
  buffers.clear();
  for (int index = 0; index < 3000; ++index) {
    Buffer::allocate(kUnitBytes);
  }
  EXPECT_LE(get_page_pool_bytes(), kUnitBytes);
}

}  // namespace
}  // namespace flowdisk
