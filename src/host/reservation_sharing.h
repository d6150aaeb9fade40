// Keeps the disks' parts of each aggregated reservation in line with their demand, without a
// manager. The hosts of a policy exchange their demands through one server
// (journal/aggregated-policies.md).
#pragma once

#include <map>
#include <set>

#include "host/disk_table.h"
#include "qos/reservation_division.h"

namespace flowdisk::host {

class ReservationSharing {
 public:
  ReservationSharing(HostContext& context, const DiskTable& disks);

  void handle_attachments_changed();

 private:
  struct Policy {
    double reservation = 0;
    /// Units per second of this host's active disks, in the latest round.
    std::map<DiskId, double> demands;
    /// From the server's latest answer.
    DemandSummary other_hosts;
    /// The disks whose shares the next answer sets.
    std::set<DiskId> waiting_disks;
    bool is_unsent = false;

    ReservationDivision compute_division() const;
  };

  void run_round();
  /// Returns false if no disk has a shared reservation.
  bool measure_demands();
  /// Raises the demands of `rising_disks_`, and sends them before the next round.
  void raise_demands();
  void record_demand(const AttachedDisk& disk, double demand);
  void send_demands();
  void handle_reply(const pb::PolicyDemands& reply);
  void apply_shares(Policy& policy);

  HostContext& context_;
  const DiskTable& disks_;
  /// By policy token. Only those with an active disk.
  std::map<std::string, Policy> policies_;
  Time round_time_;
  /// These have called `HostContext::request_share_increase`.
  std::set<DiskId> rising_disks_;
  Time next_raise_time_;
  Timer raise_timer_{context_.loop, [this] { raise_demands(); }};
  Timer timer_{context_.loop, [this] { run_round(); }};
};

}  // namespace flowdisk::host
