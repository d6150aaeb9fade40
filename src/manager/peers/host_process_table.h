// What the leader knows about the agent processes behind each host's name.
#pragma once

#include <string>

#include "manager/peers/peer_table.h"

namespace flowdisk {

class HostProcessTable {
 public:
  HostProcessTable(PeerTable& peers, uint64_t leader_epoch)
      : peers_(peers), leader_epoch_(leader_epoch) {}

  /// Sends the `pb::HostConnection`, which must precede the connection's attachments.
  void handle_host_connected(const std::string& host);
  void handle_confirmation(const std::string& host, const pb::HostConnection& connection);
  /// Returns true if `host` is connected, and its agent is of a later release than 0.3.0.
  bool has_upgraded_agent(const std::string& host) const;
  void set_holder_problem(const std::string& host, const std::string& problem);
  /// Returns what the latest connection of `host` has reported, or an empty string.
  std::string get_holder_problem(const std::string& host) const;

 private:
  struct Host {
    pb::HostConnection connection;
    std::string holder_problem;
  };

  PeerTable& peers_;
  const uint64_t leader_epoch_;
  NameMap<Host> hosts_;
};

}  // namespace flowdisk
