// Generates the configuration and credentials of every node and client from the cluster file.
#pragma once

#include <set>
#include <string_view>

#include "config/cluster_config.h"
#include "config/key_registry.h"

namespace flowdisk {

/// The common name of every etcd member's certificate, which etcd requires on its peer links. The
/// space keeps it distinct from all node and client names.
inline constexpr std::string_view kEtcdMemberCommonName = "etcd member";

/// The layout of the generator's output directory.
struct ClusterDirectory {
  Path root;

  /// A copy of the cluster file.
  Path get_cluster_file() const { return root / "cluster.toml"; }
  Path get_authority_directory() const { return root / "authority"; }
  Path get_key_registry_file() const { return get_authority_directory() / "keys.json"; }
  Path get_node_directory(std::string_view name) const { return root / "nodes" / name; }
  Path get_node_file(std::string_view name) const { return get_node_directory(name) / "node.toml"; }
  Path get_client_directory(std::string_view name) const { return root / "clients" / name; }
  Path get_hook_directory(std::string_view host) const { return root / "hooks" / host; }
  /// The configuration of the client named "admin".
  Path get_client_file() const { return root / "client.toml"; }
};

/// Returns the cluster of the last generation into `output`, if there was one.
std::optional<ClusterConfig> load_generated_cluster(const ClusterDirectory& output);

KeyOwner get_hook_key_owner(const std::string& host);
std::set<KeyOwner> list_key_owners(const ClusterConfig& config);
/// Returns the registry of `output`, completed from its certificates and its last cluster file.
KeyRegistry collect_issued_keys(const ClusterDirectory& output);

/// Keeps the authorities, keys and valid certificates that `output` already holds, and replaces the
/// keys that `registry` has revoked. Updates and saves `registry`. Throws `Failure`; an invalid
/// `cluster_text` changes nothing. Leaves each existing etcd.crl to `update_etcd_revocations`.
ClusterConfig generate_cluster(std::string_view cluster_text, const Path& source_path,
                               const ClusterDirectory& output, KeyRegistry& registry);
/// Writes each member's etcd.crl. A member that runs from `output` enforces it at once.
void update_etcd_revocations(const ClusterConfig& config, const ClusterDirectory& output,
                             const KeyRegistry& registry);
/// Calls both with the result of `collect_issued_keys`.
ClusterConfig generate_cluster(std::string_view cluster_text, const Path& source_path,
                               const ClusterDirectory& output);

}  // namespace flowdisk
