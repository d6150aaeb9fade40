// Heartbeats: what this server knows about the health of its peers, and its read leases.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "server/health/device_watchdog.h"
#include "server/membership/peer_links.h"

namespace flowdisk {

struct PeerState {
  /// The latest reply of the process that the map names.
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
  /// Returns true for another server that is up in the map, but silent, crashed or unable to reach
  /// this one.
  bool is_suspected(ServerId server) const;
  Duration get_suspicion_age(ServerId server) const {
    return round_time_ - peers_[server].suspicion_time;
  }
  /// Returns true if the process that the map names has answered within the failure timeout.
  bool is_responsive(ServerId server) const;
  /// Lists the other servers that are up in the map.
  std::vector<ServerId> list_up_peers() const;
  /// Lists the other servers of which this process has answered no heartbeat, ascending.
  std::vector<ServerId> list_unanswered_peers() const;
  /// See `pb::OpenReply::sole_answered_incarnations`.
  std::vector<uint64_t> list_sole_answered_incarnations() const;
  /// Returns `compute_capacity_factors` for this server's store and the peers' latest replies.
  std::vector<double> list_capacity_factors() const;
  /// Returns an empty string while requests reach this server's device, and complete.
  const std::string& get_device_problem() const { return watchdog_.get_diagnosis().problem; }
  bool is_device_stuck() const { return watchdog_.get_diagnosis().is_stuck; }

  /// Reports that a request reached this server's connection and vanished.
  void record_dropped_request() { watchdog_.record_dropped_request(); }
  void forget_dropped_requests() { watchdog_.forget_dropped_requests(); }
  /// Reports whether this server's own probes go unanswered. A peer's report counts too.
  void set_drops_large_messages(bool value);
  /// See `PeerHeartbeat::dropping_server`.
  void set_dropping_peer(std::optional<ServerId> peer) { dropping_peer_ = peer; }

  /// Returns true if no later owner can have written to `group` before `time`. Otherwise asks the
  /// other members for a confirmation. None from before `start_time` counts.
  bool check_read_lease(const pb::Group& group, Time time, Time start_time);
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
  void handle_map();

 private:
  struct Peer : PeerState {
    /// From the map.
    std::optional<std::pair<bool, uint64_t>> process;
    bool needs_confirmation = false;
    /// The consecutive rounds in which it has answered heartbeats, but none of its own has arrived.
    int one_way_round_count = 0;
    /// The send time of the latest heartbeat that a read asked for.
    Time request_time = Time::min();
  };

  void send_heartbeats();
  void request_confirmations();
  pb::PeerMessage create_heartbeat() const;
  void handle_reply(ServerId server, const pb::PeerHeartbeatReply& reply);
  void handle_process_exit(ServerId server);

  const ServerContext context_;
  const Duration read_lease_;
  Callbacks callbacks_;
  PeerLinks links_;
  std::deque<Peer> peers_;
  /// Unlike `peers_`, it covers all processes of each server. The value is the incarnation of the
  /// answered heartbeats, or 0 if they had several.
  std::map<ServerId, uint64_t> answered_peers_;
  pb::PeerHeartbeatReply own_report_;
  std::optional<ServerId> dropping_peer_;
  /// When a peer's heartbeat last named this server in `dropping_server`.
  Time drop_report_time_ = Time::min();
  DeviceWatchdog watchdog_{context_};
  /// In this round of heartbeats.
  bool has_requested_map_ = false;
  Time round_time_ = context_.loop.now();
  Timer round_timer_{context_.loop, [this] { send_heartbeats(); }};
  Timer confirmation_timer_{context_.loop, [this] { request_confirmations(); }};
};

}  // namespace flowdisk
