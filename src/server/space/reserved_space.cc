#include "server/space/reserved_space.h"

#include "placement/striping.h"

namespace flowdisk {

uint64_t count_layer_bytes(const BlockStore& store, GroupId group, DiskId disk,
                           uint32_t first_layer) {
  uint64_t byte_count = 0;
  store.visit_layer_bytes(group, disk, [&](DiskId owner, LayerId layer, uint64_t layer_bytes) {
    byte_count += owner == disk && layer >= first_layer ? layer_bytes : 0;
    return owner == disk;
  });
  return byte_count;
}

void ReservedSpace::set_reservation(const pb::SpaceReservation& reservation) {
  const bool is_first = reservations_.empty();
  const pb::SpaceReservation previous =
      std::exchange(reservations_[reservation.disk()], reservation);
  for (const auto& predecessor : previous.predecessors()) {
    if (const auto entry = successors_.find(predecessor.disk());
        entry != successors_.end() && entry->second == reservation.disk()) {
      successors_.erase(entry);
    }
  }
  for (const auto& predecessor : reservation.predecessors()) {
    successors_[predecessor.disk()] = reservation.disk();
  }
  if (previous.size_bytes() != reservation.size_bytes() ||
      previous.first_layer() != reservation.first_layer() ||
      previous.predecessors_size() != reservation.predecessors_size()) {
    for (auto& [id, group] : groups_) {
      add_to_totals(group, -1);
      group.reserved_bytes +=
          count_reserved_bytes(reservation, id) - count_reserved_bytes(previous, id);
      count_written_bytes(reservation, id, group);
      add_to_totals(group, 1);
    }
  }
  if (reservation.size_bytes() == 0) {
    reservations_.erase(reservation.disk());
  }
  if (is_first || reservations_.empty()) {
    handle_map();
  }
}

void ReservedSpace::handle_map() {
  absl::btree_map<GroupId, Group> previous_groups = std::exchange(groups_, {});
  totals_ = {};
  const pb::ClusterMap& map = maps_.get_map();
  for (int id = 0; id < map.groups_size() && !reservations_.empty(); ++id) {
    const bool is_home = is_home_server(map.groups(id), maps_.get_own_id());
    if (!is_home && !is_staying_member(map, map.groups(id), maps_.get_own_id())) {
      continue;
    }
    Group& group = groups_[id];
    // A dropped copy gets no new data before the next map.
    if (const auto previous = previous_groups.find(id);
        previous != previous_groups.end() &&
        (previous->second.written_bytes == 0 || store_.has_extents(id))) {
      group = std::move(previous->second);
    } else {
      for (const auto& [disk, reservation] : reservations_) {
        group.reserved_bytes += count_reserved_bytes(reservation, id);
        count_written_bytes(reservation, id, group);
      }
    }
    group.is_home = is_home;
    add_to_totals(group, 1);
  }
}

void ReservedSpace::record_change(GroupId group, DiskId disk) {
  if (reservations_.contains(disk)) {
    changed_partitions_.emplace(group, disk);
  }
  if (const auto successor = successors_.find(disk); successor != successors_.end()) {
    changed_partitions_.emplace(group, successor->second);
  }
}

uint64_t ReservedSpace::count_inherited_bytes() {
  update_counts();
  uint64_t byte_count = 0;
  for (const auto& [id, group] : groups_) {
    for (const auto& [disk, written_bytes] : group.disk_bytes) {
      if (const pb::SpaceReservation& reservation = reservations_.at(disk);
          !reservation.predecessors().empty()) {
        byte_count +=
            written_bytes -
            std::min(written_bytes, count_layer_bytes(store_, id, disk, reservation.first_layer()));
      }
    }
  }
  return byte_count;
}

uint64_t ReservedSpace::get_unwritten_bytes(GroupId group) {
  update_counts();
  const auto entry = groups_.find(group);
  return entry != groups_.end() ? entry->second.reserved_bytes - entry->second.written_bytes : 0;
}

uint64_t ReservedSpace::count_reserved_bytes(const pb::SpaceReservation& reservation,
                                             GroupId id) const {
  const pb::ClusterMap& map = maps_.get_map();
  return Striping(reservation.placement_seed(), map.groups_size(), map.stripe_bytes())
      .count_group_bytes(id, reservation.size_bytes());
}

void ReservedSpace::count_written_bytes(const pb::SpaceReservation& reservation, GroupId id,
                                        Group& group) {
  const DiskId disk = reservation.disk();
  uint64_t byte_count = count_layer_bytes(store_, id, disk, reservation.first_layer());
  for (const auto& predecessor : reservation.predecessors()) {
    byte_count += count_layer_bytes(store_, id, predecessor.disk(), predecessor.first_layer());
  }
  // Two layers hold one sector until the lower one is collected.
  byte_count = std::min(byte_count, count_reserved_bytes(reservation, id));
  group.written_bytes += byte_count - std::exchange(group.disk_bytes[disk], byte_count);
  if (byte_count == 0) {
    group.disk_bytes.erase(disk);
  }
}

void ReservedSpace::add_to_totals(const Group& group, int sign) {
  const uint64_t unwritten_bytes = sign * (group.reserved_bytes - group.written_bytes);
  totals_.unwritten_bytes += unwritten_bytes;
  totals_.unwritten_home_bytes += group.is_home ? unwritten_bytes : 0;
  totals_.written_bytes += sign * group.written_bytes;
}

const ReservedSpace::Totals& ReservedSpace::update_counts() {
  if (changed_partitions_.empty()) {
    return totals_;
  }
  for (const auto& [id, disk] : changed_partitions_) {
    const auto group = groups_.find(id);
    const auto reservation = reservations_.find(disk);
    if (group != groups_.end() && reservation != reservations_.end()) {
      add_to_totals(group->second, -1);
      count_written_bytes(reservation->second, id, group->second);
      add_to_totals(group->second, 1);
    }
  }
  changed_partitions_.clear();
  return totals_;
}

}  // namespace flowdisk
