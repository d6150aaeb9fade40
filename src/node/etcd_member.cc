#include "node/etcd_member.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <cstdio>

#include "config/certificate_authority.h"
#include "config/failure.h"
#include "config/generator.h"
#include "node/etcd_admission.h"
#include "node/etcd_revocations.h"

namespace flowdisk {
namespace {

Path get_bootstrap_marker(const NodeConfig& config) {
  return config.self.state_directory / "bootstrap";
}

bool has_data(const NodeConfig& config) {
  return std::filesystem::exists(get_etcd_data_directory(config) / "member/wal");
}

/// Returns the value of --initial-cluster.
std::string format_members(const NodeEntry& self, const EtcdMembers& members) {
  std::vector<std::string> entries;
  entries.reserve(members.size());
  for (const EtcdMember& member : members) {
    const bool is_self = member.peer_url == self.get_peer_endpoint().to_url();
    entries.push_back((is_self ? self.name : member.get_display_name()) + "=" + member.peer_url);
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

EtcdAdmission obtain_admission(const NodeConfig& config) {
  const EtcdMembers members = list_configured_members(config);
  if (has_data(config)) {
    std::filesystem::remove(get_etcd_join_marker(config));
    if (const NodeEntry* peer = EtcdPeers(config).find_peer_without_start_record()) {
      spdlog::error(
          "{} has no record of this member's start. If this member was removed, or etcd was "
          "bootstrapped while it was off, the others refuse it: stop it, erase '{}' and start it "
          "again",
          peer->name, get_etcd_data_directory(config).string());
    }
    return {members};
  }
  if (std::filesystem::exists(get_bootstrap_marker(config))) {
    const std::string token = read_file(get_bootstrap_marker(config));
    return token.empty() ? create_or_join_cluster(config) : EtcdAdmission{members, token};
  }
  const std::string problem = fmt::format(
      "'{}' has no data; for a new cluster, run 'flowdisk etcd bootstrap --config FILE' before the "
      "start",
      get_etcd_data_directory(config).string());
  if (members.size() == 1) {
    throw Failure("{}", problem);
  }
  spdlog::warn("{}", problem);
  return join_running_cluster(config);
}

/// Returns true if the program "etcd" has the version 3.6 or later. Version 3.6 dropped the prefix
/// "experimental-" from its options, and 3.7 refuses it.
bool has_stable_options() {
  // NOLINTNEXTLINE(bugprone-command-processor): the command is a constant.
  const std::unique_ptr<FILE, decltype(&pclose)> output(popen("etcd --version 2>/dev/null", "re"),
                                                        pclose);
  std::array<char, 64> line{};
  std::pair<int, int> version;
  if (output != nullptr && std::fgets(line.data(), line.size(), output.get()) != nullptr) {
    const std::vector<std::string> parts = absl::StrSplit(line.data(), absl::ByAnyChar(":."));
    return parts.size() > 2 && absl::SimpleAtoi(parts[1], &version.first) &&
           absl::SimpleAtoi(parts[2], &version.second) && version >= std::pair(3, 6);
  }
  throw Failure("cannot execute 'etcd' (Debian package etcd-server): 'etcd --version' failed");
}

std::vector<std::string> list_options(const NodeConfig& config,
                                      const std::optional<Path>& revocations) {
  const CredentialPaths credentials(config.directory);
  const Endpoint& client = config.self.endpoints.front();
  const Endpoint& peer = config.self.get_peer_endpoint();
  std::vector<std::string> options{
      "--name=" + config.self.name,
      "--data-dir=" + get_etcd_data_directory(config).string(),
      "--listen-client-urls=https://" + client.get_listen_address(),
      "--advertise-client-urls=" + client.to_url(),
      "--listen-peer-urls=https://" + peer.get_listen_address(),
      "--initial-advertise-peer-urls=" + peer.to_url(),
      "--pre-vote",
      // etcd's check refuses an addition while any member is down, even with a quorum to spare.
      "--strict-reconfig-check=false",
      "--auto-compaction-mode=revision",
      "--auto-compaction-retention=1000",
      "--quota-backend-bytes=8589934592",
      "--logger=zap",
      // The JSON gateway logs a warning for every request.
      "--log-level=error",
      // The common name identifies a peer. Its source address may be any of its machine's.
      "--peer-cert-allowed-cn=" + std::string(kEtcdMemberCommonName),
      fmt::format("--{}peer-skip-client-san-verification",
                  has_stable_options() ? "" : "experimental-"),
      // etcd 3.4 has no option for the minimum TLS version. This list applies to TLS 1.2 only, and
      // its one suite cannot be used with a P-256 certificate, which leaves TLS 1.3.
      "--cipher-suites=TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
  };
  for (const std::string prefix : {"--", "--peer-"}) {
    options.push_back(prefix + "client-cert-auth");
    options.push_back(prefix + "trusted-ca-file=" + credentials.etcd_authority.string());
    options.push_back(prefix + "cert-file=" + credentials.etcd_certificate.string());
    options.push_back(prefix + "key-file=" + credentials.key.string());
  }
  if (revocations) {
    options.push_back("--client-crl-file=" + revocations->string());
    options.push_back("--peer-crl-file=" + revocations->string());
  }
  return options;
}

}  // namespace

void allow_etcd_bootstrap(const NodeConfig& config, std::string_view token) {
  if (has_data(config)) {
    throw Failure("'{}' already holds the data of an etcd cluster",
                  get_etcd_data_directory(config).string());
  }
  create_directory_tree(config.self.state_directory);
  write_private_file(get_bootstrap_marker(config), token);
}

void execute_etcd_member(const NodeConfig& config) {
  create_directory_tree(config.self.state_directory);
  // A member that waited for a quorum would block the start of the others, and of libvirt.
  sd_notify(/*unset_environment=*/1, "READY=1");
  // Fails without the program, before this member becomes a voter.
  std::vector<std::string> options = list_options(config, start_etcd_revocation_follower(config));
  const auto [members, token] = obtain_admission(config);
  const bool had_marker = std::filesystem::remove(get_bootstrap_marker(config));
  options.push_back("--initial-cluster=" + format_members(config.self, members));
  options.push_back(fmt::format("--initial-cluster-state={}", token.empty() ? "existing" : "new"));
  if (!token.empty()) {
    options.push_back("--initial-cluster-token=" + token);
  }
  std::string program = "etcd";
  std::vector<char*> arguments{program.data()};
  for (std::string& option : options) {
    arguments.push_back(option.data());
  }
  arguments.push_back(nullptr);
  execvp(program.c_str(), arguments.data());
  const std::string cause = describe_errno();
  if (had_marker) {
    write_private_file(get_bootstrap_marker(config), token);
  }
  throw Failure("cannot execute 'etcd' (Debian package etcd-server): {}", cause);
}

}  // namespace flowdisk
