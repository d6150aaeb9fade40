// Connects synthetic hosts to the managers of a local cluster, each over its own TLS connection.
#include <CLI/CLI.hpp>
#include <csignal>

#include "config/certificate_authority.h"
#include "config/failure.h"
#include "config/generator.h"
#include "linux/network/socket_network.h"
#include "synthetic_hosts/synthetic_host.h"

namespace flowdisk {
namespace {

constexpr double kGreedyIops = 20'000;
constexpr double kMaxQuietIops = 12;

struct Options {
  std::string directory;
  uint32_t host_count = 400;
  uint32_t redirected_count = 0;
};

/// Every flow is active, and its demand changes with each report. The disk's name selects its kind.
SyntheticDemand compute_demand(EventLoop& loop, const pb::Attachment& attachment) {
  const double variation = 0.5 + static_cast<double>(loop.generate_random() % 500) / 1000;
  const double write_share = static_cast<double>((attachment.disk() >> 8) % 100) / 100;
  const auto reservation = static_cast<double>(attachment.policy().reservation());
  if (attachment.name().starts_with("backup")) {
    return {kGreedyIops, write_share};
  }
  if (attachment.name().starts_with("unmet")) {
    return {variation * reservation / 2, write_share, pb::CAUSE_SLOW_SERVER};
  }
  return {variation * std::max(reservation, kMaxQuietIops), write_share};
}

void run_hosts(const Options& options) {
  const ClusterDirectory directory{options.directory};
  const ClusterConfig cluster = load_node_config(directory.get_node_file("manager-0")).cluster;
  const CertificateAuthority authority(directory.get_authority_directory(), "cluster");
  const auto loop = get_or_throw(create_linux_loop());
  loop->handle_signal(SIGTERM, [&] { loop->stop(); });

  std::vector<std::unique_ptr<Network>> networks;
  for (uint32_t index = 0; index < options.host_count; ++index) {
    const std::string name = fmt::format("synthetic-{}", index);
    const Path credentials_directory = directory.root / "synthetic" / name;
    create_directory_tree(credentials_directory);
    const CredentialPaths paths(credentials_directory);
    authority.issue_certificate({"host", name}, paths.key, paths.certificate);
    authority.export_certificate(paths.authority);
    networks.push_back(get_or_throw(create_socket_network(*loop, {paths.get_cluster_files()})));
  }
  std::vector<std::unique_ptr<SyntheticHost>> hosts;
  for (const auto& network : networks) {
    SyntheticHost& host = *hosts.emplace_back(
        std::make_unique<SyntheticHost>(*loop, *network, cluster.list_addresses(NodeRole::kManager),
                                        cluster.list_servers().size()));
    host.compute_demand = std::bind_front(compute_demand, std::ref(*loop));
    if (hosts.size() <= options.redirected_count) {
      host.forwarder_name = "coordinator-0";
    }
  }
  loop->run();
}

}  // namespace
}  // namespace flowdisk

int main(int argc, char** argv) try {
  flowdisk::Options options;
  CLI::App app("Hosts named synthetic-N that confirm attachments and report demand without I/O");
  app.add_option("--dir", options.directory, "The directory of `flowdisk cluster up`")->required();
  app.add_option("--hosts", options.host_count, "Number of hosts")->capture_default_str();
  app.add_option("--redirected", options.redirected_count, "Hosts that report a redirection");
  CLI11_PARSE(app, argc, argv);
  flowdisk::run_hosts(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "flowdisk-synthetic-hosts: %s\n", error.what());
  return 1;
}
