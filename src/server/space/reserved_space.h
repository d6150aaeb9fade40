// The room that this server keeps for the unwritten sectors of the disks with reserved space.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/space.pb.h"
#include "server/membership/map_replica.h"
#include "server/membership/metadata_log.h"

namespace flowdisk {

/// Counts a changed reservation at once, and all of them again in rounds, a slice at a time.
/// Between two rounds the result is too high and never too low: data that a reserved disk has
/// written counts twice, and space that any disk has freed still counts.
class ReservedSpace {
 public:
  /// `on_counted` runs whenever `get_sequence` gets a value or changes.
  ReservedSpace(EventLoop& loop, MetadataStore& metadata, const BlockStore& store,
                const MapReplica& maps, Task on_counted);

  MetadataLog& get_log() { return log_; }
  /// Returns the sequence of the last counted entry. No value until the whole log is counted.
  std::optional<uint64_t> get_sequence() const { return counted_sequence_; }
  /// For the groups of which this server is a home server or stays a member. Includes metadata.
  double get_unwritten_bytes() const { return unwritten_bytes_ + get_freed_bytes(); }
  double get_unwritten_home_bytes() const { return unwritten_home_bytes_ + get_freed_bytes(); }
  double get_unwritten_bytes(GroupId group) const;

 private:
  struct Group {
    bool is_home = false;
    double unwritten_bytes = 0;
  };

  void apply_entry(const MetadataEntry& entry);
  /// `sign` is 1 or -1.
  void add_reservation(const pb::SpaceReservation& reservation, double sign);
  void handle_caught_up();
  double count_unwritten_bytes(const pb::SpaceReservation& reservation, GroupId group) const;
  /// Makes `groups_` follow the map.
  void update_groups();
  void update_totals();
  void count_slice();
  void finish_round();
  double get_freed_bytes() const;

  const BlockStore& store_;
  const MapReplica& maps_;
  Task on_counted_;
  MetadataLog log_;
  absl::btree_map<DiskId, pb::SpaceReservation> reservations_;
  uint64_t read_sequence_ = 0;
  std::optional<uint64_t> counted_sequence_;

  absl::btree_map<GroupId, Group> groups_;
  double unwritten_bytes_ = 0;
  double unwritten_home_bytes_ = 0;
  /// The round's position, and its sum over the earlier disks of that group.
  GroupId next_group_ = 0;
  DiskId next_disk_ = 0;
  double partial_bytes_ = 0;
  /// The most that the store used at any slice of this round, and of the previous one. 0 without
  /// reservations.
  uint64_t peak_used_bytes_ = 0;
  uint64_t previous_peak_used_bytes_ = 0;
  Timer slice_timer_;
};

}  // namespace flowdisk
