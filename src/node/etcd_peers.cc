#include "node/etcd_peers.h"

#include <algorithm>

#include "config/certificate_authority.h"
#include "config/failure.h"

namespace flowdisk {
namespace {

using nlohmann::json;

constexpr Duration kChangeTimeout = 5s;
/// No shorter than the time that etcd itself waits for a peer's member list.
constexpr Duration kReadTimeout = 1s;
/// Delays each ordinary start, once for every machine that is off.
constexpr Duration kStartCheckTimeout = 300ms;

bool is_entry_of(const json& member, const NodeEntry& node) {
  return member.at("peerURLs").at(0) == node.get_peer_endpoint().to_url();
}

/// A member publishes its client URLs through the log when it first starts.
bool has_started(const json& member) { return member.contains("clientURLs"); }

}  // namespace

EtcdPeers::EtcdPeers(const NodeConfig& config)
    : config_(config),
      nodes_(config.cluster.list_nodes(NodeRole::kEtcd)),
      client_(CredentialPaths(config.directory).get_etcd_files(), {}) {
  std::erase(nodes_, config.cluster.find_node(config.self.name));
}

std::optional<json> EtcdPeers::fetch_document(const std::string& url, Duration timeout) {
  const HttpsResponse response =
      client_.send_and_wait({.url = url, .timeout = timeout, .method = "GET"});
  return response.status == 200 ? std::optional(json::parse(response.body)) : std::nullopt;
}

json EtcdPeers::call_peer(const NodeEntry& peer, const std::string& operation, const json& body,
                          Duration timeout) {
  const HttpsResponse response = client_.send_and_wait(
      {peer.endpoints.front().to_url() + "/v3/" + operation, body.dump(), timeout});
  if (response.status != 200) {
    throw Failure("{} on {}: {}", operation, peer.name, response.body);
  }
  return json::parse(response.body);
}

std::optional<json> EtcdPeers::fetch_entry(const NodeEntry& peer, const NodeEntry& node,
                                           Duration timeout) {
  const json members =
      fetch_document(peer.get_peer_endpoint().to_url() + "/members", timeout).value_or(json());
  for (const json& member : members) {
    if (is_entry_of(member, node)) {
      return member;
    }
  }
  return std::nullopt;
}

/// A joining etcd takes its identity from the first peer that answers, whatever that peer's
/// cluster.
void EtcdPeers::require_single_cluster(const json& members) {
  for (const NodeEntry* peer : nodes_) {
    const std::optional<json> entry = fetch_entry(*peer, *peer, kReadTimeout);
    if (entry && std::ranges::none_of(members, [&](const json& member) {
          return member.at("ID") == entry->at("id").dump();
        })) {
      throw Failure(
          "{} runs with the data of an earlier etcd cluster; stop it and erase its "
          "state_directory",
          peer->name);
    }
  }
}

EtcdMembers EtcdPeers::join_cluster(const NodeEntry& peer, bool is_first_start) {
  // The read of any key proves a quorum, and that the peer's member list is current.
  call_peer(peer, "kv/range", {{"key", "AA=="}}, kReadTimeout);
  json members = call_peer(peer, "cluster/member/list", json::object(), kReadTimeout).at("members");
  require_single_cluster(members);
  const auto is_unused_entry = [&](const json& member) {
    return is_entry_of(member, config_.self) && !has_started(member);
  };
  if (!is_first_start || std::ranges::none_of(members, is_unused_entry)) {
    for (const json& member : members) {
      if (is_entry_of(member, config_.self) || member.value("name", "") == config_.self.name) {
        call_peer(peer, "cluster/member/remove", {{"ID", member.at("ID")}}, kChangeTimeout);
      }
    }
    const json peer_urls = json::array({config_.self.get_peer_endpoint().to_url()});
    members = call_peer(peer, "cluster/member/add", {{"peerURLs", peer_urls}}, kChangeTimeout)
                  .at("members");
  }
  EtcdMembers nodes = config_.cluster.list_nodes(NodeRole::kEtcd);
  std::erase_if(nodes, [&](const NodeEntry* node) {
    return std::ranges::none_of(members,
                                [&](const json& member) { return is_entry_of(member, *node); });
  });
  return nodes;
}

const NodeEntry* EtcdPeers::find_peer_without_start_record() {
  for (const NodeEntry* peer : nodes_) {
    if (const auto entry = fetch_entry(*peer, config_.self, kStartCheckTimeout)) {
      return has_started(*entry) ? nullptr : peer;
    }
  }
  return nullptr;
}

}  // namespace flowdisk
