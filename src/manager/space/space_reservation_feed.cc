#include "manager/space/space_reservation_feed.h"

namespace flowdisk {

SpaceReservationFeed::SpaceReservationFeed(EventLoop& loop, Catalog& catalog, PeerTable& peers,
                                           const PoolMonitor& pool)
    : catalog_(catalog),
      peers_(peers),
      pool_(pool),
      notice_timer_(loop, [this] { send_notices(); }) {
  catalog.add_observer([this](auto* before, auto* after) { handle_disk_changed(before, after); });
}

void SpaceReservationFeed::handle_disk_changed(const pb::DiskRecord* before,
                                               const pb::DiskRecord* after) {
  const pb::DiskRecord& old_disk = before != nullptr ? *before : pb::DiskRecord::default_instance();
  const pb::DiskRecord& new_disk = after != nullptr ? *after : pb::DiskRecord::default_instance();
  reserved_bytes_ +=
      new_disk.space_reservation().size_bytes() - old_disk.space_reservation().size_bytes();
  if (new_disk.space_reservation_sequence() != old_disk.space_reservation_sequence()) {
    notice_timer_.start_soon();
  }
}

void SpaceReservationFeed::send_notices() {
  pb::ControlMessage message;
  message.mutable_space_reservation_notice();
  for (const std::string& server : peers_.list_names(Role::kServer)) {
    peers_.send_to_peer(Role::kServer, server, message);
  }
}

bool SpaceReservationFeed::is_acknowledged() const {
  const pb::ClusterMap& map = pool_.get_map();
  for (int server = 0; server < map.servers_size(); ++server) {
    if (const auto& report = pool_.get_server(server).report;
        map.servers(server).is_up() && report &&
        report->reserved_space().sequence() < catalog_.get_space_reservation_sequence()) {
      return false;
    }
  }
  return true;
}

}  // namespace flowdisk
