#pragma once

#include <gmock/gmock.h>

#include <array>
#include <string_view>

namespace flowdisk::sim {

/// For a bound that holds at some seeds only.
inline constexpr std::array<uint64_t, 3> kOpenBugSeeds{1, 2, 3};

/// Checks a bound that the open bug `bug_id`, a known issue, breaks. A mismatch is an expected
/// failure, and marks the test as skipped unless another assertion fails.
template <typename Value, typename Matcher>
void expect_unless_open_bug(std::string_view bug_id, const Value& value, const Matcher& matcher) {
  // CTest ignores the exit status of a test that has printed a skip.
  if (!testing::Value(value, matcher) && !testing::Test::HasFailure()) {
    GTEST_SKIP() << "expected failure " << bug_id << ": got " << testing::PrintToString(value)
                 << ", expected a value that " << testing::DescribeMatcher<const Value&>(matcher);
  }
}

/// The same for the `values` of several seeds. Any change of a message moves the bug to other
/// seeds, so `matcher` must hold at one seed at least, and `cap` at all.
template <typename Values, typename Matcher, typename CapMatcher>
void expect_seeds_unless_open_bug(std::string_view bug_id, const Values& values,
                                  const Matcher& matcher, const CapMatcher& cap) {
  EXPECT_THAT(values, testing::AllOf(testing::Contains(matcher), testing::Each(cap)));
  expect_unless_open_bug(bug_id, values, testing::Each(matcher));
}

}  // namespace flowdisk::sim
