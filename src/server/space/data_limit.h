// Decides when hosts must refuse new data for this server, so that a rebuild and the disks with
// reserved space have room.
#pragma once

#include "server/membership/map_replica.h"
#include "server/space/reserved_space.h"
#include "store/block_store.h"

namespace flowdisk {

/// The limit applies to the groups of which this server is a home server. The copies that it holds
/// as a substitute use the room above the limit, so a failover does not lower the pool's free
/// space. A copy counts once it has caught up, as it does not count while its server is down.
/// Reserved space counts like data.
class DataLimit {
 public:
  /// Without `is_enabled`, the limit is the store's capacity.
  DataLimit(EventLoop& loop, const BlockStore& store, const MapReplica& maps, bool is_enabled)
      : loop_(loop), store_(store), maps_(maps), is_enabled_(is_enabled) {}

  /// Returns false while the limit is the store's capacity, whatever `set_share` says.
  bool has_rebuild_reserve() const { return is_enabled_ && !is_first_pool_version(); }
  /// Sets the limit as a share of the store's capacity.
  void set_share(double share) { share_ = has_rebuild_reserve() ? share : 1; }
  /// Sets the space that the groups will take once they are copied, apart from the unwritten
  /// reserved space. New data must not use it up.
  void set_needed_bytes(double needed_bytes);
  /// `estimate` returns the bytes that a catch-up will free in a group.
  void set_outdated_bytes_source(Callback<uint64_t(GroupId)> estimate) {
    estimate_outdated_bytes_ = std::move(estimate);
  }
  double get_share() const { return share_; }
  ReservedSpace& get_reserved_space() { return reserved_; }
  /// Returns the store's usage as if the disks with reserved space were fully written.
  SpaceUsage get_committed_usage();
  /// Returns the share of the store's capacity that counts towards the limit. `needs_full_copy`
  /// omits the groups that have yet to catch up, whose data may have been trimmed since.
  double compute_home_share(bool needs_full_copy = false);
  /// Returns the new data that the server still accepts.
  uint64_t compute_free_bytes() {
    return static_cast<uint64_t>(std::max(0.0, compute_headroom_bytes()));
  }
  /// The same, but negative beyond the limit.
  double compute_headroom_bytes();
  /// Called for every reply, so it is cheap.
  bool is_reached();

 private:
  /// Release 0.1.0 had no limit, so its pools refuse no data before their first finalization.
  bool is_first_pool_version() const;
  /// Returns the data that trims have freed during this server's absence, as far as the store's
  /// reserve can take as much new data until the catch-up.
  uint64_t compute_outdated_bytes(const SpaceUsage& usage);

  EventLoop& loop_;
  const BlockStore& store_;
  const MapReplica& maps_;
  const bool is_enabled_;
  ReservedSpace reserved_{store_, maps_};
  Callback<uint64_t(GroupId)> estimate_outdated_bytes_;
  double share_ = 1;
  double needed_bytes_ = 0;
  bool was_reached_ = false;
  Time expiry_ = Time::min();
};

}  // namespace flowdisk
