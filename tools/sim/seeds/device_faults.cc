// The device faults of a `FaultInjector`.
#include <spdlog/spdlog.h>

#include "sim/seeds/fault_injector.h"

namespace flowdisk::sim {

ServerNode* FaultInjector::choose_redundant_server() {
  if (!cluster_.is_fully_replicated()) {
    return nullptr;
  }
  return corrupted_server_ != nullptr ? corrupted_server_ : &choose_server();
}

bool FaultInjector::block_device() {
  ServerNode& server = choose_server();
  server.device.set_stuck(true);
  return schedule_undo(server.get_name() + " has a stuck device",
                       [&server] { server.device.set_stuck(false); });
}

bool FaultInjector::slow_device() {
  ServerNode& server = choose_server();
  const auto set_speed = [&server](double speed) {
    if (server.is_running()) {
      server.get_role().set_model_speed(speed);
    }
  };
  set_speed(random_.generate_bool(0.5) ? 0.01 : 0.1);
  return schedule_undo(server.get_name() + " has a slow device", [set_speed] { set_speed(1); });
}

bool FaultInjector::fail_sync() {
  ServerNode& server = choose_server();
  server.device.fail_next_sync();
  return schedule_undo(server.get_name() + " fails its next sync", [&server] {
    server.device.fail_next_sync(false);
    server.start();
  });
}

bool FaultInjector::flip_bit() {
  ServerNode* server = choose_redundant_server();
  if (server == nullptr) {
    return false;
  }
  const std::vector<StoredSector> sectors = list_stored_sectors(server->device);
  if (sectors.empty()) {
    return false;
  }
  // The end of the log holds most of the live data.
  const StoredSector& sector =
      sectors[sectors.size() - 1 - random_.generate_below(std::min<size_t>(sectors.size(), 500))];
  spdlog::info("{} has a flipped bit in its copy of byte {}", server->get_name(),
               sector.disk_offset);
  corrupt_sector(server->device, sector);
  corrupted_sectors_.push_back(sector);
  corrupted_server_ = server;
  return true;
}

bool FaultInjector::wipe_device() {
  ServerNode* server = choose_redundant_server();
  if (server == nullptr || !crash_node(*server)) {
    return false;
  }
  spdlog::info("{} gets an empty device", server->get_name());
  server->device.wipe();
  return true;
}

bool FaultInjector::restore_old_image() {
  if (imaged_server_ == nullptr) {
    imaged_server_ = &choose_server();
    old_image_ = imaged_server_->device.get_durable_image();
    return false;
  }
  if (!undo_tasks_.empty() || corrupted_server_ != nullptr || !cluster_.is_fully_replicated() ||
      !crash_node(*imaged_server_)) {
    return false;
  }
  spdlog::info("{} gets an old device image", imaged_server_->get_name());
  std::exchange(imaged_server_, nullptr)->device.restore_image(std::exchange(old_image_, {}));
  is_verifying_image_ = true;
  return true;
}

}  // namespace flowdisk::sim
