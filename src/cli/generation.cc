#include "cli/generation.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "cli/api_client.h"
#include "config/certificate_authority.h"
#include "config/cluster_edits.h"
#include "config/failure.h"
#include "node/etcd_removal.h"
#include "node/etcd_revocations.h"

namespace flowdisk {
namespace {

constexpr const char* kRevocationsPath = "/v1/revocations";
constexpr const char* kKeyOwnersPath = "/v1/key-owners";

struct PoolState {
  /// Has 0 for each other owner that the pool knows.
  MinimumGenerations minimums;
  /// Has the managers' addresses before an edit. No value if the pool records no owners.
  std::optional<ClientConfig> client_config;
  /// Why the revocation of a node's key would interrupt service.
  std::map<KeyOwner, std::string> uses;
  std::set<std::string> down_names;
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
  state.client_config = load_client_config(output.get_client_file());
  for (const Document& item : client.list_items(kKeyOwnersPath)) {
    state.minimums.try_emplace({item.at("role"), item.at("name")}, 0);
  }
  for (const Document& host : client.list_items("/v1/hosts")) {
    if (host.at("connected") == false) {
      state.down_names.insert(host.at("name").get<std::string>());
    }
    if (host.at("disk_count") > 0) {
      state.uses[{"host", host.at("name")}] = "has attached disks; detach them";
    }
  }
  for (const Document& server : client.list_items("/v1/servers")) {
    if (server.at("state") == "down") {
      state.down_names.insert(server.at("name").get<std::string>());
    }
    state.uses[{"server", server.at("name")}] = "is in the pool; drain and remove it";
  }
  for (const Document& coordinator : client.list_items("/v1/coordinators")) {
    if (coordinator.at("connected") == false) {
      state.down_names.insert(coordinator.at("name").get<std::string>());
    }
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

bool is_key_generation(uint32_t minimum) { return minimum % kGenerationStep == 0; }

std::vector<KeyOwner> find_removed_owners(const ClusterConfig& cluster,
                                          const KeyRegistry& registry) {
  const std::set<KeyOwner> current_owners = list_key_owners(cluster);
  std::vector<KeyOwner> owners;
  for (const auto& [owner, record] : registry.records) {
    // Another copy of the registry may have issued a key at the minimum.
    const bool may_have_valid_key =
        record.has_valid_key() || is_key_generation(record.minimum_generation);
    if (may_have_valid_key && !current_owners.contains(owner)) {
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

/// A name that only the pool knows was either deleted, or added after this cluster file.
void check_removals_known(std::vector<KeyOwner> removed, const std::vector<KeyOwner>& known_removed,
                          const ClusterDirectory& output) {
  std::erase_if(removed, [&](const KeyOwner& owner) {
    return std::ranges::binary_search(known_removed, owner);
  });
  if (!removed.empty()) {
    throw Failure(
        "the keys of {}, which another copy of '{}' has issued, are not revoked, because the "
        "cluster file may be outdated; add these names to it, or revoke their keys with --force",
        format_owners(removed), output.root.string());
  }
}

bool is_client(const KeyOwner& owner) {
  return owner.role == get_role_name(Role::kAdmin) || owner.role == get_role_name(Role::kViewer) ||
         owner.role == get_role_name(Role::kProvisioner);
}

/// A client may never connect before its deletion, and an older copy of the authority's directory
/// can revoke only the names that the pool knows.
void check_no_new_clients(const ClusterConfig& cluster, const KeyRegistry& registry,
                          const Error& pool_error) {
  std::vector<KeyOwner> owners;
  std::ranges::copy_if(
      list_key_owners(cluster), std::back_inserter(owners),
      [&](const KeyOwner& owner) { return is_client(owner) && !registry.records.contains(owner); });
  if (!owners.empty()) {
    throw Failure(
        "the pool must record {} before it gets a key; repeat the command when a manager answers, "
        "or use --force if the pool does not exist yet: {}",
        format_owners(owners), pool_error.message);
  }
}

/// Lets an older copy of the authority's directory revoke a key that never reaches a manager.
Result<> send_key_owners(const ClusterConfig& cluster, const PoolState& pool) {
  Document entries = Document::array();
  for (const KeyOwner& owner : list_key_owners(cluster)) {
    if (!pool.minimums.contains(owner) && owner.role != get_role_name(NodeRole::kEtcd)) {
      entries.push_back({{"role", owner.role}, {"name", owner.name}});
    }
  }
  if (pool.client_config && !entries.empty()) {
    const std::string body = Document{{"owners", entries}}.dump();
    FLOWDISK_RETURN_IF_ERROR(
        ApiClient(*pool.client_config).try_request("POST", kKeyOwnersPath, body));
  }
  return {};
}

bool has_etcd_access(const KeyOwner& owner) {
  return std::ranges::any_of(
      std::array{Role::kAdmin, Role::kManager, Role::kServer, Role::kCoordinator},
      [&](Role role) { return owner.role == get_role_name(role); });
}

/// Another copy of the authority's directory may have added owners. That copy, or the use of a new
/// key, may have raised `minimums`.
void adopt_minimums(const MinimumGenerations& minimums, KeyRegistry& registry) {
  for (const auto& [owner, minimum] : minimums) {
    const bool is_recorded = registry.records.contains(owner);
    KeyRecord& record = registry.records[owner];
    if (has_etcd_access(owner) && is_key_generation(minimum) &&
        (!is_recorded || minimum > std::max(record.generation, record.minimum_generation))) {
      registry.unknown_etcd_keys[owner] = minimum;
    }
    record.minimum_generation = std::max(record.minimum_generation, minimum);
  }
}

Result<> adopt_etcd_revocations(const ClusterDirectory& output, KeyRegistry& registry) try {
  registry.published_etcd_revocations.merge(
      fetch_etcd_revocations(load_client_config(output.get_client_file())));
  save_key_registry(output.get_key_registry_file(), registry);
  return {};
} catch (const Failure& failure) {
  return make_error(ErrorCode::kUnavailable, "{}", failure.what());
}

/// Removes the revoked keys from `registry.unknown_etcd_keys`, and returns their owners.
std::vector<KeyOwner> extract_revoked_unknown_keys(KeyRegistry& registry) {
  std::vector<KeyOwner> owners;
  for (const auto& [owner, generation] : registry.unknown_etcd_keys) {
    if (generation < registry.records[owner].minimum_generation) {
      owners.push_back(owner);
    }
  }
  for (const KeyOwner& owner : owners) {
    registry.unknown_etcd_keys.erase(owner);
  }
  return owners;
}

/// For revocations that were computed without the pool's minimums.
void check_minimums_raised(const ClusterDirectory& output, const std::vector<KeyOwner>& revoked,
                           const KeyRegistry& registry) {
  MinimumGenerations minimums = fetch_pool_state(output).value_or(PoolState()).minimums;
  for (const KeyOwner& owner : revoked) {
    if (minimums[owner] >= registry.records.at(owner).minimum_generation) {
      throw Failure(
          "{} has a valid key that a later copy of '{}' has issued; use that copy, or repeat this "
          "command, after which only etcd may accept that key",
          format_owners({owner}), output.root.string());
    }
  }
}

std::vector<KeyOwner> find_replaced_etcd_owners(const KeyRegistry& registry) {
  std::vector<KeyOwner> owners;
  for (const auto& [owner, record] : registry.records) {
    if (record.has_replaced_etcd_key()) {
      owners.push_back(owner);
    }
  }
  return owners;
}

/// A repetition after a failure has neither the `previous` cluster file nor the option --reissue.
void record_etcd_removals(const std::optional<ClusterConfig>& previous,
                          const std::vector<KeyOwner>& reissued,
                          const std::vector<KeyOwner>& removed, KeyRegistry& registry) {
  const std::string role(get_role_name(NodeRole::kEtcd));
  for (const KeyOwner& owner : reissued) {
    if (owner.role == role) {
      registry.reissued_etcd_members.insert(owner.name);
    }
  }
  if (!previous) {
    return;
  }
  for (const NodeEntry* member : previous->list_nodes(NodeRole::kEtcd)) {
    const KeyOwner owner{role, member->name};
    if (std::ranges::count(reissued, owner) > 0 || std::ranges::count(removed, owner) > 0) {
      registry.etcd_peer_urls[member->name] = member->get_peer_endpoint().to_url();
    }
  }
}

/// Omits a member whose removal is pending, because the quorum may need its data.
std::set<std::string> list_removed_etcd_members(const KeyRegistry& registry) {
  std::set<std::string> names;
  for (const auto& [owner, record] : registry.records) {
    if (owner.role == get_role_name(NodeRole::kEtcd) && !record.has_valid_key() &&
        !registry.etcd_peer_urls.contains(owner.name)) {
      names.insert(owner.name);
    }
  }
  return names;
}

/// `registry` is the one before this generation.
NodeStates collect_node_states(const Result<PoolState>& pool, const KeyRegistry& registry,
                               const std::vector<std::string>& reissued_names) {
  NodeStates states;
  states.reissued_names.insert(reissued_names.begin(), reissued_names.end());
  if (pool) {
    states.down_names = pool->down_names;
    for (const auto& [owner, record] : registry.records) {
      if (owner.role == get_role_name(NodeRole::kServer) && !record.has_valid_key() &&
          !pool->uses.contains(owner)) {
        states.removed_server_names.insert(owner.name);
      }
    }
  }
  return states;
}

/// Removes the members that are reissued, or have no valid key.
Result<> remove_etcd_members(const ClusterDirectory& output, KeyRegistry& registry) {
  Result<> result;
  for (const auto& [owner, record] : registry.records) {
    if (owner.role != get_role_name(NodeRole::kEtcd) ||
        (record.has_valid_key() && !registry.reissued_etcd_members.contains(owner.name))) {
      continue;
    }
    try {
      if (remove_revoked_etcd_member(load_client_config(output.get_client_file()), owner.name,
                                     registry.etcd_peer_urls[owner.name]) &&
          record.has_valid_key()) {
        fmt::print("{}\n", format_etcd_rejoin_step(owner.name));
      }
      registry.reissued_etcd_members.erase(owner.name);
      registry.etcd_peer_urls.erase(owner.name);
    } catch (const Failure& failure) {
      result = make_error(ErrorCode::kUnavailable,
                          "stop {}, which replicates for as long as it runs with its old key: {}",
                          format_owners({owner}), failure.what());
    }
  }
  save_key_registry(output.get_key_registry_file(), registry);
  return result;
}

/// A member among the `reissued` cannot confirm the list before its restart.
Result<> send_etcd_revocations(const ClusterDirectory& output, const ClusterConfig& cluster,
                               const std::set<std::string>& reissued) try {
  std::vector<const NodeEntry*> members = cluster.list_nodes(NodeRole::kEtcd);
  const std::string list =
      read_file(CredentialPaths(output.get_node_directory(members.front()->name)).etcd_revocations);
  std::erase_if(members, [&](const NodeEntry* member) { return reissued.contains(member->name); });
  publish_etcd_revocations(load_client_config(output.get_client_file()), list, members);
  return {};
} catch (const Failure& failure) {
  return make_error(ErrorCode::kUnavailable, "{}", failure.what());
}

Result<> send_pool_revocations(const ClusterDirectory& output, const KeyRegistry& registry) {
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
  return {};
}

}  // namespace

ClusterConfig generate_and_revoke(const Path& cluster_file, const ClusterDirectory& output,
                                  const GenerationOptions& options) {
  const std::string text = read_file(cluster_file);
  const ClusterConfig cluster = parse_cluster_config(text, cluster_file);
  if (const Result<> valid = check_device_locations(cluster); !valid) {
    throw Failure("'{}': {}", cluster_file.string(), valid.error().message);
  }
  const std::optional<ClusterConfig> previous = load_generated_cluster(output);
  if (const Result<> valid =
          previous ? check_edits(*previous, cluster, options.reissued_names) : Result<>();
      !valid && !options.is_forced) {
    throw Failure("'{}': {}; use --force if the pool does not exist yet", cluster_file.string(),
                  valid.error().message);
  }
  KeyRegistry registry = collect_issued_keys(output);
  const size_t revoked_etcd_count = registry.list_revoked_etcd_certificates().size();
  // Only the pool can show that `output` is an older copy, which lacks a deleted name.
  const Result<PoolState> pool = registry.records.empty() ? PoolState() : fetch_pool_state(output);
  const KeyRegistry local_registry = registry;
  if (pool) {
    adopt_minimums(pool->minimums, registry);
  }
  std::vector<KeyOwner> revoked = find_reissued_owners(cluster, registry, options.reissued_names);
  const std::vector<KeyOwner> removed = find_removed_owners(cluster, registry);
  if (pool && !options.is_forced) {
    check_unused(removed, *pool);
    check_removals_known(removed, find_removed_owners(cluster, local_registry), output);
  }
  if (!pool && !options.is_forced) {
    check_no_new_clients(cluster, registry, pool.error());
  }
  const KeyRegistry initial_registry = registry;
  record_etcd_removals(previous, revoked, removed, registry);
  for (const KeyOwner& owner : revoked) {
    registry.revoke_keys(owner, /*is_removed=*/false);
  }
  if (pool || options.is_forced) {
    for (const KeyOwner& owner : removed) {
      registry.revoke_keys(owner, /*is_removed=*/true);
      revoked.push_back(owner);
    }
  }

  if (registry.list_revoked_etcd_certificates().size() > revoked_etcd_count) {
    registry.has_unsent_revocations = true;
  }

  // A record without a key file would get a later generation, which revokes the installed key.
  std::erase_if(registry.records, [&](const auto& entry) {
    return entry.second.minimum_generation == 0 && !local_registry.records.contains(entry.first);
  });
  generate_cluster(text, cluster_file, output, registry);
  const Result<> recorded = pool ? send_key_owners(cluster, *pool) : Result<>();
  const std::set<std::string> removed_etcd_names = list_removed_etcd_members(initial_registry);
  const NodeStates states = collect_node_states(pool, initial_registry, options.reissued_names);
  // Also after any failure below, because a repetition finds no change.
  absl::Cleanup print_edit_steps =
      [steps = previous ? list_edit_steps(*previous, cluster, removed_etcd_names, states)
                        : std::vector<std::string>()] {
        for (const std::string& step : steps) {
          fmt::print("{}\n", step);
        }
      };
  // The steps wait for every etcd member, so they follow that of a reissued one.
  if (registry.reissued_etcd_members.empty()) {
    std::move(print_edit_steps).Invoke();
  }
  for (const KeyOwner& owner : find_replaced_etcd_owners(registry)) {
    // The pool sees no key of an etcd member.
    fmt::print("etcd accepts the earlier key of {} until 'config generate' runs {}\n",
               format_owners({owner}),
               owner.role == get_role_name(NodeRole::kEtcd) ? "with --reissue " + owner.name
                                                            : "after the new key's first use");
  }
  const bool is_removal_deferred = !pool && !options.is_forced && !removed.empty();
  Result<> sent;
  Result<> adopted;
  if (registry.has_unsent_revocations && !is_removal_deferred) {
    if (!pool && !options.reissued_names.empty()) {
      check_minimums_raised(output, revoked, registry);
    }
    adopted = adopt_etcd_revocations(output, registry);
    sent = send_pool_revocations(output, registry);
  }
  // A node reads its own revocation from etcd, so etcd must have it before it refuses the node.
  update_etcd_revocations(cluster, output, registry);
  if (is_removal_deferred) {
    throw Failure(
        "the files are written, but the keys of {} are not revoked; run 'config generate' again "
        "when a manager answers, without --reissue: {}",
        format_owners(removed), pool.error().message);
  }
  if (registry.has_unsent_revocations) {
    if (!registry.list_revoked_etcd_certificates().empty()) {
      const std::set<std::string> reissued_members = registry.reissued_etcd_members;
      const Result<> removal = remove_etcd_members(output, registry);
      const Result<> published =
          adopted ? send_etcd_revocations(output, cluster, reissued_members) : adopted;
      sent = sent ? published : sent;
      sent = removal ? sent : removal;
    }
    if (!sent) {
      throw Failure(
          "the files are written, but the pool still accepts revoked keys; run 'config generate' "
          "again, without --reissue: {}",
          sent.error().message);
    }
    registry.has_unsent_revocations = false;
    const std::vector<KeyOwner> owners = extract_revoked_unknown_keys(registry);
    save_key_registry(output.get_key_registry_file(), registry);
    if (!owners.empty()) {
      throw Failure(
          "etcd still accepts the keys of {} that a later copy of '{}' has issued; revoke them "
          "from "
          "that copy too, or change to a new authority",
          format_owners(owners), output.root.string());
    }
    fmt::print("The pool has the revocations{}\n",
               revoked.empty() ? "" : " of " + format_owners(revoked));
  }
  if (!recorded) {
    throw Failure(
        "the files are written, but the pool has not recorded the new names; run 'config generate' "
        "again, without --reissue: {}",
        recorded.error().message);
  }
  if (!pool) {
    fmt::print(
        "The pool was not checked for keys that a later copy of '{}' has issued, and has recorded "
        "no new name; run 'config generate' again when a manager answers: {}\n",
        output.root.string(), pool.error().message);
  }
  return cluster;
}

}  // namespace flowdisk
