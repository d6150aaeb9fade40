// etcd's own list of its members, which may differ from any copy of the cluster file.
#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "config/client_config.h"
#include "metadata/https_client.h"

namespace flowdisk {

struct EtcdMember {
  std::string id;
  /// Empty for a member that was added to a running cluster and has not started.
  std::string name;
  std::string peer_url;
  /// Empty until the member publishes it through the log, at its first start.
  std::string client_url;

  bool has_started() const { return !client_url.empty(); }
  std::string get_display_name() const { return name.empty() ? "unstarted-" + id : name; }
};

using EtcdMembers = std::vector<EtcdMember>;

/// Accepts the arrays of both the JSON gateway and the peer port.
EtcdMembers parse_etcd_members(const nlohmann::json& members);
/// Returns the request of a linearizable read, which succeeds only inside a quorum.
HttpsRequest create_quorum_probe(const std::string& client_url, Duration timeout);
/// Returns the id of the cluster that has answered, or an empty string after a failure.
std::string parse_etcd_cluster_id(const HttpsResponse& response);

// These block, and throw `Failure`.

nlohmann::json call_etcd(HttpsClient& client, const std::string& client_url,
                         const std::string& operation, const nlohmann::json& body,
                         Duration timeout);
/// Fails unless the running ones of `members` are a quorum of `voter_count`.
void require_etcd_quorum(HttpsClient& client, std::span<const EtcdMember> members,
                         size_t voter_count);
/// Fails unless all members of `admin` that answer are in one cluster, of at least that many.
void require_single_etcd_cluster(const ClientConfig& admin);

}  // namespace flowdisk
