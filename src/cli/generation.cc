#include "cli/generation.h"

#include <fmt/format.h>

#include "cli/api_client.h"
#include "config/cluster_edits.h"
#include "config/failure.h"

namespace flowdisk {
namespace {

constexpr const char* kRevocationsPath = "/v1/revocations";

struct PoolState {
  MinimumGenerations minimums;
  /// Why the revocation of a node's key would interrupt service.
  std::map<KeyOwner, std::string> uses;
};

ApiClient connect_pool(const ClusterDirectory& output) {
  return ApiClient(load_client_config(output.get_client_file()));
}

Result<PoolState> fetch_pool_state(const ClusterDirectory& output) try {
  ApiClient client = connect_pool(output);
  PoolState state;
  for (const Document& item : client.list_items(kRevocationsPath)) {
    state.minimums[{item.at("role"), item.at("name")}] = item.at("minimum_generation");
  }
  for (const Document& host : client.list_items("/v1/hosts")) {
    if (host.at("disk_count") > 0) {
      state.uses[{"host", host.at("name")}] = "has attached disks; detach them";
    }
  }
  for (const Document& server : client.list_items("/v1/servers")) {
    state.uses[{"server", server.at("name")}] = "is in the pool; drain and remove it";
  }
  for (const Document& coordinator : client.list_items("/v1/coordinators")) {
    if (coordinator.at("connection_count") > 0) {
      state.uses[{"coordinator", coordinator.at("name")}] = "forwards I/O; stop it";
    }
  }
  state.uses[{"manager", client.get_resource("/v1/status").at("leader")}] = "leads; stop it";
  return state;
} catch (const Failure& failure) {
  return make_error(ErrorCode::kUnavailable, "{}", failure.what());
}

std::string format_owners(const std::vector<KeyOwner>& owners) {
  std::string text;
  for (const KeyOwner& owner : owners) {
    text += fmt::format("{}{} '{}'", text.empty() ? "" : ", ", owner.role, owner.name);
  }
  return text;
}

std::vector<KeyOwner> find_reissued_owners(const ClusterConfig& cluster,
                                           const KeyRegistry& registry,
                                           const std::vector<std::string>& names) {
  std::vector<KeyOwner> owners;
  for (const std::string& name : names) {
    const size_t previous_count = owners.size();
    std::ranges::copy_if(list_key_owners(cluster), std::back_inserter(owners),
                         [&](const KeyOwner& owner) {
                           return owner.name == name && registry.records.contains(owner);
                         });
    // A host's hook has its key on the same machine, so both keys are replaced.
    const size_t found_count = std::ranges::count_if(
        std::span(owners).subspan(previous_count),
        [&](const KeyOwner& owner) { return owner != get_hook_key_owner(name); });
    if (found_count != 1) {
      throw Failure(
          "--reissue '{}': expected one node or client with this name and a key, found {}", name,
          found_count);
    }
  }
  return owners;
}

std::vector<KeyOwner> find_removed_owners(const ClusterConfig& cluster,
                                          const KeyRegistry& registry) {
  const std::set<KeyOwner> current_owners = list_key_owners(cluster);
  std::vector<KeyOwner> owners;
  for (const auto& [owner, record] : registry.records) {
    if (record.has_valid_key() && !current_owners.contains(owner)) {
      owners.push_back(owner);
    }
  }
  return owners;
}

/// A revocation is final, so a mistake in the cluster file must not reach a node that is in use.
void check_unused(const std::vector<KeyOwner>& removed, const PoolState& pool) {
  for (const KeyOwner& owner : removed) {
    if (const auto use = pool.uses.find(owner); use != pool.uses.end()) {
      throw Failure("{} is missing from the cluster file but {}, or revoke its key with --force",
                    format_owners({owner}), use->second);
    }
  }
}

/// Another copy of the authority's directory, or the use of a new key, may have raised them.
void adopt_minimums(const MinimumGenerations& minimums, KeyRegistry& registry) {
  for (const auto& [owner, minimum] : minimums) {
    uint32_t& own_minimum = registry.records[owner].minimum_generation;
    own_minimum = std::max(own_minimum, minimum);
  }
}

Result<> send_revocations(const ClusterDirectory& output, KeyRegistry& registry) {
  Document entries = Document::array();
  for (const auto& [owner, record] : registry.records) {
    // An etcd member has a certificate for etcd only.
    if (record.minimum_generation > 0 && owner.role != get_role_name(NodeRole::kEtcd)) {
      entries.push_back({{"role", owner.role},
                         {"name", owner.name},
                         {"minimum_generation", record.minimum_generation}});
    }
  }
  const Result<std::string> reply = connect_pool(output).try_request(
      "POST", kRevocationsPath, Document{{"revocations", entries}}.dump());
  FLOWDISK_RETURN_IF_ERROR(reply);
  if (const auto names =
          Document::parse(*reply).value("outdated_nodes", std::vector<std::string>());
      !names.empty()) {
    return make_error(ErrorCode::kConflict,
                      "first upgrade these nodes, which enforce no revocation: {}",
                      fmt::join(names, ", "));
  }
  registry.has_unsent_revocations = false;
  save_key_registry(output.get_key_registry_file(), registry);
  return {};
}

}  // namespace

ClusterConfig generate_and_revoke(const Path& cluster_file, const ClusterDirectory& output,
                                  const GenerationOptions& options) {
  const std::string text = read_file(cluster_file);
  const ClusterConfig cluster = parse_cluster_config(text, cluster_file);
  const std::optional<ClusterConfig> previous = load_generated_cluster(output);
  if (const Result<> valid = previous ? check_edits(*previous, cluster) : Result<>();
      !valid && !options.is_forced) {
    throw Failure("'{}': {}; use --force if the pool does not exist yet", cluster_file.string(),
                  valid.error().message);
  }
  KeyRegistry registry = collect_issued_keys(output);
  const size_t revoked_etcd_count = registry.list_revoked_etcd_certificates().size();
  std::vector<KeyOwner> revoked = find_reissued_owners(cluster, registry, options.reissued_names);
  const std::vector<KeyOwner> removed = find_removed_owners(cluster, registry);
  const Result<PoolState> pool =
      revoked.empty() && removed.empty() ? PoolState() : fetch_pool_state(output);
  if (pool && !options.is_forced) {
    check_unused(removed, *pool);
  }
  if (pool) {
    adopt_minimums(pool->minimums, registry);
  }
  for (const KeyOwner& owner : revoked) {
    registry.revoke_keys(owner, /*is_removed=*/false);
  }
  if (pool || options.is_forced) {
    for (const KeyOwner& owner : removed) {
      registry.revoke_keys(owner, /*is_removed=*/true);
      revoked.push_back(owner);
    }
  }

  generate_cluster(text, cluster_file, output, registry);
  // Before any failure below, because a repetition finds no change.
  if (previous) {
    for (const std::string& step : list_edit_steps(*previous, cluster)) {
      fmt::print("{}\n", step);
    }
  }
  if (registry.list_revoked_etcd_certificates().size() > revoked_etcd_count) {
    fmt::print("Install the new etcd.crl of each etcd member; that needs no restart\n");
  }
  if (!pool && !options.is_forced && !removed.empty()) {
    throw Failure(
        "the files are written, but the keys of {} are not revoked; run 'config generate' again "
        "when a manager answers, without --reissue: {}",
        format_owners(removed), pool.error().message);
  }
  if (registry.has_unsent_revocations) {
    if (const Result<> sent = send_revocations(output, registry); !sent) {
      throw Failure(
          "the files are written, but the pool still accepts revoked keys; run 'config generate' "
          "again, without --reissue: {}",
          sent.error().message);
    }
    fmt::print("The pool has the revocations{}\n",
               revoked.empty() ? "" : " of " + format_owners(revoked));
  }
  return cluster;
}

}  // namespace flowdisk
