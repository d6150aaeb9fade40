#include "node/etcd_member.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "config/certificate_authority.h"
#include "config/failure.h"
#include "config/generator.h"
#include "metadata/https_client.h"

namespace flowdisk {
namespace {

using nlohmann::json;

Path get_data_directory(const NodeConfig& config) { return config.self.state_directory / "etcd"; }

Path get_bootstrap_marker(const NodeConfig& config) {
  return config.self.state_directory / "bootstrap";
}

bool has_data(const NodeConfig& config) {
  return std::filesystem::exists(get_data_directory(config) / "member/wal");
}

/// Returns the value of --initial-cluster.
std::string format_members(const std::vector<const NodeEntry*>& members) {
  std::vector<std::string> entries;
  entries.reserve(members.size());
  for (const NodeEntry* member : members) {
    entries.push_back(member->name + "=" + member->get_peer_endpoint().to_url());
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

/// Asks `peer` to replace this node's entry in the member list. Returns the new list.
std::vector<const NodeEntry*> replace_member(const NodeConfig& config, const NodeEntry& peer) {
  HttpsClient client(CredentialPaths(config.directory).get_etcd_files(), {});
  const auto call_peer = [&](const std::string& operation, const json& body) {
    const HttpsResponse response = client.send_and_wait(
        {peer.endpoints.front().to_url() + "/v3/cluster/member/" + operation, body.dump(), 5s});
    if (response.status != 200) {
      throw Failure("member {} on {}: {}", operation, peer.name, response.body);
    }
    return json::parse(response.body).at("members");
  };
  const json peer_urls = json::array({config.self.get_peer_endpoint().to_url()});
  for (const json& member : call_peer("list", json::object())) {
    if (member.at("peerURLs") == peer_urls || member.value("name", "") == config.self.name) {
      call_peer("remove", {{"ID", member.at("ID")}});
    }
  }
  std::vector<const NodeEntry*> members;
  for (const json& member : call_peer("add", {{"peerURLs", peer_urls}})) {
    for (const NodeEntry* node : config.cluster.list_nodes(NodeRole::kEtcd)) {
      if (member.at("peerURLs").at(0) == node->get_peer_endpoint().to_url()) {
        members.push_back(node);
      }
    }
  }
  return members;
}

std::vector<const NodeEntry*> join_running_cluster(const NodeConfig& config) {
  std::vector<const NodeEntry*> peers = config.cluster.list_nodes(NodeRole::kEtcd);
  std::erase(peers, config.cluster.find_node(config.self.name));
  const std::string problem = fmt::format(
      "'{}' has no data; for a new cluster, run 'flowdisk etcd bootstrap --config FILE' before the "
      "start",
      get_data_directory(config).string());
  if (peers.empty()) {
    throw Failure("{}", problem);
  }
  spdlog::warn("{}", problem);
  for (size_t attempt = 0;; ++attempt) {
    try {
      return replace_member(config, *peers[attempt % peers.size()]);
    } catch (const Failure& failure) {
      spdlog::warn("cannot join the running etcd cluster yet: {}", failure.what());
      std::this_thread::sleep_for(1s);
    }
  }
}

std::vector<std::string> list_options(const NodeConfig& config) {
  const CredentialPaths credentials(config.directory);
  const Endpoint& client = config.self.endpoints.front();
  const Endpoint& peer = config.self.get_peer_endpoint();
  std::vector<std::string> options{
      "--name=" + config.self.name,
      "--data-dir=" + get_data_directory(config).string(),
      "--listen-client-urls=https://" + client.get_listen_address(),
      "--advertise-client-urls=" + client.to_url(),
      "--listen-peer-urls=https://" + peer.get_listen_address(),
      "--initial-advertise-peer-urls=" + peer.to_url(),
      "--pre-vote",
      "--auto-compaction-mode=revision",
      "--auto-compaction-retention=1000",
      "--quota-backend-bytes=8589934592",
      "--logger=zap",
      // The JSON gateway logs a warning for every request.
      "--log-level=error",
      // The common name identifies a peer. Its source address may be any of its machine's.
      "--peer-cert-allowed-cn=" + std::string(kEtcdMemberCommonName),
      "--experimental-peer-skip-client-san-verification",
      // etcd 3.4 has no option for the minimum TLS version. This list applies to TLS 1.2 only, and
      // its one suite cannot be used with a P-256 certificate, which leaves TLS 1.3.
      "--cipher-suites=TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
  };
  for (const std::string prefix : {"--", "--peer-"}) {
    options.push_back(prefix + "client-cert-auth");
    options.push_back(prefix + "trusted-ca-file=" + credentials.etcd_authority.string());
    options.push_back(prefix + "cert-file=" + credentials.etcd_certificate.string());
    options.push_back(prefix + "key-file=" + credentials.key.string());
  }
  return options;
}

}  // namespace

void allow_etcd_bootstrap(const NodeConfig& config) {
  if (has_data(config)) {
    throw Failure("'{}' already holds the data of an etcd cluster",
                  get_data_directory(config).string());
  }
  create_directory_tree(config.self.state_directory);
  write_private_file(get_bootstrap_marker(config), "");
}

void execute_etcd_member(const NodeConfig& config) {
  create_directory_tree(config.self.state_directory);
  const bool is_new_cluster = std::filesystem::remove(get_bootstrap_marker(config));
  const auto members = is_new_cluster || has_data(config)
                           ? config.cluster.list_nodes(NodeRole::kEtcd)
                           : join_running_cluster(config);
  std::vector<std::string> options = list_options(config);
  options.push_back("--initial-cluster=" + format_members(members));
  options.push_back(fmt::format("--initial-cluster-state={}", is_new_cluster ? "new" : "existing"));
  std::string program = "etcd";
  std::vector<char*> arguments{program.data()};
  for (std::string& option : options) {
    arguments.push_back(option.data());
  }
  arguments.push_back(nullptr);
  execvp(program.c_str(), arguments.data());
  const std::string cause = describe_errno();
  if (is_new_cluster) {
    allow_etcd_bootstrap(config);
  }
  throw Failure("cannot execute 'etcd' (Debian package etcd-server): {}", cause);
}

}  // namespace flowdisk
