// Makes the servers read new space reservations at once, and knows whether they have.
#pragma once

#include "manager/peers/peer_table.h"
#include "manager/pool/pool_monitor.h"

namespace flowdisk {

class SpaceReservationFeed {
 public:
  SpaceReservationFeed(EventLoop& loop, Catalog& catalog, PeerTable& peers,
                       const PoolMonitor& pool);

  /// Returns the sum of the sizes of the disks with reserved space.
  uint64_t get_reserved_bytes() const { return reserved_bytes_; }
  /// Returns true once the report of each server that is up reflects every change of a reservation.
  bool is_acknowledged() const;

 private:
  void handle_disk_changed(const pb::DiskRecord* before, const pb::DiskRecord* after);
  void send_notices();

  const Catalog& catalog_;
  PeerTable& peers_;
  const PoolMonitor& pool_;
  uint64_t reserved_bytes_ = 0;
  Timer notice_timer_;
};

}  // namespace flowdisk
