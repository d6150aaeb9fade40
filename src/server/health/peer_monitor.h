// Heartbeats: what this server knows about the health of its neighbors, and its read leases.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "placement/neighborhood.h"
#include "placement/space_balance.h"
#include "server/health/device_watchdog.h"
#include "server/membership/peer_links.h"

namespace flowdisk {

struct PeerState {
  /// The latest reply of the process that the map names. Only a status if it is no neighbor.
  pb::PeerHeartbeatReply reply;
  /// The peer is suspected from this time on, unless it answers first.
  Time suspicion_time;
  Time reply_time = Time::min();
  /// Of the first of the consecutive replies that have a `device_problem`.
  Time problem_time;
  /// The arrival and the sender of the peer's latest own heartbeat.
  Time heartbeat_time = Time::min();
  uint64_t heartbeat_incarnation = 0;
  /// The send time of the latest heartbeat after which the peer had no newer map than this server.
  Time confirmation_time = Time::min();
  /// The servers that the peer suspects.
  std::vector<ServerId> suspects;
  /// Its machine has refused a connection, or another process has answered, since the latest reply.
  bool has_exited = false;
  /// When its heartbeat last named this server in `dropping_server`.
  Time drop_report_time = Time::min();
};

/// Unlike `PeerState`, this is about whichever process answers for a server.
struct PeerContact {
  Time reply_time = Time::min();
  /// See `pb::PeerHeartbeatReply::can_commit`.
  std::optional<bool> can_commit;
  /// Of the latest map that it has reported or was sent.
  Epoch map_epoch = 0;
  /// This server is its parent in the `ServerTree`.
  bool is_child = false;
};

class PeerMonitor {
 public:
  struct Callbacks {
    /// Runs with every round of heartbeats, and when a suspicion arises.
    Task on_health_update;
    Task on_confirmation;
  };

  PeerMonitor(const ServerContext& context, Network& network, Duration read_lease,
              Callbacks callbacks);

  PeerLinks& get_links() { return links_; }
  const PeerState& get_peer(ServerId server) const { return peers_[server]; }
  PeerContact& get_contact(ServerId server) { return contacts_[server]; }
  const Neighborhood& get_neighborhood() const { return neighborhood_; }
  /// Ascending.
  const std::vector<ServerId>& get_neighbors() const { return neighbors_; }
  /// Returns the start of the latest round of heartbeats.
  Time get_round_time() const { return round_time_; }
  /// Returns true for a neighbor that is up in the map, but silent, crashed or unable to reach this
  /// server.
  bool is_suspected(ServerId server) const;
  /// Returns true if the process that the map names has answered within the failure timeout.
  bool is_responsive(ServerId server) const;
  /// Lists the neighbors that are up in the map.
  std::vector<ServerId> list_up_neighbors() const;
  /// Lists the other servers of which this process has answered no heartbeat, ascending.
  std::vector<ServerId> list_unanswered_peers() const;
  /// See `pb::OpenReply::sole_answered_incarnations`.
  std::vector<uint64_t> list_sole_answered_incarnations() const;
  /// Returns `compute_capacity_factors` for this server's store and the peers' latest replies.
  std::vector<double> list_capacity_factors() const;
  /// Indexed by server. Zero for a server that is down.
  std::vector<ServerSpace> list_spaces() const;
  /// Returns an empty string while requests reach this server's device, and complete.
  const std::string& get_device_problem() const { return watchdog_.get_diagnosis().problem; }
  bool is_device_stuck() const { return watchdog_.get_diagnosis().is_stuck; }

  /// Reports that a request reached this server's connection and vanished.
  void record_dropped_request() { watchdog_.record_dropped_request(); }
  void forget_dropped_requests() { watchdog_.forget_dropped_requests(); }
  /// See `PeerHeartbeat::dropping_server`.
  void set_dropping_peer(std::optional<ServerId> peer) { dropping_peer_ = peer; }
  void set_parent(std::optional<ServerId> parent) { parent_ = parent; }

  /// Returns true if no later owner can have written to a group before `time`. Otherwise asks its
  /// other members, `partners`, for a confirmation. None from before `start_time` counts.
  bool check_read_lease(std::span<const ServerId> partners, Time time, Time start_time);
  /// Records that the store's durable position now covers a host's write.
  void record_durable_write() { context_.positions.record_durable_write(); }
  /// Copies the known durable positions into `map`. Returns true if one has grown.
  bool record_positions(pb::ClusterMap& map) const;
  /// Returns the highest durable position that a peer or etcd has for the process that the map
  /// names.
  StorePosition get_witnessed_position() const;

  /// Returns the fields that other services contribute to the answers to heartbeats.
  pb::PeerHeartbeatReply& get_own_report() { return own_report_; }
  const pb::PeerHeartbeatReply& get_own_report() const { return own_report_; }
  pb::PeerHeartbeatReply answer_heartbeat(ServerId sender, const pb::PeerHeartbeat& heartbeat);
  /// See `pb::StatusTable`.
  pb::PeerHeartbeatReply create_status(ServerId server) const;
  void adopt_status(ServerId server, const pb::PeerHeartbeatReply& status);
  void offer_map_difference(ServerId sender, const pb::MapDifference& difference);
  void handle_map();

 private:
  struct Peer : PeerState {
    /// From the map.
    std::optional<std::pair<bool, uint64_t>> process;
    bool is_neighbor = false;
    /// A process that the map does not name has sent a heartbeat.
    bool has_seen_successor = false;
    /// Until then, its first connections may still be opening.
    Time connection_deadline = Time::min();
    bool needs_confirmation = false;
    /// The consecutive rounds in which it has answered heartbeats, but none of its own has arrived.
    int one_way_round_count = 0;
    /// The send time of the latest heartbeat that a read asked for.
    Time request_time = Time::min();
  };

  void send_heartbeats();
  /// See `kBlockServerCount`.
  bool should_record_block() const;
  void request_confirmations();
  pb::PeerMessage create_heartbeat() const;
  pb::PeerHeartbeatReply create_own_reply() const;
  void handle_reply(ServerId server, const pb::PeerHeartbeatReply& reply);
  void handle_process_exit(ServerId server);

  const ServerContext context_;
  const Duration read_lease_;
  Callbacks callbacks_;
  PeerLinks links_;
  Neighborhood neighborhood_{context_.maps.get_map()};
  std::vector<ServerId> neighbors_;
  std::deque<Peer> peers_;
  std::deque<PeerContact> contacts_;
  /// Unlike `peers_`, it covers all processes of each server. The value is the incarnation of the
  /// answered heartbeats, or 0 if they had several.
  std::map<ServerId, uint64_t> answered_peers_;
  pb::PeerHeartbeatReply own_report_;
  std::optional<ServerId> dropping_peer_;
  std::optional<ServerId> parent_;
  /// A difference has not applied since the latest map.
  bool needs_whole_map_ = false;
  DeviceWatchdog watchdog_{context_};
  /// These two are for this round of heartbeats.
  bool records_block_ = false;
  bool has_requested_map_ = false;
  Time round_time_ = context_.loop.now();
  Timer round_timer_{context_.loop, [this] { send_heartbeats(); }};
  Timer confirmation_timer_{context_.loop, [this] { request_confirmations(); }};
};

}  // namespace flowdisk
