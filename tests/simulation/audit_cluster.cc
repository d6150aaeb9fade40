#include "simulation/audit_cluster.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace flowdisk::sim {
namespace {

struct AuditDisk {
  DiskOptions options;
  uint64_t max_sector_count;
  uint32_t queue_depth = 8;
  double rate = 0;
  double write_share = 0.5;
};

std::vector<AuditDisk> list_audit_disks() {
  return {
      {{.name = "overlap", .size_bytes = kMiB}, 40, 16, 200},
      {{.name = "reconnect", .size_bytes = kMiB}, 40, 8, 150},
      {{.name = "moved", .size_bytes = kMiB}, 40, 8, 150},
      {{.name = "wide", .size_bytes = 2 * kMiB}, 700, 4, 10},
      {{.name = "cold", .size_bytes = 32 * kMiB}, 128, 8, 20},
      {{.name = "limited", .size_bytes = 4 * kMiB, .limit = 200}, 48},
      {{.name = "limited-moved", .size_bytes = kMiB, .limit = 150}, 48},
      {{.name = "capped", .size_bytes = 4 * kMiB, .bandwidth = kMiB}, 256, 4},
      {{.name = "reserved-large", .reservation = 1500, .weight = 1}, 128, 32, 0, 0.3},
      {{.name = "reserved-small", .reservation = 300, .weight = 1}, 16, 32},
      {{.name = "reserved-limited", .reservation = 300, .limit = 400}, 64, 32},
      {{.name = "reserved-paced", .reservation = 200, .weight = 1}, 16, 64, 150},
      {{.name = "storm-read", .size_bytes = 32 * kMiB}, 1024, 8, 0, 0.1},
      {{.name = "storm-write", .size_bytes = 32 * kMiB}, 512, 16, 0, 0.8},
  };
}

std::vector<WeightedSize> list_request_sizes(uint64_t max_sector_count) {
  std::vector<WeightedSize> sizes;
  for (uint64_t sector_count = 1; sector_count <= max_sector_count; ++sector_count) {
    sizes.push_back({sector_count * kSectorBytes});
  }
  return sizes;
}

check::Period find_longest_request(const check::DiskRecord& record, double start_seconds) {
  check::Period longest{};
  for (const check::Request& request : record.requests) {
    const check::Period period{std::max(start_seconds, to_seconds(request.issued)),
                               to_seconds(request.completed)};
    if (period.get_length() > longest.get_length()) {
      longest = period;
    }
  }
  return longest;
}

}  // namespace

AuditCluster::AuditCluster(uint64_t seed)
    : SimCluster({.seed = seed, .server_count = 5, .host_count = 3, .layout = {}}) {
  std::vector<AuditDisk> disks = list_audit_disks();
  for (AuditDisk& disk : disks) {
    disk.options.host = get_disks().size() % get_hosts().size();
    EXPECT_TRUE(add_disk(disk.options).write_range({0, disk.options.size_bytes}));
  }
  for (size_t index = 0; index < disks.size(); ++index) {
    const AuditDisk& disk = disks[index];
    get_disks()[index]->start_workload({.rate = disk.rate,
                                        .queue_depth = disk.queue_depth,
                                        .write_share = disk.write_share,
                                        .sizes = list_request_sizes(disk.max_sector_count)});
  }
  run_for(5s);
}

double AuditCluster::expect_latency_below(Duration max_latency, double start_seconds) {
  EXPECT_TRUE(stop_workloads());
  EXPECT_THAT(list_safety_violations(), testing::IsEmpty());
  const std::vector<AuditDisk> disks = list_audit_disks();
  double longest_seconds = 0;
  for (size_t index = 0; index < disks.size(); ++index) {
    const AuditDisk& disk = disks[index];
    if (disk.queue_depth * disk.max_sector_count * kSectorBytes <= kMiB) {
      const check::Period longest =
          find_longest_request(get_disks()[index]->get_record(), start_seconds);
      EXPECT_LT(longest.get_length(), to_seconds(max_latency))
          << disk.options.name << " from " << longest.start;
      longest_seconds = std::max(longest_seconds, longest.get_length());
    }
  }
  fmt::print("longest latency: {:.3f} s\n", longest_seconds);
  return longest_seconds;
}

}  // namespace flowdisk::sim
