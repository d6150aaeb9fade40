// What an etcd member asks of the other members before it starts. Every call blocks.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "config/cluster_config.h"
#include "metadata/https_client.h"

namespace flowdisk {

using EtcdMembers = std::vector<const NodeEntry*>;

class EtcdPeers {
 public:
  explicit EtcdPeers(const NodeConfig& config);

  /// The configured members without this one.
  const EtcdMembers& get_nodes() const { return nodes_; }
  /// Returns the JSON document at `url`, or nothing.
  std::optional<nlohmann::json> fetch_document(const std::string& url, Duration timeout);
  /// Obtains an entry that has never voted in the cluster of `peer`, which needs a quorum, and
  /// returns the member list. With `is_first_start`, that may be the entry from the cluster's
  /// creation. Throws `Failure`.
  EtcdMembers join_cluster(const NodeEntry& peer, bool is_first_start);
  /// Returns a peer in whose cluster this member has never started, or null.
  const NodeEntry* find_peer_without_start_record();

 private:
  nlohmann::json call_peer(const NodeEntry& peer, const std::string& operation,
                           const nlohmann::json& body, Duration timeout);
  /// Returns the entry of `node` in the member list of `peer`, which needs no quorum.
  std::optional<nlohmann::json> fetch_entry(const NodeEntry& peer, const NodeEntry& node,
                                            Duration timeout);
  void require_single_cluster(const nlohmann::json& members);

  const NodeConfig& config_;
  EtcdMembers nodes_;
  HttpsClient client_;
};

}  // namespace flowdisk
