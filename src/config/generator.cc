#include "config/generator.h"

#include "config/certificate_authority.h"
#include "config/client_config.h"
#include "config/failure.h"
#include "config/table_reader.h"

namespace flowdisk {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

class Generator {
 public:
  Generator(const ClusterConfig& config, const ClusterDirectory& output)
      : config_(config),
        output_(output),
        cluster_authority_(output.get_authority_directory(), "cluster"),
        etcd_authority_(output.get_authority_directory(), "etcd") {}

  void generate_node(const NodeEntry& node, std::string_view cluster_text) const {
    const Path directory = output_.get_node_directory(node.name);
    create_directory_tree(directory);
    const std::string role(get_role_name(node.role));
    if (node.role == NodeRole::kEtcd) {
      // The JSON gateway connects to the member's own gRPC service, on loopback if the member
      // listens on the wildcard address.
      std::vector<Endpoint> endpoints = node.endpoints;
      endpoints.push_back({"127.0.0.1"});
      issue_etcd_credentials({role, std::string(kEtcdMemberCommonName), endpoints}, directory);
    } else {
      issue_cluster_credentials({role, node.name, node.endpoints}, directory);
      if (node.role != NodeRole::kHost) {
        issue_etcd_credentials({role, node.name}, directory);
      }
    }
    write_private_file(output_.get_node_file(node.name),
                       fmt::format("# Generated: the cluster file, with one node selected.\n"
                                   "node = {}\n\n{}",
                                   quote_toml(node.name), cluster_text));
  }

  void generate_client(const ClientEntry& client) const {
    const Path directory = output_.get_client_directory(client.name);
    create_directory_tree(directory);
    const CertificateSubject subject{client.is_admin ? "admin" : "viewer", client.name};
    issue_cluster_credentials(subject, directory);
    if (client.is_admin) {
      issue_etcd_credentials(subject, directory);
    }
    write_client_file(directory / "client.toml", client.is_admin, ".");
  }

  void write_client_file(const Path& path, bool is_admin, const Path& credentials_directory) const {
    ClientConfig client{.credentials_directory = credentials_directory,
                        .is_data_plaintext = config_.is_data_plaintext};
    for (const NodeEntry* manager : config_.list_nodes(NodeRole::kManager)) {
      client.manager_urls.push_back(manager->get_api_endpoint().to_url());
    }
    if (is_admin) {
      client.etcd_urls = config_.list_etcd_urls();
    }
    write_private_file(path, format_client_config(client));
  }

 private:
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

ClusterConfig generate_cluster(std::string_view cluster_text, const Path& source_path,
                               const ClusterDirectory& output) {
  ClusterConfig config = parse_cluster_config(cluster_text, source_path);

  const Path authority_directory = output.get_authority_directory();
  if (std::filesystem::exists(output.root / "nodes") &&
      !std::filesystem::exists(authority_directory)) {
    throw Failure("'{}' is missing; a new authority would invalidate the existing nodes",
                  authority_directory.string());
  }
  if (!std::filesystem::exists(authority_directory) &&
      std::filesystem::exists(output.get_cluster_file()) &&
      read_file(output.get_cluster_file()) != cluster_text) {
    throw Failure("'{}' exists and differs from '{}'; choose another output directory",
                  output.get_cluster_file().string(), source_path.string());
  }
  create_directory_tree(output.root);
  create_directory_tree(authority_directory);
  write_private_file(output.get_cluster_file(), cluster_text);
  write_private_file(get_generation_record(output), cluster_text);
  if (cluster_text.starts_with(kByteOrderMark)) {
    cluster_text.remove_prefix(kByteOrderMark.size());
  }
  const Generator generator(config, output);
  for (const NodeEntry& node : config.nodes) {
    generator.generate_node(node, cluster_text);
  }
  for (const ClientEntry& client : config.clients) {
    generator.generate_client(client);
  }
  generator.write_client_file(output.get_client_file(), true, "clients/admin");
  return config;
}

}  // namespace flowdisk
