// What the leader knows about the agent processes behind each host's name.
#pragma once

#include <string>

#include "manager/peers/peer_table.h"

namespace flowdisk {

class HostProcessTable {
 public:
  /// `stored_numbers` are those under `kHostConnectionPrefix`.
  HostProcessTable(Leadership& leadership, const Catalog& catalog, PeerTable& peers,
                   const NameMap<uint64_t>& stored_numbers);

  /// Sends the `pb::HostConnection`, which must precede the connection's attachments.
  void handle_host_connected(const std::string& host);
  void handle_confirmation(const std::string& host, const pb::HostConnection& connection);
  /// Records that the process of the latest connection may serve the disks of `host`.
  void confirm_connection(const std::string& host);
  /// Returns true if the metadata was restored, and no process of `host` has connected since.
  bool is_absent_since_restore(const std::string& host) const;
  /// Returns true if `host` is connected, and its agent is of a later release than 0.3.0.
  bool has_upgraded_agent(const std::string& host) const;
  void set_holder_problem(const std::string& host, const std::string& problem);
  /// Returns what the latest connection of `host` has reported, or an empty string.
  std::string get_holder_problem(const std::string& host) const;

 private:
  struct Host {
    pb::HostConnection connection;
    bool has_returned_connection = false;
    std::string holder_problem;
  };

  void commit_numbers();

  Leadership& leadership_;
  const Catalog& catalog_;
  PeerTable& peers_;
  NameMap<Host> hosts_;
  std::set<std::string> uncommitted_hosts_;
  bool is_committing_ = false;
  Lifetime lifetime_;
};

}  // namespace flowdisk
