#include "sim/runtime/network.h"

#include <algorithm>
#include <utility>

#include "sim/runtime/socket.h"

namespace flowdisk::sim {
namespace {

std::string format_unix_address(const std::string& path) { return "unix " + path; }

bool matches_filter(const LinkFilter& filter, const std::string& source,
                    const std::string& destination, std::optional<uint32_t> path,
                    TrafficClass traffic_class) {
  return (!filter.path || filter.path == path) &&
         filter.traffic_class.value_or(traffic_class) == traffic_class &&
         (filter.source.empty() || filter.source == source) &&
         (filter.destination.empty() || filter.destination == destination);
}

}  // namespace

class SimNetwork::SimListener final : public Listener {
 public:
  explicit SimListener(Task unbind) : unbind_(std::move(unbind)) {}
  ~SimListener() override { unbind_(); }

 private:
  Task unbind_;
};

SimNetwork::~SimNetwork() {
  for (const auto& socket : list_sockets()) {
    socket->unlink_peer();
  }
}

std::unique_ptr<SimNetworkInterface> SimNetwork::attach(SimProcess& process, Identity identity) {
  set_powered(process.get_machine(), true);
  return std::make_unique<SimNetworkInterface>(*this, process, std::move(identity));
}

SimNetwork::PartitionId SimNetwork::block_one_way(LinkFilter filter) {
  schedule_keepalive_timeout(next_partition_id_, filter);
  partitions_.push_back({next_partition_id_, std::move(filter)});
  return next_partition_id_++;
}

SimNetwork::PartitionId SimNetwork::block_both_ways(const LinkFilter& filter) {
  LinkFilter reversed = filter;
  std::swap(reversed.source, reversed.destination);
  partitions_.push_back({next_partition_id_, std::move(reversed)});
  return block_one_way(filter);
}

void SimNetwork::heal(PartitionId id) {
  std::erase_if(partitions_, [id](const Partition& partition) { return partition.id == id; });
  resume_streams();
}

void SimNetwork::heal_all() {
  partitions_.clear();
  resume_streams();
}

std::vector<std::shared_ptr<Socket>> SimNetwork::find_sockets(const LinkFilter& filter) {
  std::vector<std::shared_ptr<Socket>> sockets = list_sockets();
  std::erase_if(sockets, [&](const auto& socket) {
    const Route& route = socket->get_route();
    const TrafficClass traffic_class = socket->get_traffic_class();
    return route.is_unix || !(matches_filter(filter, route.local_machine, route.remote_machine,
                                             route.path, traffic_class) ||
                              matches_filter(filter, route.remote_machine, route.local_machine,
                                             route.path, traffic_class));
  });
  return sockets;
}

void SimNetwork::reset_connections(const LinkFilter& filter) {
  for (const auto& socket : find_sockets(filter)) {
    socket->reset();
  }
}

void SimNetwork::schedule_keepalive_timeout(PartitionId id, const LinkFilter& filter) {
  if (filter.min_packet_bytes > 0) {
    return;
  }
  simulation_.schedule_after(kKeepaliveTimeout, lifetime_.guard([this, id, filter] {
    if (std::ranges::count(partitions_, id, &Partition::id) == 0) {
      return;
    }
    for (const auto& socket : find_sockets(filter)) {
      if (socket->get_route().local_machine != socket->get_route().remote_machine) {
        socket->reset();
      }
    }
  }));
}

void SimNetwork::set_powered(const std::string& machine, bool is_powered) {
  const bool was_unpowered = std::erase(unpowered_machines_, machine) > 0;
  if (!is_powered) {
    unpowered_machines_.push_back(machine);
  } else if (was_unpowered) {
    resume_streams();
  }
}

void SimNetwork::set_address_assigned(const std::string& address, bool is_assigned) {
  std::erase(unassigned_addresses_, address);
  if (!is_assigned) {
    unassigned_addresses_.push_back(address);
  }
}

void SimNetwork::set_connects_hanging(const std::string& machine, bool is_hanging) {
  if (is_hanging) {
    hanging_machines_.push_back(machine);
  } else {
    std::erase(hanging_machines_, machine);
    resume_streams();
  }
}

bool SimNetwork::is_blocked(const std::string& source, const std::string& destination,
                            std::optional<uint32_t> path, TrafficClass traffic_class,
                            size_t packet_bytes) const {
  return std::ranges::find(unpowered_machines_, destination) != unpowered_machines_.end() ||
         (source != destination && std::ranges::any_of(partitions_, [&](const Partition& entry) {
            return packet_bytes >= entry.filter.min_packet_bytes &&
                   matches_filter(entry.filter, source, destination, path, traffic_class);
          }));
}

Result<std::unique_ptr<Listener>> SimNetwork::bind_address(SimNetworkInterface& interface,
                                                           const std::string& address,
                                                           Network::AcceptCallback on_accept) {
  if (std::ranges::count(unassigned_addresses_, address) > 0) {
    return make_error(ErrorCode::kNotFound, "address '{}' is not assigned", address);
  }
  Binding& binding = bindings_[address];
  if (binding.interface != nullptr || interface.is_detached_) {
    return make_error(ErrorCode::kConflict, "address '{}' is in use", address);
  }
  binding = {interface.machine_, &interface,
             std::make_shared<Network::AcceptCallback>(std::move(on_accept))};
  return std::make_unique<SimListener>(
      lifetime_.guard([this, address, callback = std::weak_ptr(binding.on_accept)] {
        if (Binding& current = bindings_[address]; current.on_accept == callback.lock()) {
          current.interface = nullptr;
          current.on_accept.reset();
        }
      }));
}

Duration SimNetwork::enqueue_bytes(const std::string& machine, size_t byte_count) {
  const auto entry = slow_machines_.find(machine);
  if (entry == slow_machines_.end()) {
    return {};
  }
  auto& [conditions, end_time] = entry->second;
  end_time = std::max(end_time, simulation_.now());
  if (conditions.bytes_per_second > 0) {
    end_time += Duration(byte_count * 1'000'000'000 / conditions.bytes_per_second);
  }
  return end_time - simulation_.now() +
         simulation_.get_random().generate_duration(conditions.latency);
}

std::string SimNetwork::find_machine(const std::string& address) const {
  const auto binding = bindings_.find(address);
  return binding != bindings_.end() ? binding->second.machine
                                    : address.substr(0, address.rfind(':'));
}

void SimNetwork::register_socket(const std::shared_ptr<Socket>& socket) {
  if (sockets_.size() == sockets_.capacity()) {
    std::erase_if(sockets_, [](const auto& entry) { return entry.expired(); });
    sockets_.reserve(2 * sockets_.size());
  }
  sockets_.push_back(socket);
}

std::vector<std::shared_ptr<Socket>> SimNetwork::list_sockets() {
  std::vector<std::shared_ptr<Socket>> sockets;
  for (const auto& entry : sockets_) {
    if (auto socket = entry.lock()) {
      sockets.push_back(std::move(socket));
    }
  }
  return sockets;
}

void SimNetwork::detach(SimNetworkInterface& interface, CrashKind kind) {
  if (std::exchange(interface.is_detached_, true)) {
    return;
  }
  if (kind == CrashKind::kPowerLoss) {
    set_powered(interface.machine_, false);
  }
  for (auto& [address, binding] : bindings_) {
    if (binding.interface == &interface) {
      binding.interface = nullptr;
      binding.on_accept.reset();
    }
  }
  for (const auto& socket : list_sockets()) {
    if (socket->get_interface() == &interface &&
        (kind != CrashKind::kProcessExit || !socket->pass_to_holder())) {
      socket->close(kind == CrashKind::kProcessExit || socket->get_route().is_unix);
    }
  }
}

void SimNetwork::resume_streams() {
  for (const auto& socket : list_sockets()) {
    socket->resume_after_partition();
  }
}

SimNetworkInterface::SimNetworkInterface(SimNetwork& network, SimProcess& process,
                                         Identity identity)
    : network_(network),
      machine_(process.get_machine()),
      owner_id_(process.get_owner_id()),
      cpu_(process.get_simulation().get_cpu(machine_)),
      identity_(std::move(identity)),
      ipc_(network.ipc_paths_, process),
      stream_retention_(*this, process) {
  if (network.options_.retains_streams) {
    ipc_.set_stream_retention(stream_retention_);
  }
  process.add_crash_observer(
      lifetime_.guard([this](CrashKind kind) { network_.detach(*this, kind); }));
}

void SimNetworkInterface::queue_handshake(std::shared_ptr<Socket> socket) {
  handshakes_.push_back(std::move(socket));
  if (handshakes_.size() == 1) {
    start_handshake();
  }
}

void SimNetworkInterface::start_handshake() {
  while (!handshakes_.empty() && handshakes_.front()->is_abandoned()) {
    handshakes_.front()->finish_handshake();
    handshakes_.pop_front();
  }
  if (!handshakes_.empty()) {
    network_.simulation_.schedule_after(network_.options_.handshake_cost, lifetime_.guard([this] {
      handshakes_.front()->finish_handshake();
      handshakes_.pop_front();
      start_handshake();
    }),
                                        owner_id_);
  }
}

Result<std::unique_ptr<Listener>> SimNetworkInterface::listen(const std::string& address,
                                                              LinkKind /*kind*/,
                                                              AcceptCallback on_accept) {
  return network_.bind_address(*this, address, std::move(on_accept));
}

Result<std::unique_ptr<Listener>> SimNetworkInterface::listen_unix(const std::string& path,
                                                                   AcceptCallback on_accept) {
  return network_.bind_address(*this, format_unix_address(path), std::move(on_accept));
}

std::unique_ptr<Connection> SimNetworkInterface::connect(const std::string& address,
                                                         const ConnectOptions& options) {
  return Socket::connect(*this,
                         {.address = address,
                          .local_machine = machine_,
                          .remote_machine = network_.find_machine(address),
                          .path = options.path,
                          .is_data_link = options.kind == LinkKind::kData},
                         options.peer);
}

std::vector<std::shared_ptr<Socket>> SimNetworkInterface::list_held_sockets(
    const std::string& path) const {
  std::vector<std::shared_ptr<Socket>> sockets = network_.list_sockets();
  std::erase_if(sockets, [address = format_unix_address(path)](const auto& socket) {
    return !socket->is_held() || socket->get_route().address != address;
  });
  return sockets;
}

std::unique_ptr<Connection> SimNetworkInterface::connect_unix(
    const std::string& path, const std::optional<std::string>& process_name) {
  return Socket::connect(*this,
                         {.address = format_unix_address(path),
                          .is_unix = true,
                          .client_process = process_name.value_or(identity_.name)},
                         {});
}

}  // namespace flowdisk::sim
