#include "node/node_process.h"

#include <openssl/rand.h>
#include <pthread.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <ctime>
#include <future>
#include <set>

#include "api/api_server.h"
#include "base/page_pool.h"
#include "config/certificate_authority.h"
#include "config/failure.h"
#include "coordinator/coordinator.h"
#include "host/export_list_server.h"
#include "host/host_agent.h"
#include "libvirt/link_directory.h"
#include "linux/files/file_allocation.h"
#include "linux/files/file_operations.h"
#include "linux/files/file_storage.h"
#include "linux/files/state_file.h"
#include "linux/loop/heap_trimmer.h"
#include "linux/loop/memory_limit.h"
#include "linux/network/path_fault_network.h"
#include "linux/network/peer_process.h"
#include "linux/network/socket_network.h"
#include "linux/process_description.h"
#include "manager/manager.h"
#include "metadata/etcd_store.h"
#include "node/background_log.h"
#include "node/etcd_member.h"
#include "node/guest_files.h"
#include "node/holder_process.h"
#include "node/injected_faults.h"
#include "node/node_prober.h"
#include "node/replay_log_storage.h"
#include "node/revocation_replica.h"
#include "node/socket_guard.h"
#include "server/storage_server.h"
#include "store/format.h"

namespace flowdisk {
namespace {

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

constexpr int kSecretBytes = 32;
/// An agent's few deep connections move in batches, so its loop limits the rate long before it is
/// saturated. Further threads only take cores from the VMs. See journal/agent-speed.md.
constexpr OffloadThreshold kHostOffloadThreshold{.utilization = 0.5};
constexpr uint32_t kMaxHostThreadCount = 3;
/// Below this utilization, a server's threads add CPU time and no throughput. See
/// journal/server-cpu-at-fleet-rates.md.
constexpr OffloadThreshold kServerOffloadThreshold{.utilization = 0.97};

std::string generate_secret() {
  std::string secret(kSecretBytes, '\0');
  FLOWDISK_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(secret.data()), kSecretBytes) == 1);
  return secret;
}

/// Returns the first 60 bits of the kernel's random boot id, or 0. Containers share it.
uint64_t read_boot_id() {
  std::string text = get_boot_id();
  std::erase(text, '-');
  return std::strtoull(text.substr(0, 15).c_str(), nullptr, 16);
}

std::vector<std::string> list_names(const ClusterConfig& cluster, NodeRole role) {
  std::vector<std::string> names;
  for (const NodeEntry* node : cluster.list_nodes(role)) {
    names.push_back(node->name);
  }
  return names;
}

/// A server starts threads under load, and RLIMIT_DATA and strict overcommit count their whole
/// stacks. A few of the usual 8 MiB would take what `MemoryLimit` leaves to buffers and the index.
constexpr size_t kServerStackBytes = kMiB;

void set_default_stack_bytes(size_t byte_count) {
  pthread_attr_t attributes;
  FLOWDISK_CHECK(pthread_attr_init(&attributes) == 0 &&
                 pthread_attr_setstacksize(&attributes, byte_count) == 0 &&
                 pthread_setattr_default_np(&attributes) == 0);
  pthread_attr_destroy(&attributes);
}

class NodeProcess {
 public:
  explicit NodeProcess(const NodeConfig& config)
      : socket_holder_(start_socket_holder(config.self)),
        config_(config),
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
    std::vector<TlsFiles> etcd_files;
    if (self_.role != NodeRole::kHost) {
      etcd_files = {credentials_.get_etcd_files()};
    }
    certificate_.emplace(*loop_, credentials_.get_cluster_files(), etcd_files);
    NetworkConfig network_config{.tls = credentials_.get_cluster_files(),
                                 .certificate = &*certificate_,
                                 .revocations = revocations_->get_list(),
                                 .is_data_encrypted = !cluster_.is_data_plaintext,
                                 .priority_dscp = cluster_.priority_dscp,
                                 .unix_socket_mode = self_.has_group_access ? 0660U : 0600U,
                                 .socket_holder = socket_holder_.get()};
    if (self_.io_thread_count) {
      network_config.io_thread_count = *self_.io_thread_count;
    } else if (self_.role == NodeRole::kManager) {
      // Waking a thread costs more than a control message does (journal/manager-control-loop.md).
      network_config.io_thread_count = 0;
    } else if (self_.role == NodeRole::kHost) {
      network_config.io_thread_count =
          std::min(network_config.io_thread_count, kMaxHostThreadCount);
    }
    if (self_.role == NodeRole::kHost) {
      network_config.offload_threshold = kHostOffloadThreshold;
    } else if (self_.role == NodeRole::kServer) {
      network_config.offload_threshold = kServerOffloadThreshold;
    }
    if (self_.has_group_access) {
      socket_guard_.emplace(geteuid(), self_.socket_directory);
      socket_guard_timer_.emplace(*loop_, [this] { check_unix_clients(); }).start_soon();
      network_config.admit_unix_client = std::bind_front(&NodeProcess::admit_unix_client, this);
    }
    network_ = get_or_throw(create_socket_network(*loop_, network_config));
  }

  /// Returns the size of the device's prefix in which `store`, which has no limits yet, takes
  /// overwrites and trims.
  static uint64_t compute_needed_bytes(const BlockStore& store, uint64_t device_bytes) {
    // Twice the segments that do not count as capacity.
    constexpr uint64_t kReserveSegmentCount = 16;
    return static_cast<uint64_t>(store.get_space_usage().get_used_share() * device_bytes) +
           kReserveSegmentCount * store::choose_geometry(device_bytes).segment_bytes;
  }

  /// Returns `StoreLimits::writable_bytes` and `ServerConfig::device_warning`.
  std::pair<uint64_t, std::string> allocate_device(uint64_t device_bytes,
                                                   uint64_t needed_bytes = 0) const {
    const std::optional<uint64_t> prefix_bytes =
        get_or_throw(find_writable_prefix(self_.device, needed_bytes));
    // The servers of a test cluster share one file system, which their files may exceed.
    if (cluster_.is_test_cluster) {
      return {prefix_bytes.value_or(device_bytes), ""};
    }
    std::string warning;
    if (const Result<> allocated = allocate_file(self_.device, prefix_bytes); !allocated) {
      warning = allocated.error().message + "; the server stops if the file system becomes full";
    } else if (prefix_bytes) {
      warning = fmt::format(
          "the file system of '{}' has room for only {} of its {} bytes, and the server uses no "
          "more; free space and restart it",
          self_.device.string(), *prefix_bytes, device_bytes);
    }
    if (!warning.empty()) {
      spdlog::warn("{}", warning);
    }
    return {prefix_bytes.value_or(device_bytes), warning};
  }

  uint32_t count_local_servers() const {
    return std::ranges::count_if(
        cluster_.list_nodes(NodeRole::kServer), [&](const NodeEntry* node) {
          return node->endpoints.front().host == self_.endpoints.front().host;
        });
  }

  void run_server() {
    create_directory_tree(self_.device.parent_path());
    const bool has_threads = self_.io_thread_count.value_or(get_default_io_thread_count()) > 0;
    const auto storage = get_or_throw(
        open_file_storage(*loop_, self_.device, self_.device_size.value_or(0),
                          has_threads ? std::optional(StorageOffloadThreshold{}) : std::nullopt));
    const uint64_t device_bytes = storage->get_size();
    auto [writable_bytes, device_warning] = allocate_device(device_bytes);
    const auto metadata = connect_metadata();
    // Two host names with one port share the wildcard address.
    std::set<std::string> addresses;
    for (const Endpoint& endpoint : self_.endpoints) {
      addresses.insert(endpoint.get_listen_address());
    }
    const MemoryLimit memory(count_local_servers());
    std::unique_ptr<StorageServer> server;
    bool is_prefix_final = false;
    const auto get_store_limits = [&] {
      // The first call follows the recovery of the store, which tells the size of its data.
      if (server && !std::exchange(is_prefix_final, true)) {
        const uint64_t needed_bytes =
            std::min(device_bytes, compute_needed_bytes(*server->get_store(), device_bytes));
        if (needed_bytes > writable_bytes) {
          writable_bytes = allocate_device(device_bytes, needed_bytes).first;
        }
      }
      const uint64_t memory_bytes = memory.compute_available_bytes();
      limit_page_pool(memory_bytes / 16);
      return StoreLimits{memory_bytes, writable_bytes};
    };
    server = start_storage_server(*loop_, *network_, *storage, *metadata,
                                  {.name = self_.name,
                                   .listen_addresses = {addresses.begin(), addresses.end()},
                                   .addresses = self_.describe_server().addresses,
                                   .boot_id = read_boot_id(),
                                   .managers = cluster_.list_addresses(NodeRole::kManager),
                                   .device_model = self_.device_model,
                                   .scrub_period = cluster_.scrub_period,
                                   .leave_timeout = cluster_.leave_timeout,
                                   .read_lease = cluster_.read_lease,
                                   .device_warning = device_warning,
                                   .has_rebuild_reserve = cluster_.has_rebuild_reserve,
                                   .get_store_limits = get_store_limits,
                                   .get_busy_time = [this] { return loop_->get_busy_time(); },
                                   .get_cpu_time = read_thread_cpu_time,
                                   .revocations = revocations_->get_list()},
                                  [this](const Error& error) { stop_with_error(error); });
    loop_->set_delay_tolerance([&] { return server->compute_delay_tolerance(); });
    loop_->handle_signal(SIGTERM, [&] { server->prepare_stop([this] { loop_->stop(); }); });
    run_loop([&](const InjectedFaults& faults) {
      if (self_.device_model) {
        server->set_model_speed(faults.device_speed);
      }
    });
    if (std::optional<MetadataTransaction> transaction = server->create_final_transaction()) {
      // Closes the connections, so that the failover does not wait for etcd.
      server.reset();
      // A thread has one loop, and this one's would acknowledge further writes.
      std::async(std::launch::async, [&] { commit_on_new_loop(*transaction); }).get();
    }
  }

  void run_host() {
    create_directory_tree(self_.state_directory);
    create_socket_directory();
    const Path state_path = self_.state_directory / "host.state";
    const auto state_file =
        get_or_throw(open_state_file(*loop_, state_path, self_.socket_directory));
    const ReplayLogStorage replay_storage(self_.state_directory, self_.socket_directory);
    const auto fault_network =
        cluster_.is_test_cluster ? create_path_fault_network(*loop_, *network_) : nullptr;
    const auto agent =
        start_host_agent(*loop_, fault_network ? *fault_network : *network_, *state_file,
                         {.name = self_.name,
                          .socket_directory = self_.socket_directory,
                          .managers = cluster_.list_addresses(NodeRole::kManager),
                          .servers = cluster_.list_servers(),
                          .coordinators = cluster_.list_addresses(NodeRole::kCoordinator),
                          .revocations = revocations_->get_list(),
                          .is_process_running = is_process_running,
                          .guest_links = create_guest_links(),
                          .replay_log = replay_storage.load_config(),
                          .describe_process = describe_process},
                         [this](const Error& error) { stop_with_error(error); });
    Timer directory_timer(*loop_, [&] {
      directory_timer.start_after(1s);
      try {
        create_socket_directory();
      } catch (const Failure& failure) {
        // Each export reports its missing socket.
        spdlog::debug("{}", failure.what());
      }
    });
    directory_timer.start_after(1s);
    Timer heartbeat_timer(*loop_, [&] {
      heartbeat_timer.start_after(kAgentHeartbeatInterval);
      socket_holder_->record_heartbeat();
      socket_holder_->check_process();
      agent->set_holder_problem(socket_holder_->get_problem());
    });
    heartbeat_timer.start_after(0s);
    agent_ = agent.get();
    loop_->set_delay_tolerance([this] { return agent_->compute_delay_tolerance(); });
    ExportListServer export_list(*loop_, *network_, self_.socket_directory.native(), *agent);
    run_loop([&](const InjectedFaults& faults) {
      if (faults.cut_paths.empty()) {
        fault_network->restore_paths();
      }
      for (const auto& [path, fault] : faults.cut_paths) {
        fault_network->cut_path(path, fault);
      }
    });
    replay_storage.save_final_records(agent->encode_replay_log());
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

  std::unique_ptr<MetadataStore> connect_metadata() { return connect_metadata(*loop_); }

  std::unique_ptr<MetadataStore> connect_metadata(LinuxLoop& loop) {
    return get_or_throw(create_etcd_store(
        loop, {.endpoints = cluster_.list_etcd_urls(), .tls = credentials_.get_etcd_files()}));
  }

  void commit_on_new_loop(const MetadataTransaction& transaction) {
    const auto loop = get_or_throw(create_linux_loop());
    const auto metadata = connect_metadata(*loop);
    Result<int64_t> revision;
    // Each attempt uses the next member.
    for (size_t attempt = 0; attempt < cluster_.list_etcd_urls().size(); ++attempt) {
      metadata->commit(transaction, [&](Result<int64_t> result) {
        revision = std::move(result);
        loop->stop();
      });
      loop->run();
      if (revision) {
        return;
      }
    }
    spdlog::warn("cannot record the store's last position: {}", revision.error().message);
  }

  void check_unix_clients() {
    socket_guard_->remove_closed_clients();
    socket_guard_timer_->start_after(1s);
  }

  bool admit_unix_client(const std::string& path, int socket) {
    ucred peer{.uid = static_cast<uid_t>(-1)};
    socklen_t size = sizeof(peer);
    getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
    const auto entry = agent_ != nullptr ? agent_->find_export(path) : pb::ExportList::Export();
    const std::string& disk = entry.disk_name();
    const Path pid_link = libvirt::get_pid_link_path(disk);
    const DiskAccess access =
        disk.empty() ? DiskAccess()
                     : DiskAccess{libvirt::is_pid_link_current(pid_link) ? pid_link : Path(),
                                  config_.directory / "access" / disk,
                                  entry.has_guest(),
                                  entry.previous_writer_process(),
                                  entry.exempt_processes(),
                                  libvirt::get_linked_socket(disk) == path};
    const Result<> admitted = socket_guard_->admit_client(path, socket, peer, access);
    if (!admitted && loop_->now() >= next_refusal_log_time_) {
      next_refusal_log_time_ = loop_->now() + 1s;
      spdlog::warn("{}", admitted.error().message);
    }
    return admitted.has_value();
  }

  void create_socket_directory() {
    const std::filesystem::perms permissions{self_.has_group_access ? 0750U : 0700U};
    create_directory_tree(self_.socket_directory, permissions);
    // It may date from a start without socket_group_access. Another owner keeps its own mode.
    std::error_code error;
    std::filesystem::permissions(self_.socket_directory, permissions,
                                 std::filesystem::perm_options::add, error);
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
    Timer readiness_timer(*loop_, [this] {
      const auto notify_systemd = [] { sd_notify(/*unset_environment=*/0, "READY=1"); };
      agent_ != nullptr ? agent_->run_after_exports(notify_systemd) : notify_systemd();
    });
    readiness_timer.start_after(0s);
    loop_->run();
    if (socket_holder_) {
      socket_holder_->prepare_exit();
    }
    if (fatal_error_) {
      throw Failure("{}: {}", self_.name, fatal_error_->message);
    }
    spdlog::info("stopping");
  }

  const std::unique_ptr<SocketHolder> socket_holder_;
  /// It outlives every thread that logs.
  BackgroundLog log_;
  const NodeConfig& config_;
  const ClusterConfig& cluster_;
  const NodeEntry& self_;
  const CredentialPaths credentials_;
  std::unique_ptr<LinuxLoop> loop_;
  std::optional<RevocationReplica> revocations_;
  std::optional<RenewableCertificate> certificate_;
  std::unique_ptr<Network> network_;
  std::optional<Error> fatal_error_;
  /// Valid while a host's loop runs.
  HostAgent* agent_ = nullptr;
  /// These two exist with `socket_group_access`.
  std::optional<SocketGuard> socket_guard_;
  std::optional<Timer> socket_guard_timer_;
  Time next_refusal_log_time_;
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
      set_default_stack_bytes(kServerStackBytes);
      return NodeProcess(config).run_server();
    case NodeRole::kCoordinator:
      return NodeProcess(config).run_coordinator();
    case NodeRole::kHost:
      return NodeProcess(config).run_host();
  }
}

}  // namespace flowdisk
