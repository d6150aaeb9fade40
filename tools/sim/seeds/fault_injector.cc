// The schedule of a `FaultInjector`, and its process faults.
#include "sim/seeds/fault_injector.h"

#include <spdlog/spdlog.h>

#include <cmath>

namespace flowdisk::sim {

FaultInjector::FaultInjector(SimCluster& cluster, std::vector<Guest>& guests, Counters& counters,
                             bool is_single, bool has_leaves)
    : cluster_(cluster),
      guests_(guests),
      counters_(counters),
      is_single_(is_single),
      has_leaves_(has_leaves),
      process_(cluster.get_simulation(), "fault"),
      random_(process_.generate_random()),
      max_interval_(choose_duration(600ms, 4s)),
      burst_timer_(process_, [this] { start_bursts(); }),
      fault_timer_(process_, [this] { inject_fault(); }) {
  using enum Counter;
  const std::vector<FaultKind> all_kinds{
      {kServerCrash, &FaultInjector::crash_server, 8},
      {kServerPause, &FaultInjector::pause_server, 3},
      {kPoolPowerLoss, &FaultInjector::cut_pool_power, 0.7, true},
      {kHostCrash, &FaultInjector::crash_any_host, 4, true},
      {kPartialWrite, &FaultInjector::crash_after_partial_writes, 4, true},
      {kPartialTrim, &FaultInjector::crash_during_large_trim, 2, true},
      {kIsolatedOwner, &FaultInjector::isolate_owner, 1.5, true},
      {kSlowBackfill, &FaultInjector::delay_backfill, 3},
      {kStalledSynchronization, &FaultInjector::stall_synchronizations, 3},
      {kNeededServerCrash, &FaultInjector::crash_needed_server, 6},
      {kOtherCrash, &FaultInjector::crash_coordinator_or_manager, 1},
      {kOtherPause, &FaultInjector::pause_any_node, 2, true},
      {kClientReconnect, &FaultInjector::reconnect_client, 1},
      {kUnwritableState, &FaultInjector::fail_state_file, 4},
      {kLinkPartition, &FaultInjector::partition_link, 3},
      {kClusterPartition, &FaultInjector::partition_cluster, 3, true},
      {kPathLoss, &FaultInjector::cut_paths, 2},
      {kConnectionReset, &FaultInjector::reset_connections, 1},
      {kHangingConnects, &FaultInjector::hang_connects, 1},
      {kDelayAndDuplication, &FaultInjector::delay_and_duplicate, 1},
      {kReorderedFrames, &FaultInjector::reorder_frames, 2},
      {kDroppedRequests, &FaultInjector::drop_requests, 1},
      {kMetadataOutage, &FaultInjector::stop_metadata, 1},
      {kMetadataTimeouts, &FaultInjector::time_out_metadata, 1},
      {kMetadataLoss, &FaultInjector::lose_metadata, 1},
      {kStuckDevice, &FaultInjector::block_device, 2},
      {kSlowDevice, &FaultInjector::slow_device, 2},
      {kStarvedServer, &FaultInjector::starve_server, 1},
      {kSlowLink, &FaultInjector::slow_link, 1},
      {kDroppedLargePackets, &FaultInjector::drop_large_packets, 1},
      {kMachineFault, &FaultInjector::fail_machine, 3},
      {kBlockedConnections, &FaultInjector::block_outgoing_connections, 1},
      {kNetworkFault, &FaultInjector::fail_network, 1},
      {kMissingAddress, &FaultInjector::restart_without_address, 1},
      {kFailedSync, &FaultInjector::fail_sync, 1},
      {kBitRot, &FaultInjector::flip_bit, 1},
      {kCorruptPartialWrite, &FaultInjector::corrupt_partial_write, 1.5, true},
      {kDamagedLastCommit, &FaultInjector::damage_last_commit, 1.5, true},
      {kUnreadablePage, &FaultInjector::make_page_unreadable, 2},
      {kFailedReads, &FaultInjector::fail_reads, 1},
      {kSwappedDevices, &FaultInjector::swap_devices, 1, true},
      {kEmptyDevice, &FaultInjector::wipe_device, 2},
      {kOldDevice, &FaultInjector::restore_old_image, 3},
  };
  while (kinds_.empty()) {
    std::ranges::copy_if(all_kinds, std::back_inserter(kinds_), [this](const FaultKind& kind) {
      return !(is_single_ && kind.is_outage) && random_.generate_bool(0.5);
    });
  }
  if (has_leaves_) {
    kinds_.push_back({kPlannedStop, &FaultInjector::reboot_servers, 20});
  }
  burst_timer_.start_after(random_.generate_duration({0s, max_interval_}));
}

void FaultInjector::handle_map_change(const pb::ClusterMap& previous) {
  if (is_verifying_image_) {
    detect_unverified_image(previous);
  }
  if (is_healed_) {
    process_.schedule_after(0s, [this] { return_last_copies(); });
  } else if (burst_timer_.is_pending() && random_.generate_bool(0.1)) {
    burst_timer_.start_no_later_than(process_.now() + choose_duration(100us, 300ms));
  }
}

void FaultInjector::heal_faults() {
  spdlog::info("healing every fault");
  burst_timer_.cancel();
  fault_timer_.cancel();
  undo_faults();
  for (const auto& node : cluster_.get_nodes()) {
    node->start();
  }
  is_healed_ = true;
  return_last_copies();
}

/// Puts requests in flight for the fault to hit, which costs less than a high steady rate.
void FaultInjector::start_bursts() {
  for (Guest& guest : guests_) {
    guest.submit_burst();
  }
  const ClusterOptions& options = cluster_.get_options();
  fault_timer_.start_after(random_.generate_duration(
      {0s, 3 * (options.network.latency.maximum + options.device.write_latency.maximum)}));
}

void FaultInjector::inject_fault() {
  is_verifying_image_ = is_verifying_image_ && !cluster_.is_fully_replicated();
  if (!is_verifying_image_) {
    const FaultKind& kind = random_.choose_weighted(kinds_);
    counters_[kind.counter] += (this->*kind.inject)() ? 1 : 0;
  }
  if (is_single_) {
    return;
  }
  burst_timer_.start_after(random_.generate_bool(0.25)
                               ? choose_duration(10us, 100ms)
                               : random_.generate_duration({0s, max_interval_}));
}

bool FaultInjector::schedule_undo(const std::string& description, Task undo,
                                  Duration min_duration) {
  const Duration duration =
      (is_single_ ? 1h : min_duration) +
      (random_.generate_bool(0.5) ? choose_duration(1ms, 2s) : random_.generate_duration({1s, 8s}));
  spdlog::info("{} for {:.3f} s", description, to_seconds(duration));
  recorded_time_ = get_recorded_time();
  undo_tasks_.emplace(next_undo_id_, std::move(undo));
  process_.schedule_after(duration, [this, description, id = next_undo_id_++] {
    if (auto entry = undo_tasks_.extract(id)) {
      spdlog::info("ended: {}", description);
      undo_time_ = cluster_.get_simulation().get_elapsed();
      entry.mapped()();
    }
  });
  return true;
}

void FaultInjector::undo_faults() {
  for (auto& [id, undo] : std::exchange(undo_tasks_, {})) {
    undo_time_ = cluster_.get_simulation().get_elapsed();
    undo();
  }
}

Duration FaultInjector::get_recorded_time() const {
  // Any fault may keep a server from etcd, and a call that it has hit must first time out.
  constexpr Duration kRetryTime = 2s;
  // The interval of the records, with clock drift and etcd's latency.
  constexpr Duration kMaxRecordAge = 300ms;
  const Duration now = cluster_.get_simulation().get_elapsed();
  return undo_tasks_.empty() && now - undo_time_ >= kRetryTime ? now - kMaxRecordAge
                                                               : recorded_time_;
}

Duration FaultInjector::choose_duration(Duration minimum, Duration maximum) {
  return from_seconds(to_seconds(minimum) * std::pow(to_seconds(maximum) / to_seconds(minimum),
                                                     random_.generate_fraction()));
}

CrashKind FaultInjector::choose_crash_kind() {
  return random_.generate_bool(0.5) ? CrashKind::kPowerLoss : CrashKind::kProcessExit;
}

bool FaultInjector::crash_node(Node& node) {
  if (!node.is_running()) {
    return false;
  }
  const CrashKind kind = choose_crash_kind();
  node.crash(kind);
  return schedule_undo(
      node.get_name() + (kind == CrashKind::kPowerLoss ? " has no power" : " is killed"),
      [&node, end_silence = excuses_.start_silence(node.get_name())] mutable {
        end_silence();
        node.start();
      });
}

bool FaultInjector::pause_node(Node& node) {
  if (!node.is_running() || node.is_paused()) {
    return false;
  }
  node.set_paused(true);
  return schedule_undo(node.get_name() + " is paused",
                       [&node, end_silence = excuses_.start_silence(node.get_name())] mutable {
                         end_silence();
                         node.set_paused(false);
                       });
}

bool FaultInjector::cut_pool_power() {
  for (ServerNode* server : cluster_.get_servers()) {
    server->crash(CrashKind::kPowerLoss);
    schedule_undo(server->get_name() + " has no power", [server] { server->start(); });
  }
  return true;
}

bool FaultInjector::crash_host(HostNode& host) {
  if (!crash_node(host)) {
    return false;
  }
  if (random_.generate_bool(0.1)) {
    spdlog::info("{} loses its state file", host.get_name());
    host.state_file.contents.clear();
  }
  for (Guest& guest : guests_) {
    if (&guest.get_host() == &host && !guest.is_moving() && random_.generate_bool(0.7)) {
      guest.reboot();
    }
  }
  return true;
}

bool FaultInjector::crash_after_partial_writes_to(ServerNode& receiver) {
  Guest& guest = random_.choose_element(guests_);
  HostNode& host = guest.get_host();
  spdlog::info("only {} receives requests until {} crashes", receiver.get_name(), host.get_name());
  for (ServerNode* server : cluster_.get_servers()) {
    if (server != &receiver) {
      server->frame_filter = drop_io_request;
    }
  }
  guest.submit_burst();
  process_.schedule_after(50ms, [this, &host, &receiver] {
    for (ServerNode* server : cluster_.get_servers()) {
      server->frame_filter = nullptr;
    }
    if (!is_healed_ && !is_verifying_image_ && crash_host(host) && random_.generate_bool(0.5)) {
      crash_node(receiver);
    }
  });
  return true;
}

bool FaultInjector::crash_coordinator_or_manager() {
  return random_.generate_bool(0.5)
             ? crash_node(*random_.choose_element(cluster_.get_coordinators()))
             : crash_node(*random_.choose_element(cluster_.get_managers()));
}

bool FaultInjector::reconnect_client() {
  SimDisk& disk = random_.choose_element(guests_).get_disk();
  spdlog::info("the client of {} reconnects", disk.get_name());
  disk.get_client().reconnect();
  return true;
}

}  // namespace flowdisk::sim
