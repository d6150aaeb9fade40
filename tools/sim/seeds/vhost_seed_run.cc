#include "sim/seeds/vhost_seed_run.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "check/limits.h"
#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

constexpr Duration kFaultPeriod = 30s;
/// Exceeds the time after which a stop returns the incomplete requests.
constexpr Duration kMaxFaultDuration = 4s;

WorkloadOptions choose_workload(Random& random) {
  const double zero_share = random.generate_bool(0.3) ? 0.05 : 0;
  return {.rate = static_cast<double>(random.generate_between(8, 24)),
          .is_poisson = true,
          .batch_size = static_cast<uint32_t>(random.generate_between(1, 3)),
          .queue_depth = 128,
          .write_share = 0.2 + 0.4 * random.generate_fraction(),
          .trim_share = zero_share,
          .zero_share = zero_share,
          .sizes = {{512, 4}, {1536, 2}, {4 * kKiB, 4}, {72 * kKiB, 0.1}},
          .alignment = random.generate_bool(0.5) ? kSectorBytes : 4 * kKiB,
          .zipf_exponent = 0.6 + 0.6 * random.generate_fraction()};
}

class VhostSeedRun {
 public:
  explicit VhostSeedRun(uint64_t seed)
      : random_(seed),
        cluster_({.seed = random_.generate(),
                  .server_count = 3,
                  .host_count = 3,
                  .layout = {.group_count = 4, .stripe_bytes = 8 * kKiB}}),
        process_(cluster_.get_simulation(), "fault"),
        disk_(cluster_.add_disk(
            {.size_bytes = 128 * kKiB,
             .limit = random_.generate_bool(0.7) ? random_.generate_between(40, 80) : 0})),
        has_reader_(random_.generate_bool(0.5)),
        nbd_path_(disk_.get_client().get_socket_path()) {
    disk_.use_vhost_user();
    // One queue has most of the requests, and so a backlog and runs of writes.
    get_guest().choose_queue = [this, share = random_.generate_fraction()] {
      return random_.generate_bool(share)
                 ? 0
                 : random_.generate_below(get_guest().get_options().queue_count);
    };
    workload_ = &disk_.start_workload(choose_workload(random_));
    connect_reader();
  }

  SeedResult execute() {
    const Time end_time = process_.now() + kFaultPeriod;
    while (process_.now() < end_time) {
      cluster_.run_for(random_.generate_duration({0s, 2s}));
      const double choice = random_.generate_fraction();
      if (choice < 0.6) {
        migrate_guest();
      } else if (choice < 0.7) {
        stop_guest();
        spdlog::info("the VM is restored on its host");
        start_guest_process();
      } else if (choice < 0.8) {
        stop_guest();
        continue_guest();
      } else {
        inject_faults();
      }
    }
    cluster_.run_for(kMaxFaultDuration);
    close_reader();
    if (!cluster_.stop_workloads() || !disk_.read_range({0, disk_.get_size()})) {
      result_.violations.emplace_back("requests were still pending after healing");
    }
    check_record();
    result_.trace_hash = cluster_.get_simulation().get_trace_hash();
    return std::move(result_);
  }

 private:
  GuestDriver& get_guest() { return disk_.get_client().get_guest(); }
  VhostFrontEnd& get_front_end() { return disk_.get_client().get_front_end(); }

  /// A backup reads the disk over NBD, on the host of the VM.
  void connect_reader() {
    if (has_reader_) {
      reader_ = &disk_.connect_reader(nbd_path_);
      reader_workload_.emplace(
          cluster_.get_client_environment().process, *reader_,
          WorkloadOptions{
              .rate = 10, .is_poisson = true, .write_share = 0, .range = {0, 2 * kUnitBytes}});
    }
  }

  void close_reader() {
    if (reader_workload_) {
      reader_workload_.reset();
      reader_->mark_deposed();
      reader_->close();
    }
  }

  void schedule_undo(Task undo) {
    process_.schedule_after(random_.generate_duration({1ms, kMaxFaultDuration}), std::move(undo));
  }

  /// Leaves writes applied and unanswered, and reads stalled, beside a backlog.
  void inject_faults() {
    HostNode& host = cluster_.get_host(host_index_);
    if (random_.generate_bool(0.5)) {
      spdlog::info("the replies to {} are delayed", host.get_name());
      host.frame_filter = [this](const Identity& /*peer*/, const Frame& frame) {
        return frame.type == MessageType::kIoReply && random_.generate_bool(0.5)
                   ? random_.generate_duration({0s, kMaxFaultDuration})
                   : kDeliverFrame;
      };
      schedule_undo([&host] { host.frame_filter = nullptr; });
    }
    for (ServerNode* server : cluster_.get_servers()) {
      if (random_.generate_bool(0.15)) {
        spdlog::info("{} is paused", server->get_name());
        ++result_.counters[Counter::kServerPause];
        server->set_paused(true);
        schedule_undo([server] { server->set_paused(false); });
      }
    }
    workload_->submit_batch(random_.generate_below(80));
    cluster_.run_for(random_.generate_duration({0s, random_.generate_bool(0.5) ? 20ms : 1000ms}));
    if (random_.generate_bool(0.4)) {
      spdlog::info("{} crashes", host.get_name());
      ++result_.counters[Counter::kHostCrash];
      host.crash();
      schedule_undo([&host] { host.start(); });
    }
  }

  void stop_guest() {
    inject_faults();
    VhostFrontEnd& front_end = get_front_end();
    get_guest().set_paused(true);
    front_end.stop_queues();
    // Without an agent, QEMU continues from the used indexes.
    cluster_.get_simulation().run_until(
        [&] { return front_end.are_queues_stopped() || front_end.get_channel()->is_closed; });
  }

  void continue_guest() {
    get_front_end().start_queues();
    get_guest().set_paused(false);
  }

  void start_guest_process() {
    get_front_end().continue_in_new_process(
        std::filesystem::path(nbd_path_).replace_extension(DiskClient::kVhostUserExtension));
    get_guest().set_paused(false);
  }

  /// Repeats the call until it succeeds, and returns its body.
  nlohmann::json call_disk_api(std::string_view command, const nlohmann::json& body) {
    ApiResult result;
    const bool has_succeeded = cluster_.wait_until([&] {
      result = cluster_.call_api("POST", fmt::format("/v1/disks/{}/{}", disk_.get_name(), command),
                                 body);
      // An earlier attempt may have succeeded after its timeout.
      return result.status == 200 || result.body.dump().contains("not to host");
    });
    if (!has_succeeded) {
      throw std::runtime_error(fmt::format("{} failed: {}", command, result.body.dump()));
    }
    return result.body;
  }

  void migrate_guest() {
    size_t other_index =
        (host_index_ + random_.generate_between(1, 2)) % cluster_.get_hosts().size();
    const std::string uri =
        call_disk_api("attach",
                      {{"host", cluster_.get_host(other_index).get_name()}, {"migrate", true}})
            .at("nbd_uri");
    stop_guest();
    if (random_.generate_bool(0.15)) {
      spdlog::info("the migration is aborted");
      continue_guest();
    } else {
      ++result_.counters[Counter::kMigration];
      std::swap(host_index_, other_index);
      spdlog::info("the VM switches to host-{}", host_index_);
      nbd_path_ = uri.substr(uri.find('=') + 1);
      close_reader();
      start_guest_process();
      connect_reader();
      cluster_.run_for(random_.generate_duration({0s, 1s}));
      if (random_.generate_bool(0.4)) {
        inject_faults();
      }
    }
    call_disk_api("detach", {{"host", cluster_.get_host(other_index).get_name()}, {"force", true}});
  }

  void check_record() {
    const check::DiskRecord& record = disk_.get_record();
    result_.counters[Counter::kRequests] += record.requests.size();
    std::ranges::copy(cluster_.list_safety_violations(), std::back_inserter(result_.violations));
    if (const auto failed =
            std::ranges::find(record.requests, check::Outcome::kError, &check::Request::outcome);
        failed != record.requests.end()) {
      result_.violations.push_back(fmt::format("the request {}+{} failed at {:.6f}", failed->offset,
                                               failed->length, to_seconds(failed->completed)));
    }
    if (const check::LimitResult limits = check::check_limits(record); limits.exceeded_count > 0) {
      result_.violations.push_back(
          fmt::format("a window exceeds the limit by a factor {:.3f} at {:.3f}", limits.peak_ratio,
                      limits.peak_time));
    }
  }

  Random random_;
  SimCluster cluster_;
  SimProcess process_;
  SimDisk& disk_;
  const bool has_reader_;
  /// Of the VM.
  size_t host_index_ = 0;
  std::string nbd_path_;
  Workload* workload_ = nullptr;
  DiskClient* reader_ = nullptr;
  std::optional<Workload> reader_workload_;
  SeedResult result_;
};

}  // namespace

SeedResult run_vhost_seed(uint64_t seed) { return VhostSeedRun(seed).execute(); }

}  // namespace flowdisk::sim
