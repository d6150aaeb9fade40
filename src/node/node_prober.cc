#include "node/node_prober.h"

#include <nlohmann/json.hpp>

#include "base/version.h"
#include "config/certificate_authority.h"
#include "metadata/etcd_json.h"

namespace flowdisk {
namespace {

/// Also the timeout of a probe.
constexpr Duration kProbeInterval = 2s;
/// Outlasts an election among the etcd members.
constexpr uint32_t kMinFailureCount = 3;

}  // namespace

NodeProber::NodeProber(LinuxLoop& loop, const NodeConfig& config)
    : loop_(loop),
      etcd_client_(CredentialPaths(config.directory).get_etcd_files(), {}),
      manager_client_(CredentialPaths(config.directory).get_cluster_files(), {}) {
  for (const NodeEntry& node : config.cluster.nodes) {
    if (node.role == NodeRole::kEtcd ||
        (node.role == NodeRole::kManager && node.name != config.self.name)) {
      targets_.push_back(
          {&node, {.role = get_role_name(node.role), .name = node.name, .is_connected = true}});
    }
  }
  timer_.start_soon();
}

std::vector<NodeStatus> NodeProber::list_nodes() const {
  std::vector<NodeStatus> nodes;
  std::ranges::transform(targets_, std::back_inserter(nodes), &Target::status);
  return nodes;
}

void NodeProber::probe_nodes() {
  timer_.start_after(kProbeInterval);
  for (Target& target : targets_) {
    HttpsRequest request{.timeout = kProbeInterval, .is_probe = true};
    request.on_done = [&loop = loop_,
                       handle = lifetime_.guard([&target](const HttpsResponse& response) {
                         handle_response(target, response);
                       })](HttpsResponse response) {
      loop.post([handle, response = std::move(response)]() mutable { handle(response); });
    };
    if (target.entry->role == NodeRole::kEtcd) {
      request.url = target.entry->endpoints.front().to_url() + "/v3/kv/range";
      request.body = encode_range_request({"/"}, 0);
      etcd_client_.post(std::move(request));
    } else {
      request.url = target.entry->get_api_endpoint().to_url() + "/v1/manager";
      request.method = "GET";
      manager_client_.post(std::move(request));
    }
  }
}

void NodeProber::handle_response(Target& target, const HttpsResponse& response) {
  const bool is_manager = target.entry->role == NodeRole::kManager;
  // A manager of `kLegacyVersion` refuses the certificates of other managers.
  const bool is_success = response.status == 200 || (is_manager && response.status == 403);
  target.failure_count = is_success ? 0 : target.failure_count + 1;
  NodeStatus& status = target.status;
  status.is_connected = target.failure_count < kMinFailureCount;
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
