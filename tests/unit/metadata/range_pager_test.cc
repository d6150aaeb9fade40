#include "runtime/range_pager.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <set>

namespace flowdisk {
namespace {

constexpr size_t kKeyCount = 50'000;
constexpr size_t kPageSize = 100;

void expect_linear_read(const std::function<std::string(size_t)>& create_name) {
  std::set<std::string> unique_keys;
  for (size_t index = 0; index < kKeyCount; ++index) {
    unique_keys.insert("/disks/" + create_name(index));
  }
  const std::vector<std::string> expected(unique_keys.begin(), unique_keys.end());
  std::vector<std::string> stored = expected;
  stored.emplace_back("/disks0");

  RangePager pager({"/disks/", "/disks0", kPageSize});
  std::vector<std::string> keys;
  size_t counted_key_count = 0;
  size_t request_count = 0;
  for (bool has_page = true; has_page; ++request_count) {
    const MetadataRange& page = pager.get_page();
    ASSERT_LT(page.start_key, page.end_key);
    auto key = std::ranges::lower_bound(stored, page.start_key);
    const auto end = std::ranges::lower_bound(stored, page.end_key);
    counted_key_count += end - key;
    std::vector<MetadataEntry> entries;
    for (; key != end && entries.size() < page.limit; ++key) {
      entries.push_back({.key = keys.emplace_back(*key)});
    }
    has_page = pager.advance_page(entries, key != end);
  }
  EXPECT_EQ(keys, expected);
  // With the range's own end, etcd counts each key 250 times on average.
  EXPECT_LT(counted_key_count, 50 * kKeyCount);
  EXPECT_LT(request_count, 4 * kKeyCount / kPageSize);
}

TEST(RangePager, ReadsEveryKeyOnceAndMakesEtcdCountFew) {
  std::mt19937_64 random(1);
  expect_linear_read([](size_t index) { return fmt::format("disk-{}", index); });
  expect_linear_read([](size_t index) { return fmt::format("{:020}", index); });
  expect_linear_read([&](size_t) { return fmt::format("{:016x}", random()); });
  expect_linear_read([](size_t index) { return fmt::format("{}-{:x>50}", index % 70, index); });
  expect_linear_read([](size_t index) { return fmt::format("{}\xff{}", index % 300, index); });
}

}  // namespace
}  // namespace flowdisk
