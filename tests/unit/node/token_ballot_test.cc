#include "node/token_ballot.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace flowdisk {
namespace {

/// Members start at random steps, and each step reads a random subset of the others' ballots.
std::vector<TokenBallot> run_election(size_t member_count, size_t running_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<TokenBallot> ballots;
  for (int step = 0; step < 400; ++step) {
    if (ballots.empty() || (ballots.size() < running_count && random() % 2 == 0)) {
      ballots.push_back({std::to_string(random())});
    }
    TokenBallot& own = ballots[random() % ballots.size()];
    std::vector<TokenBallot> others;
    for (const TokenBallot& other : ballots) {
      if (&other != &own && random() % 2 == 0) {
        others.push_back(other);
      }
    }
    own = advance_ballot(own, others, member_count);
  }
  return ballots;
}

TEST(TokenBallot, NeverDecidesTwoTokens) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const size_t member_count = 2 + seed % 6;
    std::set<std::string> tokens;
    for (const TokenBallot& ballot : run_election(member_count, member_count, seed)) {
      if (ballot.is_decided) {
        tokens.insert(ballot.vote);
      }
    }
    ASSERT_LE(tokens.size(), 1U) << "seed " << seed;
  }
}

TEST(TokenBallot, AnyMajorityOfThreeMembersDecides) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    for (const TokenBallot& ballot : run_election(3, 2 + seed % 2, seed)) {
      ASSERT_TRUE(ballot.is_decided) << "seed " << seed;
    }
  }
}

TEST(TokenBallot, MinorityDoesNotVote) {
  for (const TokenBallot& ballot : run_election(5, 2, 1)) {
    EXPECT_EQ(ballot.vote, "");
  }
}

}  // namespace
}  // namespace flowdisk
