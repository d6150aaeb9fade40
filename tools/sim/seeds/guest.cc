#include "sim/seeds/guest.h"

#include <spdlog/spdlog.h>

namespace flowdisk::sim {
namespace {

DiskOptions choose_disk(Random& random, size_t host_index) {
  return {.host = host_index,
          .size_bytes = 32 * kKiB << random.generate_below(5),
          .reservation = random.generate_bool(0.4) ? 20U : 0U,
          .limit = random.generate_bool(0.25) ? random.generate_between(30, 80) : 0};
}

WorkloadOptions choose_workload(Random& random) {
  const double zero_share = random.generate_bool(0.5) ? 0.08 : 0;
  return {.rate = static_cast<double>(random.generate_between(4, 24)),
          .is_poisson = true,
          .batch_size = static_cast<uint32_t>(random.generate_between(1, 3)),
          .queue_depth = 2U << random.generate_below(5),
          .write_share = 0.1 + 0.5 * random.generate_fraction(),
          .trim_share = zero_share,
          .zero_share = zero_share,
          .flush_share = 0.01,
          .sizes =
              {{512, 3}, {1536, 3}, {4 * kKiB, 6}, {8 * kKiB, 4}, {20 * kKiB, 1}, {72 * kKiB, 0.2}},
          .alignment = random.generate_bool(0.5) ? kSectorBytes : 4 * kKiB};
}

}  // namespace

Guest::Guest(SimCluster& cluster, uint64_t seed)
    : cluster_(cluster),
      random_(seed),
      host_index_(random_.generate_below(cluster.get_hosts().size())),
      disk_(cluster.add_disk(choose_disk(random_, host_index_))),
      workload_options_(choose_workload(random_)),
      workload_(&disk_.start_workload(workload_options_)) {}

void Guest::submit_burst() { workload_->submit_batch(random_.generate_below(6)); }

void Guest::reboot() {
  spdlog::info("the VM of {} reboots", disk_.get_name());
  DiskClient& client = disk_.get_client();
  client.mark_deposed();
  client.close();
  disk_.connect_client(cluster_.get_host(host_index_).get_name(), client.get_socket_path());
  workload_ = &disk_.start_workload(workload_options_);
}

void Guest::move_to_other_host(Duration timeout) {
  if (!std::exchange(is_moving_, true)) {
    submit_burst();
    const size_t host_count = cluster_.get_hosts().size();
    host_index_ = (host_index_ + random_.generate_between(1, host_count - 1)) % host_count;
  }
  spdlog::info("attaching {} to host-{}", disk_.get_name(), host_index_);
  if (cluster_.attach_disk(disk_, host_index_, timeout)) {
    is_moving_ = false;
    is_move_requested_ = false;
    workload_ = &disk_.start_workload(workload_options_);
  }
}

}  // namespace flowdisk::sim
