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
  // Started jobs keep their slow completion times, so a lower rate would outlast the fault.
  const double units_per_second = random_.generate_bool(0.5) ? 30 : 200;
  set_speed(units_per_second / server.config.device_model->units_per_second);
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
  if (server == nullptr || !server->is_serving()) {
    return false;
  }
  const std::vector<StoredSector> sectors = list_stored_sectors(server->device);
  if (sectors.empty()) {
    return false;
  }
  // The end of the log holds most of the live data.
  const StoredSector sector =
      sectors[sectors.size() - 1 - random_.generate_below(std::min<size_t>(sectors.size(), 500))];
  const uint64_t position = server->get_role().get_store()->get_durable_position();
  corrupted_server_ = server;
  // Damage to the last commit looks like a torn write. That is a rollback, like an old image.
  process_.schedule_after(300ms, [this, server, sector, position] {
    if (server->is_serving() && cluster_.is_fully_replicated() &&
        server->get_role().get_store()->get_durable_position() > position + 1) {
      spdlog::info("{} has a flipped bit in its copy of byte {}", server->get_name(),
                   sector.disk_offset);
      corrupt_sector(server->device, sector);
      corrupted_sectors_.push_back(sector);
      ++counters_[Counter::kBitRot];
    }
  });
  return false;
}

bool FaultInjector::is_near_corruption(const check::Request& request) const {
  return std::ranges::any_of(corrupted_sectors_, [&](const StoredSector& sector) {
    return sector.disk_offset + kUnitBytes > request.offset &&
           sector.disk_offset < request.offset + request.length + kUnitBytes;
  });
}

bool FaultInjector::replace_device(ServerNode& server, const DeviceImage& image) {
  if (!server.is_serving()) {
    return false;
  }
  crash_node(server);
  spdlog::info("{} gets {}", server.get_name(),
               image.empty() ? "an empty device" : "an old device image");
  const ServerId id = find_server(cluster_.get_map(), server.get_name()).value();
  removed_devices_.push_back(
      {id, cluster_.get_map().servers(id).incarnation(), server.device.get_durable_image()});
  server.device.restore_image(image);
  return true;
}

bool FaultInjector::wipe_device() {
  ServerNode* server = choose_redundant_server();
  return server != nullptr && replace_device(*server, {});
}

bool FaultInjector::restore_old_image() {
  if (imaged_server_ == nullptr) {
    imaged_server_ = &choose_server();
    old_image_ = imaged_server_->device.get_durable_image();
    return false;
  }
  if (corrupted_server_ != nullptr || !cluster_.is_fully_replicated()) {
    return false;
  }
  undo_faults();
  is_verifying_image_ = replace_device(*std::exchange(imaged_server_, nullptr), old_image_);
  return is_verifying_image_;
}

void FaultInjector::detect_unverified_image(const pb::ClusterMap& previous) {
  const pb::ClusterMap& map = cluster_.get_map();
  const RemovedDevice& device = removed_devices_.back();
  const bool has_just_joined =
      previous.servers(device.server).incarnation() != map.servers(device.server).incarnation();
  for (int index = 0; index < map.groups_size(); ++index) {
    const pb::Member* before = find_member(previous.groups(index), device.server);
    const pb::Member* after = find_member(map.groups(index), device.server);
    if (before != nullptr && after != nullptr && is_full_copy(*after) &&
        (has_just_joined || before->state() == pb::Member::UNVERIFIED) &&
        std::ranges::count_if(map.groups(index).members(), is_full_copy) == 1) {
      counters_[Counter::kUnverifiedImageRuns] = 1;
    }
  }
}

void FaultInjector::return_last_copies() {
  const pb::ClusterMap& map = cluster_.get_map();
  std::erase_if(removed_devices_, [&](const RemovedDevice& device) {
    const auto has_only_this_copy = [&](const pb::Group& group) {
      return std::ranges::all_of(group.members(), [&](const pb::Member& member) {
        return member.server() == device.server || !is_full_copy(member);
      });
    };
    if (map.servers(device.server).incarnation() != device.incarnation ||
        std::ranges::none_of(map.groups(), has_only_this_copy)) {
      return false;
    }
    ServerNode& server = cluster_.get_server(device.server);
    spdlog::info("{} gets its original device back", server.get_name());
    is_verifying_image_ = is_verifying_image_ && &device != &removed_devices_.back();
    server.crash();
    server.device.restore_image(device.image);
    server.start();
    return true;
  });
}

}  // namespace flowdisk::sim
