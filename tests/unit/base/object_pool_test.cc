#include "base/object_pool.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <array>
#include <vector>

#include "base/types.h"

namespace flowdisk {
namespace {

struct PooledValue final : Pooled<PooledValue> {
  PooledValue() = default;
  std::array<uint64_t, 256> words{};
};

TEST(ObjectPool, KeepsABoundedNumberOfFreedObjects) {
  constexpr size_t kMaxFreeCount = PoolAllocator<PooledValue>::kMaxFreeCount;
  if (kMaxFreeCount == 0) {
    GTEST_SKIP() << "AddressSanitizer disables the pools";
  }
  std::vector<std::unique_ptr<PooledValue>> values(4 * kMaxFreeCount);
  const size_t initial_bytes = mallinfo2().uordblks;
  for (int round = 0; round < 2; ++round) {
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = std::make_unique<PooledValue>();
      values[index]->words.fill(index);
    }
    for (size_t index = 0; index < values.size(); ++index) {
      ASSERT_EQ(values[index]->words.front(), index);
      values[index].reset();
    }
    const size_t kept_count = (mallinfo2().uordblks - initial_bytes) / sizeof(PooledValue);
    EXPECT_GE(kept_count, kMaxFreeCount);
    EXPECT_LT(kept_count, kMaxFreeCount * 11 / 10);
  }
}

TEST(ObjectPool, APooledFunctionKeepsItsStateAndEndsWithItsCallback) {
  auto total = std::make_shared<int>();
  const std::weak_ptr<int> observer = total;
  Callback<int(int)> add = move_to_pool(
      [total = std::move(total)](int increment) mutable { return *total += increment; });
  EXPECT_EQ(add(2), 2);
  EXPECT_EQ(add(3), 5);
  add = nullptr;
  EXPECT_TRUE(observer.expired());
}

}  // namespace
}  // namespace flowdisk
