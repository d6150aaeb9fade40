// The device faults of a `FaultInjector`.
#include <spdlog/spdlog.h>

#include <array>

#include "placement/merge.h"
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
  excuses_.allow_exits(server, {SimDevice::kSyncErrorMessage}, 1);
  return schedule_undo(server.get_name() + " fails its next sync", [&server] {
    server.device.fail_next_sync(false);
    server.start();
  });
}

bool FaultInjector::swap_devices() {
  // A store belongs to its server once that has joined, which a member of a group has.
  const pb::Group& group = cluster_.get_map().groups(
      static_cast<int>(random_.generate_below(cluster_.get_map().groups_size())));
  const pb::Group& other_group = cluster_.get_map().groups(0);
  if (!cluster_.is_fully_replicated() ||
      group.members(0).server() == other_group.members(1).server()) {
    return false;
  }
  const std::array servers{&cluster_.get_server(group.members(0).server()),
                           &cluster_.get_server(other_group.members(1).server())};
  const auto count_writes = [servers] {
    return servers[0]->device.get_counters().write_count +
           servers[1]->device.get_counters().write_count;
  };
  for (ServerNode* server : servers) {
    server->crash(choose_crash_kind());
  }
  std::array<Task, 2> end_allowances;
  for (size_t index = 0; index < servers.size(); ++index) {
    ServerNode& server = *servers[index];
    ServerNode& owner = *servers[1 - index];
    // The owner's device may also be failing its reads or its next sync.
    end_allowances[index] = excuses_.allow_exits(
        server, {fmt::format("holds the store of server '{}'", owner.get_name()),
                 SimDevice::kReadErrorMessage, SimDevice::kSyncErrorMessage, kNoSuperblockMessage});
    server.foreign_device = &owner.device;
    server.start();
  }
  return schedule_undo(
      fmt::format("{} and {} have each other's device", servers[0]->get_name(),
                  servers[1]->get_name()),
      [this, servers, count_writes, write_count = count_writes(),
       end_allowances = std::move(end_allowances)]() mutable {
        for (Task& end_allowance : end_allowances) {
          end_allowance();
        }
        if (count_writes() != write_count) {
          violations_.emplace_back("a server wrote to the store of another server");
        }
        for (ServerNode* server : servers) {
          server->crash();
          server->foreign_device = nullptr;
        }
        for (ServerNode* server : servers) {
          server->start();
        }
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
  has_replaced_device_ = true;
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
    image_time_ = cluster_.get_simulation().get_elapsed();
    return false;
  }
  if (corrupted_server_ != nullptr || !cluster_.is_fully_replicated()) {
    return false;
  }
  undo_faults();
  rollback_period_ = {std::max(image_time_, get_recorded_time()),
                      cluster_.get_simulation().get_elapsed()};
  is_verifying_image_ = replace_device(*std::exchange(imaged_server_, nullptr), old_image_);
  return is_verifying_image_;
}

bool FaultInjector::is_pool_balanced() const {
  return cluster_.is_fully_replicated() &&
         std::ranges::all_of(cluster_.get_map().servers(), &pb::ServerEntry::is_up) &&
         summarize_groups(cluster_.get_map()).moving_count == 0;
}

bool FaultInjector::roll_back_without_partner(absl::FunctionRef<void()> run_operations) {
  if (corrupted_server_ != nullptr || !cluster_.wait_until([this] { return is_pool_balanced(); })) {
    return false;
  }
  std::ranges::for_each(guests_, &Guest::start_workload);
  cluster_.run_for(2s);
  const pb::Group group = random_.choose_element(cluster_.get_map().groups());
  const int member_index = random_.generate_bool(0.5) ? 0 : 1;
  ServerNode& server = cluster_.get_server(group.members(member_index).server());
  ServerNode& partner = cluster_.get_server(group.members(1 - member_index).server());
  const auto submit_bursts = [this](Duration duration) {
    std::ranges::for_each(guests_, &Guest::submit_burst);
    cluster_.run_for(duration);
  };
  const auto get_session = [&](const Guest& guest) {
    return server.get_role().get_store()->get_fence(guest.get_disk().get_id());
  };

  run_operations();
  submit_bursts(choose_duration(100us, 1s));
  const DeviceImage image = server.device.get_durable_image();
  const Duration image_time = cluster_.get_simulation().get_elapsed();
  do {
    submit_bursts(choose_duration(1ms, 500ms));
  } while (random_.generate_bool(0.5));
  run_operations();
  std::vector<Session> sessions;
  std::ranges::transform(guests_, std::back_inserter(sessions), get_session);
  rollback_period_ = {std::max(image_time, get_recorded_time()),
                      cluster_.get_simulation().get_elapsed()};
  is_verifying_image_ = replace_device(server, image);
  cut_pool_power();
  if (random_.generate_bool(0.3)) {
    crash_any_host();
  }
  undo_faults();
  spdlog::info("{} stays down", partner.get_name());
  partner.crash(CrashKind::kPowerLoss);
  // Further writes would replace the sectors that the image lacks.
  std::ranges::for_each(guests_, &Guest::stop_workloads);
  // A late host replays its writes after the image has been promoted and copied.
  HostNode& late_host = random_.choose_element(guests_).get_host();
  late_host.set_paused(random_.generate_bool(0.4));
  Task end_silence = late_host.is_paused() ? excuses_.start_silence(late_host.get_name()) : nullptr;
  cluster_.run_for(8s);
  if (late_host.is_paused()) {
    cluster_.run_for(choose_duration(1ms, 4s));
    end_silence();
    late_host.set_paused(false);
  }
  for (const Guest& guest : guests_) {
    guest.get_disk().read_range({0, guest.get_disk().get_size()}, 1s);
  }
  run_operations();
  if (random_.generate_bool(0.5)) {
    std::ranges::for_each(guests_, &Guest::start_workload);
  }

  spdlog::info("{} starts", partner.get_name());
  partner.start();
  if (cluster_.wait_until([&] { return partner.is_serving() && is_pool_balanced(); }, 200s)) {
    for (size_t index = 0; index < guests_.size(); ++index) {
      if (get_session(guests_[index]) == sessions[index]) {
        excuses_.end_rollback(guests_[index].get_disk(), rollback_period_.second);
      }
    }
  }
  return true;
}

bool FaultInjector::roll_back_former_member(absl::FunctionRef<void()> run_operations) {
  if (corrupted_server_ != nullptr || !cluster_.wait_until([this] { return is_pool_balanced(); })) {
    return false;
  }
  // No excuse applies: each host runs for seconds after the first crash.
  is_verifying_image_ = false;
  std::ranges::for_each(guests_, &Guest::start_workload);
  cluster_.run_for(2s);
  const pb::Group group = random_.choose_element(cluster_.get_map().groups());
  const int member_index = random_.generate_bool(0.5) ? 0 : 1;
  ServerNode& server = cluster_.get_server(group.members(member_index).server());
  ServerNode& partner = cluster_.get_server(group.members(1 - member_index).server());

  const DeviceImage image = server.device.get_durable_image();
  std::ranges::for_each(guests_, &Guest::submit_burst);
  cluster_.run_for(choose_duration(5ms, 200ms));
  std::ranges::for_each(guests_, &Guest::stop_workloads);
  set_scans_dropped(true);
  spdlog::info("{} has no power, and gets an old device image", server.get_name());
  server.crash(CrashKind::kPowerLoss);
  server.device.restore_image(image);
  cluster_.run_for(4s);
  run_operations();
  for (HostNode* host : cluster_.get_hosts()) {
    crash_host(*host);
  }
  undo_faults();
  cluster_.run_for(choose_duration(1ms, 4s));

  spdlog::info("{} has no power, and {} starts", partner.get_name(), server.get_name());
  partner.crash(CrashKind::kPowerLoss);
  set_scans_dropped(false);
  server.start();
  cluster_.run_for(8s);
  for (const Guest& guest : guests_) {
    guest.get_disk().read_range({0, guest.get_disk().get_size()}, 1s);
  }
  run_operations();
  partner.start();
  return true;
}

void FaultInjector::set_scans_dropped(bool is_dropped) {
  for (ServerNode* server : cluster_.get_servers()) {
    server->frame_filter = nullptr;
    if (is_dropped) {
      server->frame_filter = [](const Identity&, const Frame& frame) {
        return is_synchronization_scan(frame) ? kDropFrame : kDeliverFrame;
      };
    }
  }
  if (!is_dropped) {
    // Ends the waits for the dropped scans.
    cluster_.get_network().reset_connections({});
  }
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
      excuses_.add_rollback(index, rollback_period_.first, rollback_period_.second);
    }
  }
}

void FaultInjector::return_last_copies() {
  restore_last_log();
  const pb::ClusterMap& map = cluster_.get_map();
  std::erase_if(removed_devices_, [&](const RemovedDevice& device) {
    const auto has_only_this_copy = [&](const pb::Group& group) {
      return is_irreplaceable(group, device.server);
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
