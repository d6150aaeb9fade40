#include "sim/seeds/seed_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "check/limits.h"
#include "check/space.h"
#include "check/stalls.h"
#include "frontend/request.h"
#include "placement/leave.h"
#include "placement/merge.h"
#include "placement/neighborhood.h"
#include "placement/voluntary_eviction.h"
#include "server/sync/dispute_ledger.h"
#include "sim/cluster/slow_index_store.h"
#include "sim/cluster/stored_data.h"
#include "sim/seeds/fault_injector.h"
#include "sim/seeds/restore_run.h"
#include "sim/seeds/snapshot_operator.h"

namespace flowdisk::sim {
namespace {

constexpr Duration kFaultPeriod = 20s;
constexpr Duration kProgressTimeout = from_seconds(check::kMaxStallSeconds);
constexpr Duration kReplicationTimeout = 600s;
constexpr uint64_t kDeviceBytes = 16 * kMiB;

bool has_leaves(uint64_t seed) { return seed % kLeaveSeedPeriod >= kLeaveSeedOffset; }
bool has_snapshots(uint64_t seed) { return seed % kSnapshotSeedPeriod >= kSnapshotSeedOffset; }

ClusterOptions choose_cluster(Random& random, uint64_t seed) {
  const auto choose_count = [&](uint32_t minimum, uint32_t maximum) {
    return static_cast<uint32_t>(random.generate_between(minimum, maximum));
  };
  const auto choose_latency = [&] {
    return DurationRange{20us, 100us * (1 << random.generate_below(7))};
  };
  ClusterOptions options{
      .seed = random.generate(),
      .server_count = choose_count(3, 5),
      .host_count = 2,
      .coordinator_count = choose_count(1, 2),
      .manager_count = choose_count(1, 2),
      .layout = {.group_count = choose_count(2, 10), .stripe_bytes = 8192U << choose_count(0, 4)},
      .device_bytes = kDeviceBytes,
      .server = {.device_model = DeviceModelConfig{.units_per_second = 500.0 * choose_count(1, 4)}},
      .device = {choose_latency(), choose_latency(), choose_latency()},
      .network = {.latency = choose_latency(),
                  .retains_streams = seed >= kFirstRetentionSeed && seed % 2 == 1},
      .metadata = {.latency = choose_latency()},
      .max_clock_drift = random.generate_bool(0.5) ? 0.04 : 0,
      .names_client_processes = true};
  if (random.generate_bool(0.3)) {
    options.server.scrub_period = 10s;
  }
  if (random.generate_bool(0.1)) {
    options.server.read_lease = 0s;
  }
  options.server.has_rebuild_reserve = random.generate_bool(0.7);
  if (seed >= kFirstLargePoolSeed) {
    options.server_count = choose_count(kMaxFullMeshServerCount + 1, 40);
    options.servers_per_machine = choose_count(1, 4);
    options.layout.group_count = choose_count(16, 48);
    options.metadata.call_cost = 100us * choose_count(1, 10);
    options.metadata.kibibyte_cost = 50us;
  }
  if (has_leaves(seed)) {
    options.server.leave_timeout = random.generate_bool(0.3) ? 1s * choose_count(1, 8) : 15min;
  }
  if (seed % 5 == 0) {
    options.servers_per_machine = (options.server_count + 1) / 2;
  }
  return options;
}

ClusterOptions choose_index(ClusterOptions options, uint64_t seed) {
  if (seed < kFirstIndexSeed) {
    options.server.migrates_store = seed % 3 != 0;
    return options;
  }
  Random random(options.seed);
  if (random.generate_bool(0.6)) {
    const SlowIndexOptions slow_index{
        .miss_probability = random.generate_fraction(),
        .load_delay = {20us, 200us * (1 << random.generate_below(7))},
        .migration_delay = random.generate_bool(0.3) ? random.generate_duration({0s, 20s}) : 0s};
    options.server.wrap_store = [slow_index](EventLoop& loop, std::unique_ptr<BlockStore> store) {
      return create_slow_index_store(loop, std::move(store), slow_index);
    };
  }
  if (random.generate_bool(0.8)) {
    options.server.index_options = {
        .cache_bytes = uint64_t{1} << random.generate_between(10, 16),
        .max_checkpoint_interval_bytes = 128 * kKiB << random.generate_below(4),
        .node_limits = random.generate_bool(0.5) ? NodeLimits{16, 3} : NodeLimits()};
    if (random.generate_bool(0.5)) {
      options.server.index_options.min_base_change_count = random.generate_between(1, 8);
      options.server.index_options.carry_step_leaf_count = 1;
    }
  }
  return options;
}

class SeedRun {
 public:
  explicit SeedRun(uint64_t seed)
      : random_(seed),
        cluster_(choose_index(choose_cluster(random_, seed), seed)),
        has_leaves_(has_leaves(seed)),
        has_reserved_space_(seed % kReservedSpaceSeedPeriod >= kReservedSpaceSeedOffset),
        has_migrations_(seed >= kFirstMigrationSeed &&
                        ((seed < kFirstIndexSeed && !has_snapshots(seed)) || seed % 4 >= 2)) {
    for (uint64_t count = random_.generate_between(1, 3); count > 0; --count) {
      guests_.emplace_back(cluster_, random_.generate());
    }
    if (has_snapshots(seed)) {
      snapshots_.emplace(cluster_, guests_, result_.counters, random_.generate());
    }
  }

  SeedResult execute() {
    // Small leaves take more space than a full store has.
    if ((random_.generate_bool(0.04) || has_reserved_space_) &&
        !is_large_pool(cluster_.get_map()) &&
        cluster_.get_options().server.index_options.node_limits.entry_count ==
            NodeLimits().entry_count) {
      fill_pool();
    }
    const bool is_single_fault = filler_ == nullptr && random_.generate_bool(0.15);
    const bool is_catch_up = filler_ == nullptr && !is_single_fault && random_.generate_bool(0.15);
    for (int count = 0; snapshots_ && count < 3; ++count) {
      cluster_.run_for(200ms);
      run_snapshot_operations();
    }
    injector_.emplace(cluster_, guests_, result_.counters, is_single_fault || is_catch_up,
                      has_leaves_);
    if (snapshots_) {
      snapshots_->set_excuses(injector_->get_excuses());
    }
    cluster_.on_map_change = [&](const pb::ClusterMap& previous) {
      count_map_change(previous);
      injector_->handle_map_change(previous);
    };
    if (is_catch_up) {
      check_availability_during_catch_up();
    } else {
      administer_cluster(has_migrations_ && !is_single_fault && filler_ == nullptr,
                         is_single_fault);
    }
    if (is_single_fault) {
      check_availability();
    }
    injector_->heal_faults();
    if (check_progress()) {
      check_final_contents();
    }
    check_safety();
    const auto run_operations = [this] {
      if (snapshots_ && random_.generate_bool(0.6)) {
        run_snapshot_operations();
      }
    };
    for (const auto& [counter, roll_back] :
         {std::pair(Counter::kRollbackRuns, &FaultInjector::roll_back_without_partner),
          std::pair(Counter::kFormerMemberRollbackRuns, &FaultInjector::roll_back_former_member)}) {
      if (filler_ == nullptr && result_.violations.empty() && random_.generate_bool(0.2) &&
          (*injector_.*roll_back)(run_operations)) {
        ++result_.counters[counter];
        if (check_progress()) {
          check_final_contents();
        }
        check_safety();
      }
    }
    for (const auto& [counter, inject] :
         {std::pair(Counter::kLeaveRollbackRuns, &FaultInjector::roll_back_during_leave),
          std::pair(Counter::kSlowLeaveRuns, &FaultInjector::crash_during_slow_leaves)}) {
      if (filler_ == nullptr && result_.violations.empty() && (*injector_.*inject)()) {
        ++result_.counters[counter];
        if (check_progress()) {
          check_final_contents();
        }
        check_safety();
      }
    }
    for (const auto& disk : cluster_.get_disks()) {
      check_replies(*disk);
    }
    if (snapshots_ && result_.violations.empty()) {
      finish_snapshots();
    }
    check_fatal_errors();
    cluster_.on_map_change = nullptr;
    result_.trace_hash = cluster_.get_simulation().get_trace_hash();
    return std::move(result_);
  }

 private:
  bool expect(bool condition, std::string violation) {
    if (!condition) {
      spdlog::error("violation: {}", violation);
      result_.violations.push_back(std::move(violation));
    }
    return condition;
  }

  void run_snapshot_operations(FaultInjector* injector = nullptr) {
    if (snapshots_) {
      snapshots_->run_operations(injector);
    }
  }

  void finish_snapshots() {
    if (filler_ != nullptr || injector_->get_excuses().has_rollback() ||
        random_.generate_bool(0.75) ||
        !injector_->accept_loss([this] { run_snapshot_operations(); })) {
      if (filler_ == nullptr && random_.generate_bool(0.3)) {
        snapshots_->check_outdated_restore();
      }
      snapshots_->check_deletion();
      return check_safety();
    }
    snapshots_->stop_workloads();
    expect(cluster_.stop_workloads(), "requests were still pending after an accepted loss");
    if (!expect(cluster_.wait_until_replicated(kReplicationTimeout),
                "a group did not return to two complete members after an accepted loss")) {
      return;
    }
    std::vector<GroupId> lost_groups;
    for (int group = 0; group < cluster_.get_map().groups_size(); ++group) {
      if (cluster_.get_map().groups(group).has_accepted_loss()) {
        lost_groups.push_back(group);
      }
    }
    result_.counters[Counter::kLostGroups] += lost_groups.size();
    snapshots_->check_accepted_loss(lost_groups);
    std::ranges::copy(snapshots_->take_violations(), std::back_inserter(result_.violations));
  }

  void fill_pool() {
    if (has_reserved_space_) {
      payments_ = &cluster_.add_disk({.name = "payments",
                                      .host = 1,
                                      .size_bytes = random_.generate_between(1, 12) * 256 * kKiB,
                                      .reserve_space = true});
    }
    filler_ = &cluster_.add_disk(
        {.name = "filler", .size_bytes = kDeviceBytes * cluster_.get_servers().size()});
    expect(!filler_->write_range({0, filler_->get_size()}), "a full pool accepted every write");
    filler_->start_workload({.rate = 20,
                             .is_poisson = true,
                             .write_share = 0.95,
                             .trim_share = 0.05,
                             .sizes = {{512, 2}, {4 * kKiB, 4}, {72 * kKiB, 1}},
                             .range = {0, filler_->get_size() / 2},
                             .alignment = kSectorBytes});
  }

  /// Runs the fault period, with administrative operations at random times.
  void administer_cluster(bool has_migrations, bool is_single_fault) {
    Simulation& simulation = cluster_.get_simulation();
    const Time end_time = simulation.now() + kFaultPeriod;
    const double attach_probability = random_.generate_bool(0.6) ? 0.25 : 0;
    const double resize_probability = random_.generate_bool(0.25) ? 0.1 : 0;
    Counters& counters = result_.counters;
    while (simulation.now() < end_time) {
      cluster_.run_for(random_.generate_duration({0s, 2s}));
      run_snapshot_operations(is_single_fault ? nullptr : &*injector_);
      const auto urgent = std::ranges::find_if(guests_, &Guest::should_move);
      Guest& guest = urgent != guests_.end() ? *urgent : random_.choose_element(guests_);
      if (guest.is_migrating() ||
          (has_migrations && !guest.should_move() && random_.generate_bool(0.8))) {
        counters[Counter::kMigration] += guest.is_migrating() ? 0 : 1;
        guest.advance_migration(1s);
      } else if (guest.should_move() || random_.generate_bool(attach_probability)) {
        counters[Counter::kForcedAttach] += guest.is_moving() ? 0 : 1;
        guest.move_to_other_host(2s);
      } else if (counters[Counter::kAddedServer] == 0 &&
                 random_.generate_bool(resize_probability)) {
        cluster_.add_server(1s);
        ++counters[Counter::kAddedServer];
      } else if (random_.generate_bool(resize_probability) &&
                 // A drain is checked for space only against the servers that are up.
                 (filler_ == nullptr ||
                  std::ranges::all_of(cluster_.get_map().servers(), &pb::ServerEntry::is_up))) {
        const std::string& name = random_.choose_element(cluster_.get_servers())->get_name();
        const ApiResult drained =
            cluster_.call_api("POST", fmt::format("/v1/servers/{}/drain", name),
                              {{"allow_overcommit", filler_ == nullptr}}, 1s);
        counters[Counter::kDrainedServer] += drained.status == 200 ? 1 : 0;
      }
    }
  }

  void count_map_change(const pb::ClusterMap& previous) {
    const pb::ClusterMap& map = cluster_.get_map();
    ++result_.counters[Counter::kMapChanges];
    for (int index = 0; index < previous.servers_size(); ++index) {
      if (previous.servers(index).is_up() && is_out_voluntarily(map.servers(index))) {
        ++result_.counters[Counter::kVoluntaryEvictions];
      }
      const pb::ServerEntry& entry = map.servers(index);
      if (is_on_leave(entry) && !is_on_leave(previous.servers(index))) {
        ++result_.counters[entry.is_up() ? Counter::kPartialLeaves : Counter::kLeaves];
      } else if (!is_on_leave(entry) && is_on_leave(previous.servers(index)) && !entry.is_up()) {
        ++result_.counters[Counter::kExpiredLeaves];
      }
    }
    for (int index = 0; index < map.groups_size(); ++index) {
      const pb::Group& group = map.groups(index);
      const pb::Group& before = previous.groups(index);
      if (find_merge(group) != nullptr &&
          list_merged_servers(group) != list_merged_servers(before)) {
        ++result_.counters[Counter::kMerges];
        if (has_arbiters(group)) {
          ++result_.counters[Counter::kDisputedMerges];
          count_disputed_sectors(index, cluster_.get_server(group.merge().servers(0)));
        }
        result_.counters[Counter::kNestedMerges] += find_merge(before) != nullptr ? 1 : 0;
      }
    }
  }

  /// Misses the merges whose base has crashed since it proposed them.
  void count_disputed_sectors(GroupId group, const ServerNode& base) {
    if (const BlockStore* store = base.is_running() ? base.get_role().get_store() : nullptr) {
      store->visit_layers(
          {get_dispute_group(group), {}, kLastExtentKey}, [&](const Extent& extent) {
            result_.counters[Counter::kDisputedSectors] += extent.range.length / kSectorBytes;
          });
    }
  }

  void check_availability() {
    ++result_.counters[Counter::kSingleFaultRuns];
    const double stall_seconds = cluster_.get_longest_stall();
    expect(stall_seconds <= check::kMaxStallSeconds,
           fmt::format("one fault stalled a disk for {:.1f} s", stall_seconds));
  }

  void check_availability_during_catch_up() {
    ++result_.counters[Counter::kCatchUpRuns];
    injector_->fail_servers_in_turn();
    const Time end_time = cluster_.get_simulation().now() + kProgressTimeout + 1s;
    while (cluster_.get_simulation().now() < end_time) {
      run_snapshot_operations();
      cluster_.run_for(1s);
    }
    for (const Guest& guest : guests_) {
      // A disk whose other requests complete would hide one sector that waits.
      SimDisk& disk = guest.get_disk();
      disk.stop_workloads();
      expect(disk.read_range({0, disk.get_size()}), "a read waits after one failure");
    }
    const double stall_seconds = cluster_.get_longest_stall();
    expect(stall_seconds <= check::kMaxStallSeconds,
           fmt::format("a failure during a catch-up stalled a disk for {:.1f} s", stall_seconds));
  }

  bool are_all_servers_up() const {
    return std::ranges::all_of(cluster_.get_map().servers(), &pb::ServerEntry::is_up);
  }

  bool check_progress() {
    const Duration heal_time = cluster_.get_simulation().get_elapsed();
    for (Guest& guest : guests_) {
      guest.stop_workloads();
    }
    if (snapshots_) {
      snapshots_->stop_workloads();
    }
    Duration rejoin_time = heal_time;
    if (filler_ != nullptr) {
      filler_->stop_workloads();
    }
    const auto has_progressed = [&](const Guest& guest) {
      if (guest.is_moving() || guest.get_disk().get_client().is_idle()) {
        return true;
      }
      // An overwrite in a full pool without room for a rebuild may wait while any server is down.
      const bool lacks_room =
          filler_ != nullptr && !cluster_.get_options().server.has_rebuild_reserve;
      const Duration start_time = lacks_room ? rejoin_time : heal_time;
      result_.recovery_time =
          std::max(result_.recovery_time, cluster_.get_simulation().get_elapsed() - start_time);
      return false;
    };
    const bool has_ended = cluster_.wait_until(
        [&] {
          if (!are_all_servers_up()) {
            rejoin_time = cluster_.get_simulation().get_elapsed();
          }
          return std::ranges::count_if(guests_, has_progressed) == std::ssize(guests_) ||
                 result_.recovery_time > 2 * kProgressTimeout;
        },
        kReplicationTimeout);
    return expect(has_ended && result_.recovery_time <= kProgressTimeout,
                  fmt::format("requests were still pending {:.1f} s after healing",
                              to_seconds(result_.recovery_time)));
  }

  void check_final_contents() {
    for (Guest& guest : guests_) {
      const bool is_attached = cluster_.wait_until([&] {
        if (guest.is_migrating()) {
          guest.advance_migration(2s);
        } else if (guest.is_moving()) {
          guest.move_to_other_host(2s);
        }
        guest.stop_workloads();
        return !guest.is_moving() && !guest.is_migrating();
      });
      expect(is_attached, "an attachment did not complete after healing");
    }
    check_reserved_space();
    if (filler_ != nullptr) {
      // The trim must not queue in the client behind overwrites that wait for the space it frees.
      filler_->get_client().set_queue_depth(frontend::kMaxConnectionRequestCount);
      expect(filler_->get_client().execute_request(check::RequestType::kTrim,
                                                   {0, filler_->get_size()}),
             "a trim of the full pool failed");
    }
    if (!expect(cluster_.wait_until_replicated(kReplicationTimeout),
                "a group did not return to two complete members")) {
      return;
    }
    for (const Guest& guest : guests_) {
      SimDisk& disk = guest.get_disk();
      // `check_replies` reports a read that fails.
      disk.read_range({0, disk.get_size()});
      expect(disk.get_client().is_idle(), "a read of the healed pool got no reply");
      read_every_copy(cluster_, disk);
      disk.write_range({0, kUnitBytes});
      expect(disk.get_client().is_idle(), "a request to the healed pool got no reply");
    }
    if (snapshots_) {
      snapshots_->check_final_contents();
    }
    const auto have_offers_ended = [this] {
      return std::ranges::all_of(cluster_.get_map().groups(), [](const pb::Group& group) {
        return group.uncompared_servers().empty();
      });
    };
    expect(cluster_.wait_until(have_offers_ended, kReplicationTimeout),
           "a group of the healed pool kept an uncompared server");
  }

  /// Without room for a rebuild in whole groups, a failure may take the reserved space for good.
  /// With it, several failures may do so until the servers have dropped their leftover copies.
  void check_reserved_space() {
    constexpr Duration kWriteTimeout = 20s;
    const ClusterOptions& options = cluster_.get_options();
    if (payments_ == nullptr || !options.server.has_rebuild_reserve ||
        options.layout.group_count < 2 * options.server_count) {
      return;
    }
    cluster_.wait_until(
        [this] {
          return std::ranges::all_of(cluster_.get_map().servers(), &pb::ServerEntry::is_up);
        },
        kReplicationTimeout);
    expect(payments_->write_range({0, payments_->get_size()}, kWriteTimeout),
           "a full pool refused or stalled a write to reserved space");
  }

  void check_safety() {
    const FaultExcuses& excuses = injector_->get_excuses();
    if (excuses.has_rollback() && !cluster_.list_safety_violations().empty()) {
      result_.counters[Counter::kStaleImageRuns] = 1;
      for (const auto& disk : cluster_.get_disks()) {
        if (disk.get() != filler_ && disk.get() != payments_) {
          excuses.remove_rolled_back_observations(*disk);
        }
      }
    }
    if (snapshots_) {
      std::ranges::copy(snapshots_->take_violations(), std::back_inserter(result_.violations));
    }
    std::ranges::copy(cluster_.list_safety_violations(), std::back_inserter(result_.violations));
    std::ranges::copy(injector_->get_violations(), std::back_inserter(result_.violations));
  }

  void check_replies(SimDisk& disk) {
    const check::DiskRecord& record = disk.get_record();
    result_.counters[Counter::kRequests] += record.requests.size();
    for (const check::Request& request : record.requests) {
      if (request.outcome != check::Outcome::kError || request.is_deposed) {
        continue;
      }
      if (request.error_number == ENOSPC && filler_ != nullptr && &disk != payments_ &&
          !check::is_overwrite(
              record, request,
              snapshots_ ? snapshots_->get_model().get_freeze_time(disk, request.completed)
                         : Duration::min())) {
        ++result_.counters[Counter::kNoSpaceErrors];
      } else {
        expect(false, fmt::format("{}: the request {}+{} failed with errno {} at {:.6f}",
                                  record.info.name, request.offset, request.length,
                                  request.error_number, to_seconds(request.completed)));
        break;
      }
    }
    // A host measures the window with its own clock.
    const check::LimitResult limits = check::check_limits(record);
    expect(limits.exceeded_count == 0 || cluster_.get_options().max_clock_drift > 0,
           fmt::format("{}: a window exceeds the limit by a factor {:.3f} at {:.3f}",
                       record.info.name, limits.peak_ratio, limits.peak_time));
  }

  void check_fatal_errors() {
    for (const auto& node : cluster_.get_nodes()) {
      for (const Error& error : injector_->get_excuses().list_unexpected_exits(*node)) {
        expect(false, fmt::format("{} ended: {}", node->get_name(), error.message));
      }
    }
  }

  Random random_;
  SimCluster cluster_;
  const bool has_leaves_;
  const bool has_reserved_space_;
  const bool has_migrations_;
  std::vector<Guest> guests_;
  SimDisk* filler_ = nullptr;
  /// Has reserved space.
  SimDisk* payments_ = nullptr;
  SeedResult result_;
  std::optional<FaultInjector> injector_;
  std::optional<SnapshotOperator> snapshots_;
};

}  // namespace

SeedResult run_seed(uint64_t seed) {
  if (seed >= kFirstRestoreSeed && seed < kFirstRestoreSeed + kRestoreSeedCount) {
    return run_restore_seed(seed);
  }
  return SeedRun(seed).execute();
}

}  // namespace flowdisk::sim
