// Purges the deleted disks whose retention has ended, or whose space the pool needs.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "manager/catalog/catalog_writer.h"
#include "protocol/control.pb.h"

namespace flowdisk {

struct LeaderState;

class DiskPurger {
 public:
  explicit DiskPurger(LeaderState& state);

  /// Returns the Unix time in milliseconds at which the retention of the deleted `disk` ends. It
  /// must end on the calendar and on this leader's monotonic clock, so a wrong date purges nothing.
  int64_t get_purge_time_ms(const pb::DiskRecord& disk) const;
  /// Acts on the reply to a `DiskUsageRequest`.
  void handle_report(const pb::ServerReport& report);

 private:
  /// Tells a deletion from a later one of the recovered disk.
  using DeletionKey = std::pair<DiskId, int64_t>;

  void review_disks();
  Time get_retention_start(const pb::DiskRecord& disk) const;
  /// Returns the servers that have lacked space for long enough, in ascending order.
  std::vector<ServerId> update_shortages();
  /// Asks one of `full_servers`, in rotation, because some may hold no data of a deleted disk.
  void request_disk_usages(const std::vector<ServerId>& full_servers);
  /// Returns the deleted disks, oldest first.
  std::vector<const pb::DiskRecord*> list_disks() const;
  void plan_expired_purges(CatalogChange& change) const;
  void plan_space_purges(const pb::ServerReport& report, CatalogChange& change);
  void plan_purge(const pb::DiskRecord& disk, std::string_view reason, CatalogChange& change) const;

  LeaderState& state_;
  /// The last review before each deletion, or this leader's start.
  absl::flat_hash_map<DeletionKey, Time> retention_starts_;
  Time review_time_;
  /// Since when each nearly full server has been so.
  std::map<ServerId, Time> shortage_starts_;
  Time next_request_time_ = Time::min();
  ServerId last_requested_server_ = 0;
  /// Purged for space during the present shortages. Servers may still hold their data.
  std::vector<DiskId> purged_disks_;
  Timer review_timer_;
};

}  // namespace flowdisk
