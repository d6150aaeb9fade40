#include "config/generator.h"

#include "config/certificate_authority.h"
#include "config/client_config.h"
#include "config/failure.h"
#include "config/table_reader.h"

namespace flowdisk {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

KeyOwner get_key_owner(const NodeEntry& node) {
  return {std::string(get_role_name(node.role)), node.name};
}

KeyOwner get_key_owner(const ClientEntry& client) {
  return {std::string(get_role_name(client.role)), client.name};
}

/// Adds the certificates in the directory of one node or client.
void record_certificates(const Path& directory, KeyRegistry& registry) {
  const CredentialPaths paths(directory);
  for (const Path& path : {paths.certificate, paths.etcd_certificate}) {
    if (!std::filesystem::exists(path)) {
      continue;
    }
    const auto [key, serial_number] = load_certificate_summary(path);
    // All etcd members have one common name.
    const bool is_member = key.owner.name == kEtcdMemberCommonName;
    KeyRecord& record =
        registry
            .records[{key.owner.role, is_member ? directory.filename().string() : key.owner.name}];
    record.generation = std::max(record.generation, key.generation);
    if (path == paths.etcd_certificate) {
      record.etcd_certificates[serial_number] = key.generation;
    }
  }
}

/// Returns true if `directory` holds the key `expected`, with its certificate.
bool has_key(const Path& directory, const KeyIdentity& expected) {
  const CredentialPaths paths(directory);
  const bool is_member = expected.owner.role == get_role_name(NodeRole::kEtcd);
  const Path& certificate = is_member ? paths.etcd_certificate : paths.certificate;
  if (!std::filesystem::exists(paths.key) || !std::filesystem::exists(certificate)) {
    return false;
  }
  const KeyIdentity key = load_certificate_summary(certificate).key;
  return key.owner.role == expected.owner.role && key.generation == expected.generation;
}

class Generator {
 public:
  Generator(const ClusterConfig& config, const ClusterDirectory& output, KeyRegistry& registry)
      : config_(config),
        output_(output),
        registry_(registry),
        cluster_authority_(output.get_authority_directory(), "cluster"),
        etcd_authority_(output.get_authority_directory(), "etcd") {}

  void generate_node(const NodeEntry& node, std::string_view cluster_text) const {
    const Path directory = output_.get_node_directory(node.name);
    create_directory_tree(directory);
    const std::string role(get_role_name(node.role));
    const uint32_t generation = select_generation(get_key_owner(node), directory);
    if (node.role == NodeRole::kEtcd) {
      // The JSON gateway connects to the member's own gRPC service, on loopback if the member
      // listens on the wildcard address.
      std::vector<Endpoint> endpoints = node.endpoints;
      endpoints.push_back({"127.0.0.1"});
      issue_etcd_credentials({role, std::string(kEtcdMemberCommonName), endpoints, generation},
                             directory);
      if (const Path path = CredentialPaths(directory).etcd_revocations;
          !std::filesystem::exists(path)) {
        etcd_authority_.export_revocations(registry_.list_revoked_etcd_certificates(), path);
      }
    } else {
      issue_cluster_credentials({role, node.name, node.endpoints, generation}, directory);
      if (node.role != NodeRole::kHost) {
        issue_etcd_credentials({role, node.name, {}, generation}, directory);
      }
    }
    record_certificates(directory, registry_);
    write_private_file(output_.get_node_file(node.name),
                       fmt::format("# Generated: the cluster file, with one node selected.\n"
                                   "node = {}\n\n{}",
                                   quote_toml(node.name), cluster_text));
  }

  void generate_client(const ClientEntry& client) const {
    const Path directory = output_.get_client_directory(client.name);
    create_directory_tree(directory);
    const KeyOwner owner = get_key_owner(client);
    const CertificateSubject subject{
        owner.role, owner.name, {}, select_generation(owner, directory)};
    issue_cluster_credentials(subject, directory);
    if (client.is_admin()) {
      issue_etcd_credentials(subject, directory);
    }
    record_certificates(directory, registry_);
    write_client_file(directory / "client.toml", client.is_admin(), ".");
  }

  void generate_hook(const NodeEntry& host) const {
    const Path directory = output_.get_hook_directory(host.name);
    create_directory_tree(directory);
    const KeyOwner owner = get_hook_key_owner(host.name);
    issue_cluster_credentials({owner.role, owner.name, {}, select_generation(owner, directory)},
                              directory);
    record_certificates(directory, registry_);
    const Path node_directory = output_.get_node_directory(host.name).lexically_relative(directory);
    write_client_file(directory / "client.toml", false, ".",
                      node_directory / host.socket_directory);
  }

  void write_client_file(const Path& path, bool is_admin, const Path& credentials_directory,
                         const Path& socket_directory = {}) const {
    ClientConfig client{.credentials_directory = credentials_directory,
                        .is_data_plaintext = config_.is_data_plaintext,
                        .socket_directory = socket_directory};
    for (const NodeEntry* manager : config_.list_nodes(NodeRole::kManager)) {
      client.manager_urls.push_back(manager->get_api_endpoint().to_url());
    }
    if (is_admin) {
      client.etcd_urls = config_.list_etcd_urls();
    }
    write_private_file(path, format_client_config(client));
  }

 private:
  /// Returns the generation of the owner's key. Deletes the key in `directory` if it needs a new
  /// one.
  uint32_t select_generation(const KeyOwner& owner, const Path& directory) const {
    const auto record = registry_.records.find(owner);
    if (record == registry_.records.end()) {
      // The key is that of the name's earlier role, which may have been revoked.
      if (std::filesystem::exists(CredentialPaths(directory).certificate)) {
        std::filesystem::remove(CredentialPaths(directory).key);
      }
      return 0;
    }
    const uint32_t generation = record->second.generation;
    if (record->second.has_valid_key() && has_key(directory, {owner, generation})) {
      return generation;
    }
    std::filesystem::remove(CredentialPaths(directory).key);
    return record->second.get_next_generation();
  }

  void issue_cluster_credentials(const CertificateSubject& subject, const Path& directory) const {
    const CredentialPaths paths(directory);
    cluster_authority_.issue_certificate(subject, paths.key, paths.certificate);
    cluster_authority_.export_certificate(paths.authority);
  }

  void issue_etcd_credentials(const CertificateSubject& subject, const Path& directory) const {
    const CredentialPaths paths(directory);
    etcd_authority_.issue_certificate(subject, paths.key, paths.etcd_certificate);
    etcd_authority_.export_certificate(paths.etcd_authority);
  }

  const ClusterConfig& config_;
  const ClusterDirectory& output_;
  KeyRegistry& registry_;
  CertificateAuthority cluster_authority_;
  CertificateAuthority etcd_authority_;
};

/// Unlike the copy of the cluster file, this one is not meant to be edited.
Path get_generation_record(const ClusterDirectory& output) {
  return output.root / ".generated.toml";
}

}  // namespace

std::optional<ClusterConfig> load_generated_cluster(const ClusterDirectory& output) {
  const Path path = get_generation_record(output);
  if (!std::filesystem::exists(path)) {
    return std::nullopt;
  }
  return parse_cluster_config(read_file(path), path);
}

KeyOwner get_hook_key_owner(const std::string& host) {
  return {std::string(get_role_name(Role::kHook)), host};
}

std::set<KeyOwner> list_key_owners(const ClusterConfig& config) {
  std::set<KeyOwner> owners;
  for (const NodeEntry& node : config.nodes) {
    owners.insert(get_key_owner(node));
    if (node.has_libvirt_hook) {
      owners.insert(get_hook_key_owner(node.name));
    }
  }
  for (const ClientEntry& client : config.clients) {
    owners.insert(get_key_owner(client));
  }
  return owners;
}

KeyRegistry collect_issued_keys(const ClusterDirectory& output) {
  KeyRegistry registry = load_key_registry(output.get_key_registry_file());
  // Release 0.1.0 kept no registry, and a generation may have been interrupted.
  if (const std::optional<ClusterConfig> previous = load_generated_cluster(output)) {
    for (const KeyOwner& owner : list_key_owners(*previous)) {
      registry.records[owner];
    }
  }
  for (const Path& parent : {output.get_node_directory(""), output.get_client_directory(""),
                             output.get_hook_directory("")}) {
    if (std::filesystem::exists(parent)) {
      for (const auto& entry : std::filesystem::directory_iterator(parent)) {
        record_certificates(entry.path(), registry);
      }
    }
  }
  return registry;
}

ClusterConfig generate_cluster(std::string_view cluster_text, const Path& source_path,
                               const ClusterDirectory& output) {
  KeyRegistry registry = collect_issued_keys(output);
  ClusterConfig config = generate_cluster(cluster_text, source_path, output, registry);
  update_etcd_revocations(config, output, registry);
  return config;
}

ClusterConfig generate_cluster(std::string_view cluster_text, const Path& source_path,
                               const ClusterDirectory& output, KeyRegistry& registry) {
  ClusterConfig config = parse_cluster_config(cluster_text, source_path);

  const Path authority_directory = output.get_authority_directory();
  for (const char* name : {"cluster.crt", "etcd.crt"}) {
    if (std::filesystem::exists(output.root / "nodes") &&
        !std::filesystem::exists(authority_directory / name)) {
      throw Failure("'{}' is missing; a new authority would invalidate the existing nodes",
                    (authority_directory / name).string());
    }
  }
  if (!std::filesystem::exists(authority_directory) &&
      std::filesystem::exists(output.get_cluster_file()) &&
      read_file(output.get_cluster_file()) != cluster_text) {
    throw Failure("'{}' exists and differs from '{}'; choose another output directory",
                  output.get_cluster_file().string(), source_path.string());
  }
  create_directory_tree(output.root);
  create_directory_tree(authority_directory);
  save_key_registry(output.get_key_registry_file(), registry);
  write_private_file(output.get_cluster_file(), cluster_text);
  write_private_file(get_generation_record(output), cluster_text);
  if (cluster_text.starts_with(kByteOrderMark)) {
    cluster_text.remove_prefix(kByteOrderMark.size());
  }
  const Generator generator(config, output, registry);
  for (const NodeEntry& node : config.nodes) {
    generator.generate_node(node, cluster_text);
    if (node.has_libvirt_hook) {
      generator.generate_hook(node);
    }
  }
  for (const ClientEntry& client : config.clients) {
    generator.generate_client(client);
  }
  generator.write_client_file(output.get_client_file(), true, "clients/admin");
  save_key_registry(output.get_key_registry_file(), registry);
  return config;
}

void update_etcd_revocations(const ClusterConfig& config, const ClusterDirectory& output,
                             const KeyRegistry& registry) {
  const CertificateAuthority authority(output.get_authority_directory(), "etcd");
  for (const NodeEntry* member : config.list_nodes(NodeRole::kEtcd)) {
    authority.export_revocations(
        registry.list_revoked_etcd_certificates(),
        CredentialPaths(output.get_node_directory(member->name)).etcd_revocations);
  }
}

}  // namespace flowdisk
