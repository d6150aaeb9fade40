// What an etcd member asks of the other members before it starts. Every call blocks.
#pragma once

#include <optional>
#include <vector>

#include "config/cluster_config.h"
#include "node/etcd_membership.h"

namespace flowdisk {

/// The only directory that holds the member's data, and that a restore erases.
Path get_etcd_data_directory(const NodeConfig& config);
/// Exists from the removal of the member's earlier entries until etcd has data. An entry with the
/// member's address has then never voted.
Path get_etcd_join_marker(const NodeConfig& config);
/// Returns the members of the cluster file.
EtcdMembers list_configured_members(const NodeConfig& config);

class EtcdPeers {
 public:
  explicit EtcdPeers(const NodeConfig& config);

  /// The configured members without this one.
  const std::vector<const NodeEntry*>& get_nodes() const { return nodes_; }
  /// Returns the JSON document at `url`, or nothing.
  std::optional<nlohmann::json> fetch_document(const std::string& url, Duration timeout);
  /// Obtains an entry that has never voted in the cluster of `peer`, and returns the member list.
  /// With `is_first_start`, that may be the entry from the cluster's creation. Needs a quorum,
  /// unless an earlier call has added the entry. Throws `Failure`.
  EtcdMembers join_cluster(const NodeEntry& peer, bool is_first_start);
  /// Returns a peer in whose cluster this member has never started or, if no peer lists this
  /// member, one that answers. Otherwise returns null.
  const NodeEntry* find_peer_without_start_record();

 private:
  nlohmann::json call_peer(const NodeEntry& peer, const std::string& operation,
                           const nlohmann::json& body, Duration timeout);
  /// Needs no quorum. Empty if `peer` does not answer.
  EtcdMembers fetch_members(const NodeEntry& peer, Duration timeout);
  void require_single_cluster(const EtcdMembers& members);
  bool has_unused_entry(const EtcdMembers& members) const;
  EtcdMembers replace_entry(const NodeEntry& peer, const EtcdMembers& members);

  const NodeConfig& config_;
  std::vector<const NodeEntry*> nodes_;
  HttpsClient client_;
};

}  // namespace flowdisk
