// How the members of a new etcd cluster agree on a random cluster token (journal/etcd-token.md).
//
// etcd derives the cluster's and the members' identifiers from the token, and refuses every message
// of another cluster. Each member starts with the full member list, so at most one token can have
// a quorum: a disagreement could delay the start, but could not split the cluster.
#pragma once

#include <span>
#include <string>

namespace flowdisk {

/// Returns 128 random bits in hexadecimal.
std::string generate_cluster_token();

/// What one member publishes until it starts etcd. Never stored, so no later bootstrap can reuse
/// it.
struct TokenBallot {
  std::string proposal;
  /// Empty until the member has seen a majority. Changes only to a decided token.
  std::string vote;
  /// A majority has voted for `vote`.
  bool is_decided = false;
};

/// Returns the successor of `own`, given the latest ballots of the other members that have one.
TokenBallot advance_ballot(TokenBallot own, std::span<const TokenBallot> others,
                           size_t member_count);

}  // namespace flowdisk
