#include "linux/loop/object_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace flowdisk {
namespace {

TEST(ObjectCache, ReturnsAnObjectOnlyForASizeThatItHolds) {
  ObjectCache cache;
  void* const object = std::malloc(40);
  ASSERT_TRUE(cache.try_add_object(object, 25));
  EXPECT_EQ(cache.try_take_object(41), nullptr);
  EXPECT_EQ(cache.try_take_object(40), object);
  EXPECT_EQ(cache.try_take_object(40), nullptr);
  EXPECT_FALSE(cache.try_add_object(object, 4096));
  std::free(object);
}

TEST(ObjectCache, KeepsLiveObjectsDisjointAndItsSizeBounded) {
  const ObjectCache cache;
  for (int round = 0; round < 3; ++round) {
    std::vector<std::vector<uint8_t>> objects;
    objects.reserve(20'000);
    for (size_t index = 0; index < objects.capacity(); ++index) {
      objects.emplace_back((index * 7 + round) % 2200, static_cast<uint8_t>(index));
    }
    for (size_t index = 0; index < objects.size(); ++index) {
      ASSERT_EQ(std::ranges::count(objects[index], static_cast<uint8_t>(index)),
                objects[index].size());
    }
    objects.clear();
    EXPECT_LE(cache.get_cached_bytes(), ObjectCache::kMaxBytes);
  }
}

}  // namespace
}  // namespace flowdisk
