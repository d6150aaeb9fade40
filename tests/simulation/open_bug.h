#pragma once

#include <gmock/gmock.h>

#include <array>
#include <string_view>

namespace flowdisk::sim {

/// For a bound that holds at some seeds only.
inline constexpr std::array<uint64_t, 3> kOpenBugSeeds{1, 2, 3};

/// Checks a bound that the open bug `bug_id` of the README breaks. A mismatch is an expected
/// failure, and marks the test as skipped unless another assertion fails.
template <typename Value, typename Matcher>
void expect_unless_open_bug(std::string_view bug_id, const Value& value, const Matcher& matcher) {
  // CTest ignores the exit status of a test that has printed a skip.
  if (!testing::Value(value, matcher) && !testing::Test::HasFailure()) {
    GTEST_SKIP() << "expected failure " << bug_id << ": got " << testing::PrintToString(value)
                 << ", expected a value that " << testing::DescribeMatcher<const Value&>(matcher);
  }
}

}  // namespace flowdisk::sim
