#include "node/etcd_admission.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "config/certificate_authority.h"
#include "config/failure.h"
#include "node/document_server.h"
#include "node/token_ballot.h"

namespace flowdisk {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TokenBallot, proposal, vote, is_decided)

namespace {

using Clock = std::chrono::steady_clock;

/// Served on the member's client port. The path carries the version of the format.
constexpr const char* kBallotTarget = "/flowdisk/v1/token-ballot";
constexpr Duration kBallotInterval = 100ms;
constexpr Duration kBallotTimeout = 1s;
/// A vote without a majority is withdrawn after this long.
constexpr Duration kVoteTimeout = 15s;
/// How long a member that knows the result waits for the others to show that they do.
constexpr Duration kAnnouncementTimeout = 5s;
constexpr Duration kJoinInterval = 1s;

std::optional<EtcdAdmission> try_join(EtcdPeers& peers, size_t attempt, bool is_first_start) try {
  const NodeEntry& peer = *peers.get_nodes()[attempt % peers.get_nodes().size()];
  return EtcdAdmission{peers.join_cluster(peer, is_first_start)};
} catch (const Failure& failure) {
  spdlog::warn("{}cannot join a running etcd cluster yet: {}",
               is_first_start ? "waits for a majority of the members to bootstrap, and " : "",
               failure.what());
  return std::nullopt;
}

std::vector<TokenBallot> collect_ballots(EtcdPeers& peers) {
  std::vector<TokenBallot> ballots;
  for (const NodeEntry* peer : peers.get_nodes()) {
    const std::string url = peer->endpoints.front().to_url() + kBallotTarget;
    if (const auto document = peers.fetch_document(url, kBallotTimeout)) {
      ballots.push_back(document->get<TokenBallot>());
    }
  }
  return ballots;
}

}  // namespace

EtcdAdmission create_or_join_cluster(const NodeConfig& config) {
  const EtcdMembers members = list_configured_members(config);
  EtcdPeers peers(config);
  TokenBallot own{generate_cluster_token()};
  if (peers.get_nodes().empty()) {
    return {members, own.proposal};
  }
  DocumentServer server(config.self.endpoints.front().get_listen_address(),
                        CredentialPaths(config.directory).get_etcd_files(), kBallotTarget,
                        nlohmann::json(own).dump());
  Time vote_time = Clock::now();
  Time decision_time = Clock::now();
  size_t informed_count = 1;
  Time join_time = Clock::now() + kJoinInterval;
  for (size_t join_count = 0;; std::this_thread::sleep_for(kBallotInterval)) {
    const std::vector<TokenBallot> others = collect_ballots(peers);
    if (own.vote.empty()) {
      vote_time = Clock::now();
    }
    own = advance_ballot(own, others, members.size());
    const bool has_expired = Clock::now() > vote_time + kVoteTimeout;
    if (has_expired && !own.is_decided) {
      own = {generate_cluster_token()};
    }
    server.set_document(nlohmann::json(own).dump());
    // A ballot disappears when etcd starts, so the others must have learned the result by then.
    const auto decided_count = std::ranges::count(others, true, &TokenBallot::is_decided);
    informed_count = std::max<size_t>(informed_count, 1 + decided_count);
    decision_time = own.is_decided ? decision_time : Clock::now();
    if (own.is_decided &&
        ((2 * informed_count > members.size() && decided_count == std::ssize(others)) ||
         Clock::now() > decision_time + kAnnouncementTimeout)) {
      return {members, own.vote};
    }
    if (!own.is_decided && Clock::now() >= join_time) {
      if (auto admission = try_join(peers, join_count++, true)) {
        return std::move(*admission);
      }
      join_time = Clock::now() + kJoinInterval;
    }
  }
}

EtcdAdmission join_running_cluster(const NodeConfig& config) {
  EtcdPeers peers(config);
  for (size_t attempt = 0;; ++attempt) {
    if (auto admission = try_join(peers, attempt, false)) {
      return std::move(*admission);
    }
    std::this_thread::sleep_for(kJoinInterval);
  }
}

}  // namespace flowdisk
