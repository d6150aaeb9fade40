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

std::optional<EtcdMember> find_entry(const EtcdMembers& members, const NodeEntry& node) {
  const auto entry =
      std::ranges::find(members, node.get_peer_endpoint().to_url(), &EtcdMember::peer_url);
  return entry != members.end() ? std::optional(*entry) : std::nullopt;
}

}  // namespace

Path get_etcd_data_directory(const NodeConfig& config) {
  return config.self.state_directory / "etcd";
}

Path get_etcd_join_marker(const NodeConfig& config) {
  return get_etcd_data_directory(config) / "joining";
}

EtcdMembers list_configured_members(const NodeConfig& config) {
  EtcdMembers members;
  for (const NodeEntry* node : config.cluster.list_nodes(NodeRole::kEtcd)) {
    members.push_back({.name = node->name, .peer_url = node->get_peer_endpoint().to_url()});
  }
  return members;
}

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
                          Duration timeout) try {
  return call_etcd(client_, peer.endpoints.front().to_url(), operation, body, timeout);
} catch (const Failure& failure) {
  throw Failure("on {}: {}", peer.name, failure.what());
}

EtcdMembers EtcdPeers::fetch_members(const NodeEntry& peer, Duration timeout) {
  return parse_etcd_members(
      fetch_document(peer.get_peer_endpoint().to_url() + "/members", timeout).value_or(json()));
}

/// A joining etcd takes its identity from the first peer that answers, whatever that peer's
/// cluster.
void EtcdPeers::require_single_cluster(const EtcdMembers& members) {
  for (const NodeEntry* peer : nodes_) {
    const std::optional<EtcdMember> entry = find_entry(fetch_members(*peer, kReadTimeout), *peer);
    if (entry && std::ranges::count(members, entry->id, &EtcdMember::id) == 0) {
      throw Failure(
          "{} runs with the data of an earlier etcd cluster; stop it and erase the directory "
          "'etcd' in its state_directory",
          peer->name);
    }
  }
}

bool EtcdPeers::has_unused_entry(const EtcdMembers& members) const {
  const std::optional<EtcdMember> entry = find_entry(members, config_.self);
  return entry && !entry->has_started();
}

EtcdMembers EtcdPeers::replace_entry(const NodeEntry& peer, const EtcdMembers& members) {
  const std::string peer_url = config_.self.get_peer_endpoint().to_url();
  EtcdMembers own_entries;
  EtcdMembers others;
  for (const EtcdMember& member : members) {
    const bool is_own = member.peer_url == peer_url || member.name == config_.self.name;
    (is_own ? own_entries : others).push_back(member);
  }
  // A cluster of one can only grow through a time without a quorum.
  if (others.size() > 1) {
    require_etcd_quorum(client_, others, others.size() + 1);
  }
  for (const EtcdMember& member : own_entries) {
    call_peer(peer, "cluster/member/remove", {{"ID", member.id}}, kChangeTimeout);
  }
  create_directory_tree(get_etcd_data_directory(config_));
  write_private_file(get_etcd_join_marker(config_), "");
  return parse_etcd_members(
      call_peer(peer, "cluster/member/add", {{"peerURLs", json::array({peer_url})}}, kChangeTimeout)
          .at("members"));
}

EtcdMembers EtcdPeers::join_cluster(const NodeEntry& peer, bool is_first_start) {
  // After a failed start, the quorum may need this member.
  if (std::filesystem::exists(get_etcd_join_marker(config_))) {
    if (EtcdMembers members = fetch_members(peer, kReadTimeout); has_unused_entry(members)) {
      require_single_cluster(members);
      return members;
    }
  }
  // The read of any key proves a quorum, and that the peer's member list is current.
  call_peer(peer, "kv/range", {{"key", "AA=="}}, kReadTimeout);
  const EtcdMembers members = parse_etcd_members(
      call_peer(peer, "cluster/member/list", json::object(), kReadTimeout).at("members"));
  require_single_cluster(members);
  return is_first_start && has_unused_entry(members) ? members : replace_entry(peer, members);
}

const NodeEntry* EtcdPeers::find_peer_without_start_record() {
  const NodeEntry* answering_peer = nullptr;
  for (const NodeEntry* peer : nodes_) {
    const EtcdMembers members = fetch_members(*peer, kStartCheckTimeout);
    if (const auto entry = find_entry(members, config_.self)) {
      return entry->has_started() ? nullptr : peer;
    }
    answering_peer = members.empty() ? answering_peer : peer;
  }
  return answering_peer;
}

}  // namespace flowdisk
