// The number of clients of each export, as the connected hosts report it.
#pragma once

#include <set>

#include "manager/peers/peer_table.h"
#include "protocol/catalog.pb.h"

namespace flowdisk {

class ClientTable {
 public:
  explicit ClientTable(PeerTable& peers) : peers_(peers) {}

  void handle_host_connected(const std::string& host);
  void handle_host_disconnected(const std::string& host) { hosts_.erase(host); }
  void handle_report(const std::string& host, const pb::ClientReport& report);

  /// Asks each of `hosts` for a new report. Returns the request's identifier.
  uint64_t request_reports(const std::vector<std::string>& hosts);
  /// Returns nothing unless `host` is connected and has reported since the request `request_id`.
  std::optional<uint32_t> find_client_count(const std::string& host, DiskId disk,
                                            uint64_t request_id = 0) const;
  bool has_vhost_user_client(const pb::DiskRecord& disk) const;

 private:
  struct Host {
    /// The latest request that precedes the connection or that the host has answered.
    uint64_t request_id = 0;
    bool has_reported = false;
    std::map<DiskId, uint32_t> client_counts;
    std::set<DiskId> vhost_user_disks;
  };

  PeerTable& peers_;
  NameMap<Host> hosts_;
  uint64_t last_request_id_ = 0;
};

}  // namespace flowdisk
