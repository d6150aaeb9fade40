// One selfish tenant and one failure, judged from the other clients' records in the order of goals.
#include "check/reservations.h"
#include "simulation/host_support.h"
#include "simulation/open_bug.h"
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

constexpr double kPoolUnits = 24'000;
constexpr ByteRange kWorkingSet{0, 4 * kMiB};

/// Equal disks. Together they reserve at most a fifth of the pool.
struct Tenant {
  std::string name;
  int disk_count = 1;
  DiskOptions policy;
  WorkloadOptions workload;
};

struct Failure {
  std::string name;
  void (*inject)(QosPool& pool);
  /// Only then may a group lose a copy.
  bool is_server_lost = false;
};

void PrintTo(const Tenant& value, std::ostream* stream) { *stream << value.name; }
void PrintTo(const Failure& value, std::ostream* stream) { *stream << value.name; }

std::vector<Tenant> list_tenants() {
  return {
      {"None", 0},
      {"OneSector",
       2,
       {.reservation = 1000},
       {.queue_depth = 256,
        .write_share = 1,
        .sizes = {{512}},
        .range = {0, 512},
        .alignment = 512}},
      {"ManyLightDisks",
       150,
       {},
       {.rate = 1.5,
        .batch_size = 2,
        .write_share = 1,
        .sizes = {{128 * kKiB}},
        .range = kWorkingSet}},
      {"HugeWrites",
       2,
       {.size_bytes = 64 * kMiB, .reservation = 1000},
       {.queue_depth = 2, .write_share = 1, .sizes = {{16 * kMiB}}}},
      {"Straddler",
       2,
       {.reservation = 500},
       {.queue_depth = 64,
        .write_share = 1,
        .sizes = {{1024}},
        .range = {64 * kKiB - 512, 4 * kMiB},
        .alignment = 64 * kKiB}},
      {"SynchronizedBursts",
       8,
       {.reservation = 250},
       {.rate = 30,
        .batch_size = 30,
        .queue_depth = 64,
        .write_share = 1,
        .sizes = {{64 * kKiB}},
        .range = kWorkingSet}},
      {"WritesAndTrims",
       2,
       {.reservation = 1000},
       {.queue_depth = 32,
        .write_share = 0.5,
        .trim_share = 0.25,
        .zero_share = 0.25,
        .sizes = {{256 * kKiB}}}},
      {"HotStripes",
       8,
       {},
       {.queue_depth = 128,
        .write_share = 1,
        .sizes = {{512}},
        .range = {0, 64 * kKiB},
        .alignment = 512}},
      {"HighestWeight",
       3,
       {.weight = 10'000},
       {.queue_depth = 128, .write_share = 1, .sizes = {{128 * kKiB}}}},
      {"ManyShallowReservations",
       24,
       {.reservation = 100},
       {.queue_depth = 1,
        .write_share = 1,
        .range = kWorkingSet,
        .on_time = 130ms,
        .off_time = 70ms}},
  };
}

void crash_server(QosPool& pool) {
  pool.get_server(1).crash();
  pool.record_failover("server-1 crashes");
}

template <int Percent>
void slow_down_device(QosPool& pool) {
  pool.get_server(1).get_role().set_model_speed(Percent / 100.0);
  pool.record_failover("the device of server-1 slows down");
}

std::vector<Failure> list_failures() {
  return {{"None", [](QosPool&) {}},
          {"Crash", crash_server, true},
          {"CrashWithoutManager",
           [](QosPool& pool) {
             pool.get_manager(0).crash();
             crash_server(pool);
           },
           true},
          {"DeviceAt70Percent",
           [](QosPool& pool) { pool.get_server(1).get_role().set_model_speed(0.7); }},
          {"DeviceAt45Percent", slow_down_device<45>, true},
          {"DeviceAt30Percent", slow_down_device<30>, true},
          {"DeviceAt15Percent", slow_down_device<15>, true},
          {"SlowCpu",
           [](QosPool& pool) {
             pool.get_simulation().set_cpu_options("server-1", {.speed = 0.01});
             pool.record_failover("the CPU of server-1 slows down");
           },
           true},
          {"SlowLink",
           [](QosPool& pool) {
             pool.get_network().get_link("server-1").options.bytes_per_second = 400 * kUnitBytes;
             pool.record_failover("the link of server-1 slows down");
           },
           true},
          {"Redirection", [](QosPool& pool) {
             pool.cut_direct_paths(0);
             pool.cut_direct_paths(1);
             pool.record_failover("two hosts lose their paths");
           }}};
}

class SlowSelfishTenant : public testing::TestWithParam<std::tuple<Tenant, Failure>> {
 protected:
  std::vector<SimDisk*> add_disks(const std::string& prefix, int count, DiskOptions options) {
    std::vector<SimDisk*> disks;
    for (int index = 0; index < count; ++index) {
      options.name = fmt::format("{}-{}", prefix, index);
      options.host = index % pool.get_hosts().size();
      disks.push_back(&pool.add_disk(options));
    }
    return disks;
  }

  /// Returns the p99 over all of `disks`, in seconds.
  static double measure_p99(const std::vector<SimDisk*>& disks, check::Period period) {
    std::vector<Duration> latencies;
    for (SimDisk* disk : disks) {
      for (const check::Request& request : disk->get_record().requests) {
        if (period.contains(to_seconds(request.scheduled))) {
          latencies.push_back(request.completed - request.scheduled);
        }
      }
    }
    std::ranges::sort(latencies);
    return to_seconds(latencies.at(latencies.size() * 99 / 100));
  }

  static double sum_device_units(const std::vector<SimDisk*>& disks, check::Period period) {
    double units = 0;
    for (const SimDisk* disk : disks) {
      units += disk->measure_period(period).device_units_per_second;
    }
    return units;
  }

  check::ReservationResult check_windows(SimDisk& disk) {
    const check::DiskRecord& record = disk.get_record();
    return check::check_reservation(pool.get_plan(), record.info,
                                    check::score_windows(pool.get_plan(), record));
  }

  QosPool pool;
};

using Combination = std::tuple<Tenant, Failure>;

Combination find_combination(const std::string& tenant, const std::string& failure) {
  const std::vector<Tenant> tenants = list_tenants();
  const std::vector<Failure> failures = list_failures();
  return {*std::ranges::find(tenants, tenant, &Tenant::name),
          *std::ranges::find(failures, failure, &Failure::name)};
}

std::string format_name(const testing::TestParamInfo<Combination>& info) {
  return std::get<0>(info.param).name + "_" + std::get<1>(info.param).name;
}

INSTANTIATE_TEST_SUITE_P(Sample, SlowSelfishTenant,
                         testing::Values(find_combination("HugeWrites", "CrashWithoutManager"),
                                         find_combination("HugeWrites", "SlowCpu"),
                                         find_combination("OneSector", "Crash")),
                         format_name);
/// Takes half an hour of a core, and journal/selfish-tenants.md lists the combinations that fail.
/// Run it with --gtest_also_run_disabled_tests after a change of rate control or eviction.
INSTANTIATE_TEST_SUITE_P(DISABLED_All, SlowSelfishTenant,
                         testing::Combine(testing::ValuesIn(list_tenants()),
                                          testing::ValuesIn(list_failures())),
                         format_name);

TEST_P(SlowSelfishTenant, HarmsNoOtherDisk) {
  const auto& [tenant, failure] = GetParam();
  pool.add_reserved_disks(
      {.load = 0.5, .disk_count = 8, .demand = 0.95, .workload = {.range = kWorkingSet}});
  for (int index = 0; index < 6; ++index) {
    pool.add_greedy_disk({.queue_depth = 4, .sizes = {{256 * kKiB}}, .range = kWorkingSet});
  }
  pool.prefill_disks(kWorkingSet);
  const std::vector<SimDisk*> light_disks = add_disks("light", 24, {});
  const std::vector<SimDisk*> tenant_disks = add_disks("tenant", tenant.disk_count, tenant.policy);
  pool.run_for(5s);
  pool.start_reserved_disks();
  for (SimDisk* disk : light_disks) {
    disk->start_workload({.rate = 4,
                          .is_poisson = true,
                          .sizes = {{4 * kKiB, 9}, {32 * kKiB, 1}},
                          .range = kWorkingSet});
  }
  const check::Period idle = pool.run_period(4s);

  std::set<ServerId> lost_servers;
  pool.on_map_change = [&](const pb::ClusterMap&) {
    for (int server = 0; server < pool.get_map().servers_size(); ++server) {
      if (!pool.get_map().servers(server).is_up()) {
        lost_servers.insert(server);
      }
    }
  };
  pool.start_greedy_disks();
  for (SimDisk* disk : tenant_disks) {
    disk->start_workload(tenant.workload);
  }
  pool.run_for(3s);
  const double failure_time = pool.get_seconds();
  failure.inject(pool);
  double degraded_seconds = 0;
  for (int step = 0; step < 220; ++step) {
    pool.run_for(100ms);
    degraded_seconds += pool.is_fully_replicated() ? 0 : 0.1;
  }
  const check::Period settled{failure_time + 10, pool.get_seconds()};
  const bool is_replicated = pool.is_fully_replicated();
  EXPECT_TRUE(pool.stop_workloads());

  uint64_t missed_count = 0;
  double lowest_ratio = 1;
  for (SimDisk* disk : pool.reserved_disks) {
    const check::ReservationResult result = check_windows(*disk);
    missed_count += result.missed_count;
    lowest_ratio = std::min(lowest_ratio, result.lowest_ratio);
  }
  double tenant_ratio = 1;
  int unreported_count = 0;
  pool.get_manager(0).start();
  pool.run_for(10s);
  for (const auto& disk : pool.get_disks()) {
    const check::ReservationResult result = check_windows(*disk);
    if (disk->get_name().starts_with("tenant")) {
      tenant_ratio = std::min(tenant_ratio, result.lowest_ratio);
    }
    if (!result.missed_periods.empty()) {
      unreported_count +=
          pool.call_api("GET", "/v1/events?type=reservation_unmet&disk=" + disk->get_name())
                  .body.at("items")
                  .empty()
              ? 1
              : 0;
    }
  }
  const double greedy_units = sum_device_units(pool.greedy_disks, settled);
  const double tenant_units = sum_device_units(tenant_disks, settled);
  const double idle_p99 = measure_p99(light_disks, idle);
  const double storm_p99 = measure_p99(light_disks, settled);
  fmt::print(
      "{:<24}{:<20} lost {} degraded {:4.1f}{} stall {:5.2f} light {:5.1f}/{:<7.1f} missed "
      "{:3} worst {:.3f} tenant {:.3f} unrep {} greedy {:5.0f} tenant {:5.0f}\n",
      tenant.name, failure.name, lost_servers.size(), degraded_seconds, is_replicated ? " " : "+",
      pool.get_longest_stall(), 1000 * idle_p99, 1000 * storm_p99, missed_count, lowest_ratio,
      tenant_ratio, unreported_count, greedy_units, tenant_units);

  EXPECT_THAT(pool.list_safety_violations(), IsEmpty());
  lost_servers.erase(failure.is_server_lost ? 1 : ServerId(-1));
  EXPECT_THAT(lost_servers, IsEmpty());
  EXPECT_TRUE(is_replicated);
  EXPECT_LT(pool.get_longest_stall(), 10);
  EXPECT_EQ(unreported_count, 0);
  if (tenant.name == "HugeWrites" && failure.name == "SlowCpu") {
    expect_unless_open_bug("QOS-30", missed_count, testing::Eq(0U));
    return;
  }
  EXPECT_EQ(missed_count, 0);
  EXPECT_GT(greedy_units + (tenant.policy.reservation == 0 ? tenant_units : 0), 0.035 * kPoolUnits);
}

}  // namespace
}  // namespace flowdisk::sim
