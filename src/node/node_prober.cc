#include "node/node_prober.h"

#include <nlohmann/json.hpp>

#include "base/version.h"
#include "config/certificate_authority.h"

namespace flowdisk {
namespace {

/// Also the timeout of a probe.
constexpr Duration kProbeInterval = 2s;
/// Outlasts an election among the etcd members.
constexpr uint32_t kMinFailureCount = 3;

}  // namespace

NodeProber::NodeProber(LinuxLoop& loop, const NodeConfig& config)
    : loop_(loop),
      config_(config),
      etcd_client_(CredentialPaths(config.directory).get_etcd_files(), {}),
      manager_client_(CredentialPaths(config.directory).get_cluster_files(), {}) {
  update_targets({});
  timer_.start_soon();
}

void NodeProber::update_targets(const EtcdMembers& members) {
  Targets targets;
  const auto add_target = [&](NodeRole role, const std::string& name, const std::string& url) {
    const auto previous = targets_.find({role, name});
    Target& target = targets[{role, name}];
    target = previous != targets_.end() ? previous->second
                                        : Target{.status = {.role = get_role_name(role),
                                                            .name = name,
                                                            .is_connected = true,
                                                            .is_confirmed = false}};
    target.url = url;
  };
  for (const NodeEntry& node : config_.cluster.nodes) {
    if (node.role == NodeRole::kEtcd) {
      add_target(node.role, node.name, node.endpoints.front().to_url());
    } else if (node.role == NodeRole::kManager && node.name != config_.self.name) {
      add_target(node.role, node.name, node.get_api_endpoint().to_url());
    }
  }
  for (const EtcdMember& member : members) {
    if (member.has_started() || !targets.contains({NodeRole::kEtcd, member.name})) {
      add_target(NodeRole::kEtcd, member.get_display_name(), member.client_url);
    }
  }
  targets_ = std::move(targets);
}

const NodeProber::Target* NodeProber::find_running_member() const {
  const auto entry = std::ranges::find_if(
      targets_, [](const auto& candidate) { return !candidate.second.cluster_id.empty(); });
  return entry != targets_.end() ? &entry->second : nullptr;
}

std::vector<NodeStatus> NodeProber::list_nodes() const {
  std::vector<NodeStatus> nodes;
  const Target* first_member = find_running_member();
  for (const auto& [key, target] : targets_) {
    NodeStatus& node = nodes.emplace_back(target.status);
    if (!target.cluster_id.empty() && target.cluster_id != first_member->cluster_id) {
      node.is_connected = false;
      node.problem = fmt::format(
          "is in another etcd cluster than {}; stop the managers, and restore the metadata",
          first_member->status.name);
    }
  }
  return nodes;
}

void NodeProber::send_request(HttpsClient& client, HttpsRequest request,
                              Callback<void(const HttpsResponse&)> on_done) {
  request.on_done = [&loop = loop_,
                     handle = lifetime_.guard(std::move(on_done))](HttpsResponse response) mutable {
    loop.post([handle = std::move(handle), response = std::move(response)]() mutable {
      handle(response);
    });
  };
  client.post(std::move(request));
}

void NodeProber::probe_nodes() {
  timer_.start_after(kProbeInterval);
  if (const Target* member = find_running_member()) {
    send_request(etcd_client_, {member->url + "/v3/cluster/member/list", "{}", kProbeInterval},
                 [this](const HttpsResponse& response) {
                   if (const auto body = nlohmann::json::parse(response.body, nullptr, false);
                       response.status == 200 && body.contains("members")) {
                     update_targets(parse_etcd_members(body.at("members")));
                   }
                 });
  }
  for (auto& [key, target] : targets_) {
    const bool is_member = key.first == NodeRole::kEtcd;
    if (target.url.empty()) {
      handle_response(key.first, target, {});
      continue;
    }
    HttpsRequest request = is_member ? create_quorum_probe(target.url, kProbeInterval)
                                     : HttpsRequest{.url = target.url + "/v1/manager",
                                                    .timeout = kProbeInterval,
                                                    .method = "GET"};
    request.is_probe = true;
    send_request(is_member ? etcd_client_ : manager_client_, std::move(request),
                 [this, key](const HttpsResponse& response) {
                   if (const auto current = targets_.find(key); current != targets_.end()) {
                     handle_response(key.first, current->second, response);
                   }
                 });
  }
}

void NodeProber::handle_response(NodeRole role, Target& target, const HttpsResponse& response) {
  const bool is_manager = role == NodeRole::kManager;
  target.cluster_id = is_manager ? "" : parse_etcd_cluster_id(response);
  const bool is_success = response.status == 200;
  target.failure_count = is_success ? 0 : target.failure_count + 1;
  NodeStatus& status = target.status;
  status.is_connected = target.failure_count < kMinFailureCount;
  status.is_confirmed = is_success;
  status.version.clear();
  if (!is_success) {
    return;
  }
  status.certificate_expiry = response.certificate_expiry;
  if (const auto body = nlohmann::json::parse(response.body, nullptr, false);
      is_manager && body.is_object()) {
    status.version = body.value("version", std::string(kLegacyVersion));
    status.certificate_expiry =
        body.value("certificate_expiry_seconds", response.certificate_expiry);
  }
}

}  // namespace flowdisk
