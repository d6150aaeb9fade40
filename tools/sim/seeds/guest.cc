#include "sim/seeds/guest.h"

#include <spdlog/spdlog.h>

namespace flowdisk::sim {
namespace {

constexpr ByteRange kFirstSector{0, kSectorBytes};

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
      workload_(&disk_.start_workload(workload_options_)) {
  disk_.get_history().mixes_zero_flags = true;
}

void Guest::submit_burst() {
  if (workload_ != nullptr) {
    workload_->submit_batch(random_.generate_below(6));
  }
}

size_t Guest::choose_other_host() {
  const size_t host_count = cluster_.get_hosts().size();
  return (host_index_ + random_.generate_between(1, host_count - 1)) % host_count;
}

void Guest::stop_workloads() {
  disk_.stop_workloads();
  workload_ = nullptr;
}

void Guest::reboot() {
  spdlog::info("the VM of {} reboots", disk_.get_name());
  DiskClient& client = disk_.get_client();
  client.mark_deposed();
  client.close();
  if (has_stopped_source_) {
    other_client_->close();
  }
  disk_.connect_client(cluster_.get_host(host_index_).get_name(), client.get_socket_path());
  start_workload();
}

void Guest::start_move() {
  if (!std::exchange(is_moving_, true)) {
    submit_burst();
    host_index_ = choose_other_host();
  }
}

void Guest::move_to_other_host(Duration timeout) {
  start_move();
  spdlog::info("attaching {} to host-{}", disk_.get_name(), host_index_);
  if (cluster_.attach_disk(disk_, host_index_, timeout)) {
    is_moving_ = false;
    is_move_requested_ = false;
    start_workload();
  }
}

void Guest::advance_migration(Duration timeout) {
  if (!is_migrating()) {
    other_host_index_ = choose_other_host();
    migration_step_ = &Guest::attach_destination;
  }
  (this->*migration_step_)(timeout);
}

void Guest::attach_destination(Duration timeout) {
  const std::string& host = cluster_.get_host(other_host_index_).get_name();
  spdlog::info("attaching {} to {} for a migration", disk_.get_name(), host);
  const ApiResult result =
      cluster_.call_api("POST", fmt::format("/v1/disks/{}/attach", disk_.get_name()),
                        {{"host", host}, {"migrate", true}}, timeout);
  if (result.status != 200) {
    return;
  }
  const std::string uri = result.body.at("nbd_uri");
  other_client_ = &disk_.connect_reader(uri.substr(uri.find('=') + 1));
  // QEMU reads one sector when it starts.
  if (random_.generate_bool(0.8)) {
    submit_burst();
    other_client_->submit_request(check::RequestType::kRead, kFirstSector);
  }
  migration_step_ = &Guest::switch_or_abort;
}

void Guest::switch_or_abort(Duration timeout) {
  migration_step_ = &Guest::detach_other_host;
  other_client_->mark_deposed();
  other_client_->close();
  if (random_.generate_bool(0.25)) {
    spdlog::info("the migration of {} is aborted", disk_.get_name());
    return;
  }
  // Otherwise the source keeps running, as after `cont`.
  const bool is_source_stopped = random_.generate_bool(0.7);
  submit_burst();
  if (is_source_stopped) {
    stop_workloads();
    cluster_.wait_until([this] { return disk_.get_client().is_idle(); }, timeout);
  }
  DiskClient& source = disk_.get_client();
  // The source may write until the destination has, and the checker allows that only until the
  // destination's first reply.
  WorkloadOptions options = workload_options_;
  if (workload_ != nullptr || !source.is_idle()) {
    options.write_share = 1 - options.trim_share - options.zero_share - options.flush_share;
  }
  source.mark_deposed();
  std::swap(host_index_, other_host_index_);
  spdlog::info("the VM of {} switches to host-{}", disk_.get_name(), host_index_);
  DiskClient& destination =
      disk_.connect_client(get_host().get_name(), other_client_->get_socket_path());
  other_client_ = &source;
  has_stopped_source_ = true;
  workload_ = &disk_.start_workload(options);
  destination.submit_request(check::RequestType::kWrite, kFirstSector,
                             [&source](const check::Request& reply) {
                               if (reply.outcome == check::Outcome::kSuccess) {
                                 source.submit_request(check::RequestType::kWrite, kFirstSector);
                               }
                             });
}

void Guest::detach_other_host(Duration timeout) {
  const std::string& host = cluster_.get_host(other_host_index_).get_name();
  const bool is_forced = random_.generate_bool(0.5);
  if (!is_forced) {
    other_client_->close();
  }
  spdlog::info("detaching {} from {}", disk_.get_name(), host);
  const ApiResult result =
      cluster_.call_api("POST", fmt::format("/v1/disks/{}/detach", disk_.get_name()),
                        {{"host", host}, {"force", is_forced}}, timeout);
  // An earlier attempt may have succeeded after its timeout.
  if (result.status == 200 || result.body.dump().contains("not to host")) {
    migration_step_ = nullptr;
    has_stopped_source_ = false;
    stop_workloads();
    workload_ = &disk_.start_workload(workload_options_);
  }
}

}  // namespace flowdisk::sim
