// Backup and restore of the metadata. They talk to etcd directly, with an admin's credentials.
#include "base/polling.h"
#include "cli/api_client.h"
#include "cli/backup_file.h"
#include "cli/commands.h"
#include "config/certificate_authority.h"
#include "config/failure.h"
#include "linux/network/socket_network.h"
#include "manager/catalog/catalog_keys.h"
#include "manager/catalog/metadata_restore.h"
#include "metadata/etcd_store.h"
#include "node/etcd_membership.h"
#include "protocol/channel.h"
#include "protocol/client.pb.h"
#include "protocol/metadata_keys.h"
#include "protocol/pool_id.h"

namespace flowdisk {
namespace {

constexpr Duration kRequestTimeout = 10s;
/// The unit of a new etcd member is started before the members have formed their cluster.
constexpr Duration kEtcdStartTimeout = 30s;
/// Below etcd's default --max-request-bytes.
constexpr size_t kMaxTransactionBytes = 512 * kKiB;

/// Blocking access to etcd and to the servers.
class AdminSession {
 public:
  explicit AdminSession(const Arguments& arguments)
      : config_(load_client_config(get_client_config_path(arguments))),
        loop_(get_or_throw(create_linux_loop())) {
    if (config_.etcd_urls.empty()) {
      throw Failure("'{}': expected the configuration of an admin, which lists etcd",
                    get_client_config_path(arguments).string());
    }
    const CredentialPaths credentials(config_.credentials_directory);
    metadata_ = get_or_throw(create_etcd_store(
        *loop_, {config_.etcd_urls, credentials.get_etcd_files(), kRequestTimeout}));
    network_ = get_or_throw(create_socket_network(
        *loop_,
        {.tls = credentials.get_cluster_files(), .is_data_encrypted = !config_.is_data_plaintext}));
  }

  /// Returns the entries of one revision. Tries every member, and repeats that for `retry_timeout`.
  std::vector<MetadataEntry> read_entries(Duration retry_timeout = 0s) {
    Result<std::vector<MetadataEntry>> entries;
    const auto try_members = [&] {
      // Each attempt uses the next member.
      for (size_t attempt = 0; attempt < config_.etcd_urls.size(); ++attempt) {
        metadata_->read({std::string(kMetadataPrefix), std::string(kMetadataPrefixEnd)},
                        store_and_stop(entries));
        loop_->run();
        if (entries) {
          return true;
        }
      }
      return false;
    };
    poll_until(try_members, retry_timeout, 200ms);
    return get_or_throw(std::move(entries));
  }

  /// Fails if one of the keys exists.
  void create_entries(std::span<const MetadataEntry> entries) {
    while (!entries.empty()) {
      MetadataTransaction transaction;
      for (size_t byte_count = 0; !entries.empty() && byte_count < kMaxTransactionBytes &&
                                  transaction.mutations.size() < kMaxTransactionOperations;
           entries = entries.subspan(1)) {
        transaction.conditions.push_back({entries.front().key, 0});
        transaction.mutations.push_back({entries.front().key, entries.front().value});
        byte_count += entries.front().value.size();
      }
      Result<int64_t> revision;
      metadata_->commit(std::move(transaction), store_and_stop(revision));
      loop_->run();
      if (!revision) {
        throw Failure("the restore is incomplete; erase etcd and repeat it: {}",
                      revision.error().message);
      }
    }
  }

  /// The result has the epoch 0 if the server has no map.
  Result<pb::ClusterMap> fetch_map(const std::string& name, const std::string& address) {
    Result<pb::ClusterMap> map = make_error(ErrorCode::kUnavailable, "no answer from {}", address);
    const auto handle_frame = [&](Frame& frame) -> Result<> {
      pb::ClientMessage reply;
      if (frame.type == MessageType::kClient && frame.parse(reply) && reply.has_map_reply()) {
        store_and_stop(map)(reply.map_reply().map());
      }
      return {};
    };
    Channel channel(
        network_->connect(address, {.peer = {Role::kServer, name}}),
        {handle_frame, [&](const Error& error) { store_and_stop(map)(std::unexpected(error)); }});
    pb::ClientMessage request;
    request.mutable_map_request();
    channel.send(MessageType::kClient, request);
    Timer timeout(*loop_, [this] { loop_->stop(); });
    timeout.start_after(kRequestTimeout);
    loop_->run();
    return map;
  }

 private:
  template <typename Value>
  Callback<void(Value)> store_and_stop(Value& destination) {
    return [this, &destination](Value value) {
      destination = std::move(value);
      loop_->stop();
    };
  }

  ClientConfig config_;
  std::unique_ptr<LinuxLoop> loop_;
  std::unique_ptr<MetadataStore> metadata_;
  std::unique_ptr<Network> network_;
};

using ServerAddresses = std::map<std::string, std::vector<std::string>>;

ServerAddresses parse_server_addresses(const Arguments& arguments) {
  ServerAddresses servers;
  for (const std::string& text : arguments.get_strings("--server-address")) {
    const size_t separator = text.find('=');
    if (separator == std::string::npos) {
      throw Failure("--server-address '{}': expected NAME=HOST:PORT", text);
    }
    servers[text.substr(0, separator)].push_back(text.substr(separator + 1));
  }
  return servers;
}

Result<pb::ClusterMap> fetch_map_on_any_path(AdminSession& session, const std::string& name,
                                             const std::vector<std::string>& addresses) {
  Result<pb::ClusterMap> map;
  for (const std::string& address : addresses) {
    map = session.fetch_map(name, address);
    if (map) {
      break;
    }
  }
  return map;
}

/// Asks every server of the newest map, whose servers and addresses may differ from `newest`'s.
pb::ClusterMap fetch_newest_map(AdminSession& session, pb::ClusterMap newest,
                                const ServerAddresses& given_addresses,
                                const std::set<std::string>& lost_servers) {
  std::set<std::string> skipped_servers = lost_servers;
  // A server that has just started refuses connections until it has recovered its store.
  const Time deadline = std::chrono::steady_clock::now() + kRequestTimeout;
  while (true) {
    ServerAddresses servers = given_addresses;
    for (const pb::ServerEntry& server : newest.servers()) {
      if (server.mode() != pb::ServerEntry::REMOVED) {
        servers.try_emplace(server.name(), server.addresses().begin(), server.addresses().end());
      }
    }
    std::erase_if(servers,
                  [&](const auto& entry) { return skipped_servers.contains(entry.first); });
    if (servers.empty()) {
      return newest;
    }
    std::vector<Failure> failures;
    for (const auto& [name, addresses] : servers) {
      const Result<pb::ClusterMap> map = fetch_map_on_any_path(session, name, addresses);
      if (!map) {
        failures.push_back(Failure(
            "server '{0}' must run during a restore, unless it is lost for good (--lost-server "
            "{0}): {1}; if its address has changed, add --server-address {0}=HOST:PORT",
            name, map.error().message));
      } else if (are_different_pools(map->pool_id(), newest.pool_id())) {
        failures.push_back(Failure(
            "the backup is of pool {1:016x}, but server '{0}' belongs to pool {2:016x}; if that "
            "server's earlier store is gone for good, add --lost-server {0}",
            name, newest.pool_id(), map->pool_id()));
      } else {
        skipped_servers.insert(name);
        if (map->epoch() > newest.epoch()) {
          get_or_throw(validate_cluster_map(*map));
          newest = *map;
        }
      }
    }
    if (failures.size() == servers.size() && std::chrono::steady_clock::now() >= deadline) {
      throw Failure(failures.front());
    }
    std::this_thread::sleep_for(100ms);
  }
}

pb::ClusterMap extract_map(const std::vector<MetadataEntry>& entries) {
  const auto entry = std::ranges::find(entries, kMapKey, &MetadataEntry::key);
  if (entry == entries.end()) {
    throw Failure("the metadata has no cluster map");
  }
  return get_or_throw(parse_cluster_map(entry->value));
}

/// Returns 0 unless `path` is an intact backup.
uint64_t read_backup_pool_id(const Path& path) try {
  return std::filesystem::is_regular_file(path) ? extract_map(load_backup_file(path)).pool_id() : 0;
} catch (const Failure&) {
  return 0;
}

/// Returns an empty string unless a node has seen later metadata than `entries`.
std::string extract_outdated_reason(const std::vector<MetadataEntry>& entries) {
  const auto entry = std::ranges::find(entries, kLeaderKey, &MetadataEntry::key);
  pb::LeaderRecord leader;
  return entry != entries.end() && leader.ParseFromString(entry->value) ? leader.outdated_reason()
                                                                        : "";
}

void back_up_metadata(const Arguments& arguments) {
  const std::vector<MetadataEntry> entries = AdminSession(arguments).read_entries();
  const pb::ClusterMap map = extract_map(entries);
  const Path path = arguments.get_string("FILE");
  const uint64_t pool_id = read_backup_pool_id(path);
  if (const std::string reason = extract_outdated_reason(entries);
      pool_id != 0 && !reason.empty()) {
    arguments.fail("FILE", fmt::format("holds a backup that may be newer than etcd's data, because "
                                       "{}; choose another file",
                                       reason));
  }
  if (are_different_pools(pool_id, map.pool_id())) {
    arguments.fail(
        "FILE",
        fmt::format(
            "holds a backup of pool {:016x}, but etcd holds pool {:016x}; choose another file",
            pool_id, map.pool_id()));
  }
  save_backup_file(path, entries);
  fmt::print("Saved {} keys at map epoch {}\n", entries.size(), map.epoch());
}

void restore_metadata(const Arguments& arguments) {
  std::vector<MetadataEntry> backup = load_backup_file(arguments.get_string("FILE"));
  AdminSession session(arguments);
  if (const size_t key_count = session.read_entries(kEtcdStartTimeout).size(); key_count > 0) {
    throw Failure("etcd holds {} keys; a restore requires an empty etcd", key_count);
  }
  require_single_etcd_cluster(load_client_config(get_client_config_path(arguments)));
  const std::vector<std::string> lost_names = arguments.get_strings("--lost-server");
  const std::set<std::string> lost_servers(lost_names.begin(), lost_names.end());
  const pb::ClusterMap map = fetch_newest_map(session, extract_map(backup),
                                              parse_server_addresses(arguments), lost_servers);
  if (!arguments.contains("--accept-data-loss")) {
    get_or_throw(check_lost_servers(map, lost_servers));
  }
  const auto entries = get_or_throw(
      prepare_restore(std::move(backup), {map}, std::chrono::system_clock::now(), lost_servers));
  session.create_entries(entries);
  fmt::print("Restored {} keys at map epoch {}\n", entries.size(), extract_map(entries).epoch());
}

}  // namespace

Command create_metadata_command() {
  const Parameter file{"FILE", "The backup file", Parameter::Kind::kRequired};
  const Parameter lost_server{"--lost-server", "A server whose store will never return",
                              Parameter::Kind::kList};
  const Parameter server_address{"--server-address",
                                 "NAME=HOST:PORT of a server that has moved or is new",
                                 Parameter::Kind::kList};
  const Parameter data_loss{"--accept-data-loss",
                            "Continue although the lost servers may have held both copies of data",
                            Parameter::Kind::kFlag};
  return {
      .name = "metadata",
      .description = "Back up and restore the disks' definitions, the policies and the cluster map",
      .subcommands = {
          {"backup", "Save a consistent copy", {file}, back_up_metadata},
          {"restore",
           "Load a backup into an empty etcd",
           {file, lost_server, server_address, data_loss},
           restore_metadata},
      }};
}

}  // namespace flowdisk
