// A network of TCP-like streams between named machines, and Unix sockets.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "runtime/network.h"
#include "sim/runtime/ipc.h"
#include "sim/runtime/link.h"
#include "sim/runtime/process.h"
#include "sim/runtime/stream_retention.h"

namespace flowdisk::sim {

class Socket;
class SimNetworkInterface;

struct NetworkOptions {
  /// One way.
  DurationRange latency{40us, 60us};
  DurationRange unix_latency{5us, 10us};
  /// Gives the processes that attach from now on a socket holder for their NBD connections.
  /// Without one, a crash is that of an agent together with its holder.
  bool retains_streams = false;
  /// The transmit rate of each process. 0 means unlimited.
  uint64_t bytes_per_second = 0;
  /// The bytes that a connection has in flight or unread before the sender gets backpressure.
  size_t window_bytes = 2 * kMiB;
  /// The probability that a delivery is split at a random byte.
  double split_probability = 0.1;
  /// The probability that a flush, and with it the rest of its stream, is delayed by `stall`.
  double stall_probability = 0;
  DurationRange stall{1ms, 3s};
  /// The probability that the bytes of one flush on a data link are sent again after a later
  /// flush. Senders queue whole frames, so this duplicates frames. The first flush is exempt.
  double duplicate_probability = 0;
  /// The delay before a stream resumes after the end of a partition.
  DurationRange retransmission_delay{1ms, 200ms};
  /// The CPU time of a TLS handshake at each end. Each process performs one at a time, beside its
  /// event loop. One core needs about 1 ms.
  Duration handshake_cost{};
};

/// A slow network stack: one FIFO queue for all bytes that a machine sends or receives.
struct MachineConditions {
  /// Added in each direction.
  DurationRange latency{};
  /// 0 means unlimited.
  uint64_t bytes_per_second = 0;
};

/// Selects traffic in one direction. An empty machine name matches every machine.
struct LinkFilter {
  std::string source;
  std::string destination;
  /// If set, matches only the connections with this `ConnectOptions::path`.
  std::optional<uint32_t> path;
  /// If set, matches only the connections whose opener has set this class.
  std::optional<TrafficClass> traffic_class;
  /// Matches a stream from its first packet of this size on, as when the MTUs differ.
  size_t min_packet_bytes = 0;
};

/// Must outlive its interfaces. A listener may use any address; an address that never had a
/// listener belongs to the machine that its host part names.
class SimNetwork {
 public:
  using PartitionId = uint64_t;

  explicit SimNetwork(Simulation& simulation, NetworkOptions options = {})
      : simulation_(simulation), options_(options) {}
  ~SimNetwork();

  /// Returns the `Network` of `process`, which peers authenticate as `identity`. Marks the machine
  /// as powered on.
  std::unique_ptr<SimNetworkInterface> attach(SimProcess& process, Identity identity);

  /// Changes take effect at once.
  NetworkOptions& get_options() { return options_; }
  void set_machine_conditions(const std::string& machine, MachineConditions conditions) {
    slow_machines_[machine].conditions = conditions;
  }
  Link& get_link(const std::string& machine) { return links_[machine]; }

  /// Silently holds the matching traffic, as TCP does under total packet loss.
  PartitionId block_one_way(LinkFilter filter);
  PartitionId block_both_ways(const LinkFilter& filter);
  void heal(PartitionId id);
  void heal_all();
  /// Both ends of each connection that matches in either direction get a reset. Bytes in flight
  /// are lost.
  void reset_connections(const LinkFilter& filter);
  /// A machine without power neither receives nor refuses. After power returns, it resets the
  /// connections of its former processes when they receive bytes.
  void set_powered(const std::string& machine, bool is_powered);
  /// While an address is unassigned, no process can start to listen on it.
  void set_address_assigned(const std::string& address, bool is_assigned);
  /// While set, the new connections that `machine` initiates are neither accepted nor refused.
  void set_connects_hanging(const std::string& machine, bool is_hanging);

  bool is_blocked(const std::string& source, const std::string& destination,
                  std::optional<uint32_t> path = {},
                  TrafficClass traffic_class = TrafficClass::kDefault,
                  size_t packet_bytes = 0) const;
  /// The payload bytes that all connections except Unix sockets have sent.
  uint64_t get_sent_bytes() const { return sent_bytes_; }
  /// The connections, except on Unix sockets, that have reached a listener.
  uint64_t get_handshake_count() const { return handshake_count_; }

 private:
  friend class Socket;
  friend class SimNetworkInterface;
  class SimListener;

  struct Binding {
    std::string machine;
    /// Null while nothing listens.
    SimNetworkInterface* interface = nullptr;
    std::shared_ptr<Network::AcceptCallback> on_accept;
  };
  struct Partition {
    PartitionId id;
    LinkFilter filter;
  };
  struct SlowMachine {
    MachineConditions conditions;
    Time queue_end_time;
  };

  /// Queues `byte_count` bytes in the network stack of `machine`, and returns their delay there.
  Duration enqueue_bytes(const std::string& machine, size_t byte_count);
  Result<std::unique_ptr<Listener>> bind_address(SimNetworkInterface& interface,
                                                 const std::string& address,
                                                 Network::AcceptCallback on_accept);
  std::string find_machine(const std::string& address) const;
  void register_socket(const std::shared_ptr<Socket>& socket);
  std::vector<std::shared_ptr<Socket>> list_sockets();
  void detach(SimNetworkInterface& interface, CrashKind kind);
  void resume_streams();
  /// TCP keepalive: resets the connections that match `filter` after `kKeepaliveTimeout`, if the
  /// partition `id` lasts until then.
  void schedule_keepalive_timeout(PartitionId id, const LinkFilter& filter);
  std::vector<std::shared_ptr<Socket>> find_sockets(const LinkFilter& filter);

  Simulation& simulation_;
  NetworkOptions options_;
  absl::btree_map<std::string, Binding> bindings_;
  IpcNamespace ipc_paths_;
  std::vector<Partition> partitions_;
  absl::btree_map<std::string, SlowMachine> slow_machines_;
  std::map<std::string, Link> links_;
  std::vector<std::string> unpowered_machines_;
  std::vector<std::string> hanging_machines_;
  std::vector<std::string> unassigned_addresses_;
  std::vector<std::weak_ptr<Socket>> sockets_;
  PartitionId next_partition_id_ = 1;
  uint64_t sent_bytes_ = 0;
  uint64_t handshake_count_ = 0;
  Lifetime lifetime_;
};

class SimNetworkInterface final : public Network {
 public:
  SimNetworkInterface(SimNetwork& network, SimProcess& process, Identity identity);
  ~SimNetworkInterface() override { network_.detach(*this, CrashKind::kProcessExit); }

  Result<std::unique_ptr<Listener>> listen(const std::string& address, LinkKind kind,
                                           AcceptCallback on_accept) override;
  /// All machines share one namespace of socket paths.
  Result<std::unique_ptr<Listener>> listen_unix(const std::string& path,
                                                AcceptCallback on_accept) override;
  std::unique_ptr<Connection> connect(const std::string& address,
                                      const ConnectOptions& options) override;
  /// The listener sees `process_name` as its peer, or else the name of this interface's identity.
  std::unique_ptr<Connection> connect_unix(const std::string& path,
                                           const std::optional<std::string>& process_name = {});
  /// Returns the connections to `path` that have outlived their process.
  std::vector<std::shared_ptr<Socket>> list_held_sockets(const std::string& path) const;
  Ipc* get_ipc() override { return &ipc_; }
  IpcNamespace& get_ipc_paths() const { return network_.ipc_paths_; }

 private:
  friend class SimNetwork;
  friend class Socket;

  /// Calls `socket->finish_handshake()` after the earlier handshakes and its own.
  void queue_handshake(std::shared_ptr<Socket> socket);
  void start_handshake();

  SimNetwork& network_;
  std::string machine_;
  Simulation::OwnerId owner_id_;
  Cpu& cpu_;
  Identity identity_;
  SimIpc ipc_;
  SimStreamRetention stream_retention_;
  bool is_detached_ = false;
  Time transmit_end_time_;
  /// The first is in progress.
  std::deque<std::shared_ptr<Socket>> handshakes_;
  Lifetime lifetime_;
};

}  // namespace flowdisk::sim
