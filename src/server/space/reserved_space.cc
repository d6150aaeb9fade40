#include "server/space/reserved_space.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "placement/reserved_bytes.h"
#include "protocol/metadata_keys.h"

namespace flowdisk {
namespace {

/// Together these bound the delay of requests, and the count's share of the loop.
constexpr size_t kSliceLookupCount = 512;
constexpr Duration kSliceInterval = 5ms;
constexpr Duration kRoundInterval = 200ms;

}  // namespace

ReservedSpace::ReservedSpace(EventLoop& loop, MetadataStore& metadata, const BlockStore& store,
                             const MapReplica& maps, Task on_counted)
    : store_(store),
      maps_(maps),
      on_counted_(std::move(on_counted)),
      log_(loop, metadata, kSpaceReservationPrefix,
           {.on_entry = std::bind_front(&ReservedSpace::apply_entry, this),
            .on_caught_up = [this] { handle_caught_up(); }}),
      slice_timer_(loop, [this] { count_slice(); }) {}

double ReservedSpace::get_unwritten_bytes(GroupId group) const {
  const auto entry = groups_.find(group);
  return entry != groups_.end() ? entry->second.unwritten_bytes : 0;
}

void ReservedSpace::apply_entry(const MetadataEntry& entry) {
  pb::SpaceReservation reservation;
  if (!absl::SimpleAtoi(entry.key.substr(kSpaceReservationPrefix.size()), &read_sequence_) ||
      !reservation.ParseFromString(entry.value) || reservation.size_bytes() > kMaxDiskBytes) {
    spdlog::error("ignoring the malformed space reservation at key {}", entry.key);
    return;
  }
  if (reservations_.empty()) {
    update_groups();
  }
  const DiskId disk = reservation.disk();
  for (auto previous = disk == 0 ? reservations_.begin() : reservations_.find(disk);
       previous != reservations_.end() && (disk == 0 || previous->first == disk);
       previous = reservations_.erase(previous)) {
    add_reservation(previous->second, -1);
  }
  if (reservation.size_bytes() > 0) {
    add_reservation(reservation, 1);
    reservations_[disk] = std::move(reservation);
  }
}

void ReservedSpace::add_reservation(const pb::SpaceReservation& reservation, double sign) {
  for (auto& [id, group] : groups_) {
    const double bytes = sign * count_unwritten_bytes(reservation, id);
    group.unwritten_bytes = std::max(0.0, group.unwritten_bytes + bytes);
    if (id == next_group_ && reservation.disk() < next_disk_) {
      partial_bytes_ = std::max(0.0, partial_bytes_ + bytes);
    }
  }
}

void ReservedSpace::handle_caught_up() {
  if (std::exchange(counted_sequence_, read_sequence_) == read_sequence_) {
    return;
  }
  if (reservations_.empty()) {
    slice_timer_.cancel();
    groups_.clear();
    next_group_ = 0;
    next_disk_ = 0;
    partial_bytes_ = 0;
    peak_used_bytes_ = previous_peak_used_bytes_ = 0;
  } else {
    peak_used_bytes_ = std::max(peak_used_bytes_, store_.get_space_usage().used_bytes);
    if (!slice_timer_.is_pending()) {
      slice_timer_.start_after(kRoundInterval);
    }
  }
  update_totals();
  on_counted_();
}

double ReservedSpace::count_unwritten_bytes(const pb::SpaceReservation& reservation,
                                            GroupId group) const {
  uint64_t unwritten_bytes = count_reserved_bytes(maps_.get_map(), reservation, group);
  store_.visit_layer_bytes(group, reservation.disk(),
                           [&](DiskId disk, LayerId layer, uint64_t bytes) {
                             if (disk == reservation.disk() && layer >= reservation.first_layer()) {
                               // Two layers may hold one sector for some seconds.
                               unwritten_bytes -= std::min(bytes, unwritten_bytes);
                             }
                             return disk == reservation.disk();
                           });
  return kReservedMetadataFactor * static_cast<double>(unwritten_bytes);
}

void ReservedSpace::update_groups() {
  const pb::ClusterMap& map = maps_.get_map();
  auto previous_groups = std::exchange(groups_, {});
  for (int id = 0; id < map.groups_size(); ++id) {
    const bool is_home = is_home_server(map.groups(id), maps_.get_own_id());
    if (is_home || is_staying_member(map, map.groups(id), maps_.get_own_id())) {
      groups_[id] = {is_home, reservations_.empty() ? 0 : previous_groups[id].unwritten_bytes};
    }
  }
}

void ReservedSpace::update_totals() {
  unwritten_bytes_ = unwritten_home_bytes_ = 0;
  for (const auto& [id, group] : groups_) {
    unwritten_bytes_ += group.unwritten_bytes;
    unwritten_home_bytes_ += group.is_home ? group.unwritten_bytes : 0;
  }
}

void ReservedSpace::count_slice() {
  if (next_group_ == 0 && next_disk_ == 0) {
    update_groups();
  }
  peak_used_bytes_ = std::max(peak_used_bytes_, store_.get_space_usage().used_bytes);
  size_t lookup_count = 0;
  for (auto group = groups_.lower_bound(next_group_); group != groups_.end(); ++group) {
    next_group_ = group->first;
    for (auto entry = reservations_.lower_bound(next_disk_); entry != reservations_.end();
         ++entry) {
      if (++lookup_count > kSliceLookupCount) {
        next_disk_ = entry->first;
        slice_timer_.start_after(kSliceInterval);
        return;
      }
      partial_bytes_ += count_unwritten_bytes(entry->second, next_group_);
    }
    group->second.unwritten_bytes = std::exchange(partial_bytes_, 0);
    next_disk_ = 0;
  }
  finish_round();
}

void ReservedSpace::finish_round() {
  next_group_ = 0;
  update_totals();
  previous_peak_used_bytes_ = std::exchange(peak_used_bytes_, 0);
  slice_timer_.start_after(kRoundInterval);
}

/// A trim of a reserved disk lowers the used bytes at once, and must not open its room to others.
double ReservedSpace::get_freed_bytes() const {
  const uint64_t peak_bytes = std::max(peak_used_bytes_, previous_peak_used_bytes_);
  return peak_bytes == 0
             ? 0
             : static_cast<double>(peak_bytes -
                                   std::min(peak_bytes, store_.get_space_usage().used_bytes));
}

}  // namespace flowdisk
