// Owns the accepted connections, and routes each frame to the service that its sender may use.
#pragma once

#include <map>
#include <memory>

#include "forwarding/forwarder.h"
#include "server/device/policy_demand_table.h"
#include "server/limits/ledger_service.h"
#include "server/membership/membership.h"
#include "server/requests/io_service.h"

namespace flowdisk {

class ConnectionTable {
 public:
  ConnectionTable(const ServerContext& context, Network& network, IoService& io,
                  PeerMonitor& monitor, SpeedMonitor& speed, Membership& membership);
  ~ConnectionTable();

  void add_connection(std::unique_ptr<Connection> accepted);
  void handle_map() { ledgers_.handle_map(); }
  void handle_fences(GroupId group) { ledgers_.handle_fences(group); }
  /// Sends a `pb::ServerNotice` to every host.
  void notify_all_hosts() { notify_hosts_since(Time::min()); }
  /// The same for the connections that have recently sent a frame.
  void notify_active_hosts();
  /// The same with the first frame after a host's next request with a deadline, or a forwarder's
  /// next request.
  void invalidate_load_notices() { ++load_version_; }
  /// Counts the hosts that have a direct connection.
  uint32_t count_hosts() const;
  /// See `HostSurvey`.
  HostReach survey_hosts(Time start_time);

 private:
  using SharedConnection = std::shared_ptr<InboundConnection>;

  void notify_hosts_since(Time frame_time);
  /// Uses the host's most recently active connection, if it has one.
  void send_to_host(const std::string& host_name, const pb::ClientMessage& message);
  void update_load_notice(InboundConnection& connection, const Frame& request) const;
  void handle_error(uint64_t id, const Error& error);
  void resume_frames(uint64_t id);
  Result<> handle_frame(uint64_t id, const SharedConnection& connection, Frame& frame);
  Result<> handle_client_message(uint64_t id, const SharedConnection& connection,
                                 const pb::ClientMessage& message);
  void answer_audit(InboundConnection& connection, pb::ClientMessage message);
  void cancel_resent_requests(const InboundConnection& route, const pb::ResendNotice& notice);
  Result<> handle_peer_message(const SharedConnection& connection, pb::PeerMessage& message,
                               const Payload& payload);
  /// Closes the least recently active connection of a host that has too many.
  void limit_connections(const std::string& host_name);
  void close_connection(uint64_t id);
  /// Returns false for an idle direct connection of a host, which only TCP keepalive closes.
  static bool is_frame_expected(const InboundConnection& connection);
  void close_silent_connections();

  const ServerContext context_;
  IoService& io_;
  PeerMonitor& monitor_;
  SpeedMonitor& speed_;
  Membership& membership_;
  Forwarder forwarder_;
  PolicyDemandTable policy_demands_{context_.loop};
  LedgerService ledgers_{context_.loop, context_.maps, context_.access};
  std::map<uint64_t, SharedConnection> connections_;
  uint64_t next_id_ = 0;
  uint64_t activity_count_ = 0;
  uint64_t load_version_ = 0;
  Timer sweep_timer_{context_.loop, [this] { close_silent_connections(); }};
};

}  // namespace flowdisk
