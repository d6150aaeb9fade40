#include "node/token_ballot.h"

#include <fmt/core.h>

#include <algorithm>
#include <random>

namespace flowdisk {

std::string generate_cluster_token() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

TokenBallot advance_ballot(TokenBallot own, std::span<const TokenBallot> others,
                           size_t member_count) {
  if (own.is_decided) {
    return own;
  }
  if (const auto decided = std::ranges::find(others, true, &TokenBallot::is_decided);
      decided != others.end()) {
    return *decided;
  }
  const auto is_majority_with_own = [&](size_t count) { return 2 * (count + 1) > member_count; };
  const auto count_votes = [&](const std::string& token) {
    return std::ranges::count(others, token, &TokenBallot::vote);
  };
  if (own.vote.empty() && is_majority_with_own(others.size())) {
    // The token with the most votes, and the lowest among equals.
    const auto rank = [&](const std::string& token) {
      return std::pair(-count_votes(token), token);
    };
    own.vote = own.proposal;
    for (const TokenBallot& other : others) {
      own.vote =
          std::ranges::min(own.vote, other.vote.empty() ? other.proposal : other.vote, {}, rank);
    }
  }
  own.is_decided = !own.vote.empty() && is_majority_with_own(count_votes(own.vote));
  return own;
}

}  // namespace flowdisk
