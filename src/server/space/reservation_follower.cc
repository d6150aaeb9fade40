#include "server/space/reservation_follower.h"

#include <spdlog/spdlog.h>

namespace flowdisk {
namespace {

constexpr Duration kPollInterval = 1s;
/// For the holds of a manager that has failed. Above the time that a snapshot may wait.
constexpr Duration kHoldTimeout = 60s;

}  // namespace

void ReservationFollower::handle_map() {
  context_.data_limit.get_reserved_space().handle_map();
  if (context_.maps.has_joined() && !std::exchange(is_started_, true)) {
    poll_timer_.start_soon();
  }
}

void ReservationFollower::handle_request(const pb::SpaceHoldRequest& request) {
  if (!is_started_) {
    return;
  }
  requests_.push_back(request);
  if (poll_timer_.is_pending()) {
    poll_timer_.start_soon();
  }
}

void ReservationFollower::read_page() {
  metadata_.read(cursor_.get_page(),
                 lifetime_.guard([this, request_count = requests_.size()](
                                     const Result<std::vector<MetadataEntry>>& entries) {
                   handle_page(entries, request_count);
                 }));
}

void ReservationFollower::handle_page(const Result<std::vector<MetadataEntry>>& entries,
                                      size_t request_count) {
  if (!entries) {
    requests_.clear();
    return poll_timer_.start_after(kPollInterval);
  }
  for (const MetadataEntry& entry : *entries) {
    apply_entry(entry);
  }
  if (cursor_.advance_page(*entries)) {
    return poll_timer_.start_soon();
  }
  for (auto next = holds_.begin(); next != holds_.end();) {
    const uint64_t id = next->first;
    if (next->second.expiry <= context_.loop.now()) {
      remove_hold(id);
    }
    next = holds_.upper_bound(id);
  }
  for (; request_count > 0; --request_count, requests_.pop_front()) {
    const pb::SpaceHoldRequest& request = requests_.front();
    request.reservations().empty() ? remove_hold(request.id()) : add_hold(request);
  }
  poll_timer_.start_after(requests_.empty() ? kPollInterval : Duration::zero());
}

void ReservationFollower::apply_entry(const MetadataEntry& entry) {
  pb::SpaceReservation reservation;
  if (!reservation.ParseFromString(entry.value) || reservation.size_bytes() > kMaxDiskBytes) {
    spdlog::error("ignoring the malformed space reservation at key {}", entry.key);
    return;
  }
  const DiskId disk = reservation.disk();
  if (disk == 0) {
    for (const auto& [key, ended] : std::exchange(reservations_, {})) {
      update_disk(key.first);
    }
    return;
  }
  if (reservation.size_bytes() == 0) {
    reservations_.erase({disk, 0});
  } else {
    reservations_[{disk, 0}] = std::move(reservation);
  }
  update_disk(disk);
}

void ReservationFollower::add_hold(const pb::SpaceHoldRequest& request) {
  const double previous_bytes = context_.data_limit.compute_headroom_bytes();
  Hold& hold = holds_[request.id()];
  hold.expiry = context_.loop.now() + kHoldTimeout;
  for (const pb::SpaceReservation& reservation : request.reservations()) {
    reservations_[{reservation.disk(), request.id()}] = reservation;
    update_disk(hold.disks.emplace_back(reservation.disk()));
  }
  pb::ControlMessage message;
  pb::SpaceHoldReply& reply = *message.mutable_space_hold_reply();
  reply.set_request_id(request.id());
  reply.set_free_bytes(std::max(0.0, previous_bytes));
  reply.set_needed_bytes(
      std::max(0.0, previous_bytes - context_.data_limit.compute_headroom_bytes()));
  // No other disk gets `ENOSPC` for a reservation that is refused.
  if (reply.needed_bytes() > reply.free_bytes()) {
    remove_hold(request.id());
  }
  send_reply_(message);
}

void ReservationFollower::remove_hold(uint64_t id) {
  if (const auto hold = holds_.extract(id)) {
    for (const DiskId disk : hold.mapped().disks) {
      reservations_.erase({disk, id});
      update_disk(disk);
    }
  }
}

void ReservationFollower::update_disk(DiskId disk) {
  pb::SpaceReservation total;
  total.set_disk(disk);
  for (auto entry = reservations_.lower_bound({disk, 0});
       entry != reservations_.end() && entry->first.first == disk; ++entry) {
    total.set_size_bytes(std::max(total.size_bytes(), entry->second.size_bytes()));
    total.set_first_layer(std::max(total.first_layer(), entry->second.first_layer()));
    total.set_placement_seed(entry->second.placement_seed());
    if (total.predecessors().empty()) {
      *total.mutable_predecessors() = entry->second.predecessors();
    }
  }
  context_.data_limit.get_reserved_space().set_reservation(total);
}

}  // namespace flowdisk
