#include "node/node_process.h"

#include <openssl/rand.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <ctime>
#include <set>

#include "api/api_server.h"
#include "config/certificate_authority.h"
#include "config/failure.h"
#include "coordinator/coordinator.h"
#include "host/export_list_server.h"
#include "host/host_agent.h"
#include "linux/file_allocation.h"
#include "linux/file_storage.h"
#include "linux/heap_trimmer.h"
#include "linux/path_fault_network.h"
#include "linux/socket_network.h"
#include "linux/state_file.h"
#include "manager/manager.h"
#include "metadata/etcd_store.h"
#include "node/background_log.h"
#include "node/etcd_member.h"
#include "node/injected_faults.h"
#include "node/node_prober.h"
#include "node/revocation_keeper.h"
#include "server/storage_server.h"

namespace flowdisk {
namespace {

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

constexpr int kSecretBytes = 32;
/// A host's cores belong to its VMs, so its agent uses I/O threads only when it is saturated, and
/// only for transfers that take longer than the wake-ups that they add.
constexpr OffloadThreshold kHostOffloadThreshold{.utilization = 0.97, .transfer_duration = 120us};

std::string generate_secret() {
  std::string secret(kSecretBytes, '\0');
  FLOWDISK_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(secret.data()), kSecretBytes) == 1);
  return secret;
}

std::vector<std::string> list_names(const ClusterConfig& cluster, NodeRole role) {
  std::vector<std::string> names;
  for (const NodeEntry* node : cluster.list_nodes(role)) {
    names.push_back(node->name);
  }
  return names;
}

class NodeProcess {
 public:
  explicit NodeProcess(const NodeConfig& config)
      : config_(config),
        cluster_(config.cluster),
        self_(config.self),
        credentials_(config.directory) {
    LoopConfig loop_config;
    if (self_.poll_microseconds) {
      loop_config.poll_duration = *self_.poll_microseconds * 1us;
    }
    loop_ = get_or_throw(create_linux_loop(loop_config));
    for (const int signal_number : {SIGTERM, SIGINT}) {
      loop_->handle_signal(signal_number, [this] { loop_->stop(); });
    }
    revocations_.emplace(*loop_, config,
                         self_.role == NodeRole::kHost ? nullptr : connect_metadata(),
                         [this](const Error& error) { stop_with_error(error); });
    std::vector<std::string> etcd_certificates;
    if (self_.role != NodeRole::kHost) {
      etcd_certificates = {credentials_.etcd_certificate, credentials_.etcd_authority};
    }
    certificate_.emplace(*loop_, credentials_.get_cluster_files(), std::move(etcd_certificates));
    NetworkConfig network_config{.tls = credentials_.get_cluster_files(),
                                 .certificate = &*certificate_,
                                 .revocations = revocations_->get_list(),
                                 .is_data_encrypted = !cluster_.is_data_plaintext,
                                 .priority_dscp = cluster_.priority_dscp,
                                 .unix_socket_mode = self_.has_group_access ? 0660U : 0600U};
    if (self_.io_thread_count) {
      network_config.io_thread_count = *self_.io_thread_count;
    } else if (self_.role == NodeRole::kManager) {
      // Waking a thread costs more than a control message does (journal/manager-control-loop.md).
      network_config.io_thread_count = 0;
    }
    if (self_.role == NodeRole::kHost) {
      network_config.offload_threshold = kHostOffloadThreshold;
    }
    network_ = get_or_throw(create_socket_network(*loop_, network_config));
  }

  void run_server() {
    create_directory_tree(self_.device.parent_path());
    const auto storage =
        get_or_throw(open_file_storage(*loop_, self_.device, self_.device_size.value_or(0)));
    // The servers of a test cluster share one file system, which their files may exceed.
    const Result<> allocated = cluster_.is_test_cluster ? Result<>() : allocate_file(self_.device);
    std::string device_warning;
    if (!allocated) {
      device_warning =
          allocated.error().message + "; the server stops if the file system becomes full";
      spdlog::warn("{}", device_warning);
    }
    const auto metadata = connect_metadata();
    // Two host names with one port share the wildcard address.
    std::set<std::string> addresses;
    for (const Endpoint& endpoint : self_.endpoints) {
      addresses.insert(endpoint.get_listen_address());
    }
    const auto server =
        start_storage_server(*loop_, *network_, *storage, *metadata,
                             {.name = self_.name,
                              .listen_addresses = {addresses.begin(), addresses.end()},
                              .managers = cluster_.list_addresses(NodeRole::kManager),
                              .device_model = self_.device_model,
                              .scrub_period = cluster_.scrub_period,
                              .read_lease = cluster_.read_lease,
                              .device_warning = device_warning,
                              .has_rebuild_reserve = cluster_.has_rebuild_reserve,
                              .get_busy_time = [this] { return loop_->get_busy_time(); },
                              .get_cpu_time = read_thread_cpu_time,
                              .revocations = revocations_->get_list()},
                             [this](const Error& error) { stop_with_error(error); });
    run_loop([&](const InjectedFaults& faults) {
      if (self_.device_model) {
        server->set_model_speed(faults.device_speed);
      }
    });
  }

  void run_host() {
    create_directory_tree(self_.state_directory);
    create_socket_directory();
    const auto state_file =
        get_or_throw(open_state_file(*loop_, self_.state_directory / "host.state"));
    const auto fault_network =
        cluster_.is_test_cluster ? create_path_fault_network(*loop_, *network_) : nullptr;
    const auto agent =
        start_host_agent(*loop_, fault_network ? *fault_network : *network_, *state_file,
                         {.name = self_.name,
                          .socket_directory = self_.socket_directory,
                          .managers = cluster_.list_addresses(NodeRole::kManager),
                          .servers = cluster_.list_servers(),
                          .coordinators = cluster_.list_addresses(NodeRole::kCoordinator),
                          .revocations = revocations_->get_list()},
                         [this](const Error& error) { stop_with_error(error); });
    ExportListServer export_list(*loop_, *network_, self_.socket_directory.native(), *agent);
    run_loop([&](const InjectedFaults& faults) {
      if (faults.cut_paths.empty()) {
        fault_network->restore_paths();
      }
      for (const auto& [path, fault] : faults.cut_paths) {
        fault_network->cut_path(path, fault);
      }
    });
  }

  void run_coordinator() {
    const auto metadata = connect_metadata();
    const auto coordinator = get_or_throw(
        start_coordinator(*loop_, *network_, *metadata,
                          {.listen_address = self_.endpoints.front().get_listen_address(),
                           .servers = cluster_.list_servers(),
                           .managers = cluster_.list_addresses(NodeRole::kManager),
                           .get_busy_time = [this] { return loop_->get_busy_time(); },
                           .revocations = revocations_->get_list()}));
    run_loop();
  }

  void run_manager() {
    const auto metadata = connect_metadata();
    std::vector<NodeAddress> managers;
    for (const NodeEntry* node : cluster_.list_nodes(NodeRole::kManager)) {
      managers.push_back({node->name, node->get_api_endpoint().to_url()});
    }
    NodeProber prober(*loop_, config_);
    const auto manager = get_or_throw(
        start_manager(*loop_, *network_, *metadata,
                      {.name = self_.name,
                       .listen_address = self_.endpoints.front().get_listen_address(),
                       .api_url = self_.get_api_endpoint().to_url(),
                       .servers = cluster_.list_servers(),
                       .layout = cluster_.layout,
                       .initial_secret = generate_secret(),
                       .host_names = list_names(cluster_, NodeRole::kHost),
                       .coordinator_names = list_names(cluster_, NodeRole::kCoordinator),
                       .revocations = revocations_->get_list(),
                       .is_test_cluster = cluster_.is_test_cluster,
                       .has_rebuild_reserve = cluster_.has_rebuild_reserve,
                       .deletion_retention = cluster_.deletion_retention,
                       .list_probed_nodes = [&] { return prober.list_nodes(); },
                       .get_certificate_expiry = [this] { return certificate_->get_expiry(); },
                       .managers = managers,
                       .report_delay = cluster_.report_delay,
                       .is_granting = cluster_.is_granting}));
    const auto api_server = get_or_throw(
        start_api_server({.listen_address = self_.get_api_endpoint().get_listen_address(),
                          .tls = credentials_.get_cluster_files(),
                          .certificate = &*certificate_,
                          .revocations = revocations_->get_list(),
                          .managers = managers},
                         *manager, [this](Task task) { loop_->post(std::move(task)); }));
    run_loop();
  }

 private:
  using FaultHandler = std::function<void(const InjectedFaults&)>;

  std::unique_ptr<MetadataStore> connect_metadata() {
    return get_or_throw(create_etcd_store(
        *loop_, {.endpoints = cluster_.list_etcd_urls(), .tls = credentials_.get_etcd_files()}));
  }

  void create_socket_directory() {
    create_directory_tree(self_.socket_directory,
                          std::filesystem::perms(self_.has_group_access ? 0750 : 0700));
  }

  void stop_with_error(const Error& error) {
    fatal_error_ = error;
    loop_->stop();
  }

  /// Calls `apply_faults` in a test cluster only.
  void run_loop(const FaultHandler& apply_faults = [](const InjectedFaults&) {}) {
    std::unique_ptr<Listener> control_listener;
    if (cluster_.is_test_cluster) {
      create_socket_directory();
      apply_faults(load_injected_faults(config_));
      control_listener = get_or_throw(network_->listen_unix(
          get_control_socket_path(config_),
          [&](std::unique_ptr<Connection>) { apply_faults(load_injected_faults(config_)); }));
    }
    // A server's heap is mostly its index, and inspecting it would delay requests.
    std::optional<HeapTrimmer> heap_trimmer;
    if (self_.role != NodeRole::kServer) {
      heap_trimmer.emplace(*loop_);
    }
    spdlog::info("started as {}", get_role_name(self_.role));
    // Follows the `Timer::start_soon` in which an agent restores its exports.
    Timer readiness_timer(*loop_, [] { sd_notify(/*unset_environment=*/0, "READY=1"); });
    readiness_timer.start_after(0s);
    loop_->run();
    if (fatal_error_) {
      throw Failure("{}: {}", self_.name, fatal_error_->message);
    }
    spdlog::info("stopping");
  }

  /// First, so that it outlives every thread that logs.
  BackgroundLog log_;
  const NodeConfig& config_;
  const ClusterConfig& cluster_;
  const NodeEntry& self_;
  const CredentialPaths credentials_;
  std::unique_ptr<LinuxLoop> loop_;
  std::optional<RevocationKeeper> revocations_;
  std::optional<RenewableCertificate> certificate_;
  std::unique_ptr<Network> network_;
  std::optional<Error> fatal_error_;
};

}  // namespace

void run_node(const NodeConfig& config) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(config.self.name));
  spdlog::cfg::load_env_levels();
  switch (config.self.role) {
    case NodeRole::kEtcd:
      execute_etcd_member(config);
    case NodeRole::kManager:
      return NodeProcess(config).run_manager();
    case NodeRole::kServer:
      return NodeProcess(config).run_server();
    case NodeRole::kCoordinator:
      return NodeProcess(config).run_coordinator();
    case NodeRole::kHost:
      return NodeProcess(config).run_host();
  }
}

}  // namespace flowdisk
