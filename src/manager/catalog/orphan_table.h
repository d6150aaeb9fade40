// The disks that servers hold data of, but that a metadata restore has left without a record.
#pragma once

#include "manager/peers/peer_table.h"
#include "manager/pool/pool_monitor.h"

namespace flowdisk {

class OrphanTable {
 public:
  /// Only a restore creates orphans, so no server is scanned unless `is_restored`.
  OrphanTable(EventLoop& loop, const Catalog& catalog, PeerTable& peers, const PoolMonitor& pool,
              bool is_restored);

  /// The server's latest report stays in use until its next one.
  void schedule_scan(const std::string& server);
  void schedule_all_scans();
  void handle_report(const std::string& server, const pb::OrphanReport& report);

  /// Combines the servers' latest reports.
  std::map<DiskId, pb::Orphan> collect_orphans() const;
  /// Fails unless current reports cover every group.
  Result<> check_scans_complete() const;
  /// Returns true if each server has a current report, unless its store is lost or removed. Groups
  /// may then be unavailable.
  bool has_scanned_every_store() const;
  /// Returns what the scans so far know of any disk. All layers of a deleted one are released.
  pb::LayerState get_layer_state(DiskId disk) const;
  /// Returns the snapshots from which an orphan descends.
  std::set<DiskLayer> list_orphan_ancestors() const;

 private:
  struct Scan {
    /// The scan is complete when `report` answers this request.
    uint64_t request_id = 0;
    /// Those of which the server had a complete copy at the request, in ascending order.
    std::vector<GroupId> groups;
    pb::OrphanReport report;
  };

  /// Scans each server again that has finished copying groups since its scan.
  void rescan_servers();

  void send_request();
  bool has_current_report(const std::string& server) const;

  const Catalog& catalog_;
  PeerTable& peers_;
  const PoolMonitor& pool_;
  const bool is_restored_;
  NameMap<Scan> scans_;
  absl::flat_hash_map<DiskId, pb::LayerState> layer_states_;
  std::set<std::string> unasked_servers_;
  std::set<DiskId> queried_orphans_;
  uint64_t request_count_ = 0;
  Timer request_timer_;
  Timer rescan_timer_;
};

}  // namespace flowdisk
