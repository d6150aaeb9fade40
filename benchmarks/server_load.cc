// Many hosts in one process, which speak the real protocol to one server. `one_server.py` runs it.
// Each host has one disk. Every request is due, and every read is compared with the latest write.
// Each line of the standard input is a `Job`, and yields "start" and a line of JSON.
#include <absl/container/flat_hash_map.h>

#include <CLI/CLI.hpp>
#include <barrier>
#include <deque>
#include <iostream>
#include <random>
#include <set>
#include <thread>

#include "config/certificate_authority.h"
#include "config/files.h"
#include "linux/network/socket_network.h"
#include "protocol/attachment_token.h"
#include "protocol/connection_class.h"
#include "protocol/session_codec.h"

namespace flowdisk {
namespace {

constexpr Session kSession{.attach_epoch = 1, .counter = 1, .nonce = 1};
/// Each write is a random slice of this many random bytes.
constexpr size_t kPatternBytes = 256 * kKiB;
constexpr Duration kWarmUpTime = 700ms;

struct Options {
  std::string directory;
  std::string secret_file;
  std::vector<std::string> addresses;
  int host_count = 400;
  int thread_count = 4;
  uint64_t disk_bytes = 2 * kMiB;
};

struct Job {
  /// Of Poisson arrivals. With 0, only `depth` limits the rate.
  double requests_per_second = 0;
  /// The bound on incomplete fragments, divided by the number of hosts.
  double depth = 1;
  /// 0 selects the mix of `choose_request_bytes`.
  uint64_t request_kib = 0;
  uint64_t write_percent = 0;
  double seconds = 0;
};

struct Measurement {
  uint64_t unit_count = 0;
  uint64_t retry_count = 0;
  std::vector<Duration> latencies;
};

struct Fragment {
  IoRequest request;
  size_t pattern_offset = 0;
  Time start_time;
};

struct Host {
  DiskId disk = 0;
  std::unique_ptr<Network> network;
  std::vector<std::unique_ptr<Channel>> channels;
  uint64_t request_count = 0;
  uint64_t next_sequence = 1;
  std::set<uint64_t> pending_sequences;
  absl::flat_hash_map<uint64_t, Fragment> fragments;
  /// For each unit of the disk: the offset of its data in the pattern.
  std::vector<uint32_t> pattern_offsets;
};

[[noreturn]] void exit_with_error(std::string_view message) {
  fmt::print(stderr, "{}\n", message);
  std::_Exit(1);
}

class HostGroup {
 public:
  HostGroup(const Options& options, int thread_index) : options_(options) {
    std::generate_n(pattern_.data(), pattern_.size(), [&] { return std::byte(random_()); });
    const std::string secret = read_file(options.secret_file);
    for (int index = thread_index; index < options.host_count; index += options.thread_count) {
      connect_host(hosts_.emplace_back(), index, secret);
    }
    run_until_idle();
    for (uint64_t offset = 0; offset < options.disk_bytes; offset += kMaxFragmentBytes) {
      for (Host& host : hosts_) {
        start_fragment(host, Operation::kWrite, {offset, kMaxFragmentBytes});
      }
      run_until_idle();
    }
  }

  Measurement run_job(const Job& job, Time start_time) {
    job_ = job;
    arrival_time_ = loop_->now();
    start_time_ = start_time;
    end_time_ = start_time + from_seconds(job.seconds);
    timer_.start_soon();
    loop_->run();
    return std::exchange(measurement_, {});
  }

 private:
  void connect_host(Host& host, int index, const std::string& secret) {
    const std::string name = fmt::format("host-{}", index);
    const CredentialPaths paths(Path(options_.directory) / "nodes" / name);
    host.disk = mix_bits(index + 1);
    host.request_count = random_() % kMiB;
    host.pattern_offsets.resize(options_.disk_bytes / kUnitBytes);
    host.network = create_socket_network(*loop_, {.tls = paths.get_cluster_files(),
                                                  .handshake_timeout = 60s,
                                                  .io_thread_count = 0})
                       .value();
    pb::ClientMessage message;
    message.mutable_ping()->set_connection_class(pb::CLASS_PRIORITY);
    for (const std::string& address : options_.addresses) {
      host.channels.push_back(std::make_unique<Channel>(
          host.network->connect(address, {.peer = {Role::kServer, "server-0"}}),
          Channel::Callbacks{
              .on_frame = [this, &host](Frame& frame) { return handle_frame(host, frame); },
              .on_closed = [](const Error& error) { exit_with_error(error.message); }}));
      host.channels.back()->send(MessageType::kClient, message);
    }
    message.mutable_map_request();
    host.channels.front()->send(MessageType::kClient, message);
    pb::OpenRequest& open = *message.mutable_open_request();
    open.set_disk(host.disk);
    open.set_token(compute_attachment_token(secret, host.disk, kSession.attach_epoch, name));
    encode_session(kSession, open.mutable_session());
    host.channels.front()->send(MessageType::kClient, message);
    ++incomplete_count_;
  }

  void run_until_idle() {
    end_time_ = loop_->now();
    loop_->run();
  }

  Result<> handle_frame(Host& host, Frame& frame) {
    if (frame.type == MessageType::kIoReply) {
      return handle_reply(host, frame.decode<IoReply>().value(), frame.payload.data);
    }
    pb::ClientMessage message;
    FLOWDISK_CHECK(frame.parse(message));
    if (message.has_map_reply()) {
      map_ = message.map_reply().map();
    } else if (message.has_open_reply()) {
      if (message.open_reply().status() != pb::OpenReply::OK) {
        return make_error(ErrorCode::kIo, "open reply has status {}, expected 0",
                          static_cast<int>(message.open_reply().status()));
      }
      record_completion();
    }
    return {};
  }

  Result<> handle_reply(Host& host, const IoReply& reply, const Buffer& data) {
    const Fragment fragment = host.fragments.extract(reply.request_id).mapped();
    const IoRequest& request = fragment.request;
    if (reply.status == IoStatus::kRetryLater) {
      ++measurement_.retry_count;
      send_fragment(host, fragment);
      return {};
    }
    if (reply.status != IoStatus::kOk) {
      return make_error(ErrorCode::kIo, "reply has status {}, expected 0",
                        std::to_underlying(reply.status));
    }
    for (uint64_t offset = 0; offset < request.length; offset += kUnitBytes) {
      uint32_t& pattern_offset = host.pattern_offsets[(request.offset + offset) / kUnitBytes];
      if (request.operation == Operation::kWrite) {
        pattern_offset = fragment.pattern_offset + offset;
      } else if (data.size() != request.length ||
                 std::memcmp(data.data() + offset, pattern_.data() + pattern_offset, kUnitBytes) !=
                     0) {
        return make_error(ErrorCode::kCorrupt, "wrong data: disk {:x}, offset {}", host.disk,
                          request.offset + offset);
      }
    }
    host.pending_sequences.erase(request.sequence);
    if (const Time now = loop_->now(); now >= start_time_ && now < end_time_) {
      measurement_.unit_count += count_units(request.length);
      measurement_.latencies.push_back(now - fragment.start_time);
    }
    record_completion();
    return {};
  }

  void record_completion() {
    --incomplete_count_;
    timer_.start_soon();
  }

  /// The mean of the mix is 31 KiB.
  uint64_t choose_request_bytes() {
    if (job_.request_kib > 0) {
      return job_.request_kib * kKiB;
    }
    const uint64_t percentile = random_() % 100;
    return kKiB * (percentile < 70 ? 8 : (percentile < 80 ? 32 : (percentile < 95 ? 64 : 256)));
  }

  void generate_requests() {
    const Time now = loop_->now();
    if (now >= end_time_) {
      if (incomplete_count_ == 0) {
        loop_->stop();
      }
      return;
    }
    while (incomplete_count_ < job_.depth * hosts_.size() && arrival_time_ <= now) {
      if (job_.requests_per_second > 0) {
        std::exponential_distribution interval(job_.requests_per_second / options_.thread_count);
        arrival_time_ += from_seconds(interval(random_));
      }
      const bool is_write = random_() % 100 < job_.write_percent;
      const uint64_t request_bytes = choose_request_bytes();
      const uint64_t length = std::min(request_bytes, kMaxFragmentBytes);
      // A real request's fragments go to several servers, so this server gets each from another
      // host.
      for (uint64_t byte_count = 0; byte_count < request_bytes; byte_count += length) {
        start_random_fragment(is_write ? Operation::kWrite : Operation::kRead, length);
      }
    }
    if (arrival_time_ > now) {
      timer_.start_at(arrival_time_);
    }
  }

  /// No two incomplete fragments overlap, so each read has one correct result.
  void start_random_fragment(Operation operation, uint64_t length) {
    while (true) {
      Host& host = hosts_[random_() % hosts_.size()];
      const ByteRange range{random_() % (options_.disk_bytes / length) * length, length};
      if (std::ranges::none_of(host.fragments, [&](const auto& entry) {
            return range.overlaps({entry.second.request.offset, entry.second.request.length});
          })) {
        return start_fragment(host, operation, range);
      }
    }
  }

  void start_fragment(Host& host, Operation operation, ByteRange range) {
    const GroupId group = (range.offset / kMaxFragmentBytes + host.disk) % map_.groups_size();
    const uint64_t sequence = operation == Operation::kWrite
                                  ? *host.pending_sequences.insert(host.next_sequence++).first
                                  : 0;
    ++incomplete_count_;
    send_fragment(host, {.request = {.disk = host.disk,
                                     .group_epoch = map_.groups(group).epoch(),
                                     .offset = range.offset,
                                     .length = range.length,
                                     .sequence = sequence,
                                     .session = kSession,
                                     .group = group,
                                     .transit_delay_us = kNoTransitDelay,
                                     .weight = 1,
                                     .operation = operation,
                                     .flags = kIoFlagAllowsOverwrites},
                         .pattern_offset = random_() % (kPatternBytes - kMaxFragmentBytes),
                         .start_time = loop_->now()});
  }

  void send_fragment(Host& host, Fragment fragment) {
    IoRequest& request = fragment.request;
    request.request_id = ++host.request_count;
    request.watermark =
        host.pending_sequences.empty() ? host.next_sequence : *host.pending_sequences.begin();
    host.fragments[request.request_id] = fragment;
    host.channels[request.request_id / 32 % host.channels.size()]->send(
        MessageType::kIoRequest, view_bytes(request),
        request.operation == Operation::kWrite
            ? Payload::create(pattern_.slice(fragment.pattern_offset, request.length))
            : Payload());
  }

  const Options& options_;
  const std::unique_ptr<LinuxLoop> loop_ = create_linux_loop().value();
  std::mt19937_64 random_{loop_->generate_random()};
  const Buffer pattern_ = Buffer::allocate(kPatternBytes);
  std::deque<Host> hosts_;
  pb::ClusterMap map_;
  int incomplete_count_ = 0;
  Job job_;
  Time arrival_time_;
  /// The measured interval. No request starts after it.
  Time start_time_ = Time::max();
  Time end_time_;
  Measurement measurement_;
  Timer timer_{*loop_, [this] { generate_requests(); }};
};

void print_result(std::span<const Measurement> measurements, double seconds) {
  Measurement total;
  for (const Measurement& part : measurements) {
    total.unit_count += part.unit_count;
    total.retry_count += part.retry_count;
    total.latencies.insert(total.latencies.end(), part.latencies.begin(), part.latencies.end());
  }
  std::ranges::sort(total.latencies);
  const size_t count = total.latencies.size();
  std::cout << fmt::format(R"({{"units_per_s": {}, "fragments_per_s": {}, "p50_us": {}, )"
                           R"("p99_us": {}, "retries": {}}})",
                           total.unit_count / seconds, count / seconds,
                           total.latencies.at(count / 2) / 1us,
                           total.latencies.at(count * 99 / 100) / 1us, total.retry_count)
            << '\n';
}

[[noreturn]] void run_jobs(const Options& options) {
  std::cout << std::unitbuf;
  const std::unique_ptr<LinuxLoop> clock = create_linux_loop().value();
  std::barrier barrier(options.thread_count + 1);
  Job job;
  Time start_time;
  std::vector<Measurement> measurements(options.thread_count);
  for (int index = 0; index < options.thread_count; ++index) {
    std::thread([&, index] {
      HostGroup hosts(options, index);
      while (true) {
        barrier.arrive_and_wait();
        barrier.arrive_and_wait();
        measurements[index] = hosts.run_job(job, start_time);
      }
    }).detach();
  }
  barrier.arrive_and_wait();
  std::cout << "ready" << '\n';
  while (std::cin >> job.requests_per_second >> job.depth >> job.request_kib >> job.write_percent >>
         job.seconds) {
    start_time = clock->now() + kWarmUpTime;
    barrier.arrive_and_wait();
    std::this_thread::sleep_for(start_time - clock->now());
    std::cout << "start" << '\n';
    barrier.arrive_and_wait();
    print_result(measurements, job.seconds);
  }
  std::_Exit(0);
}

}  // namespace
}  // namespace flowdisk

int main(int argc, char** argv) try {
  flowdisk::Options options;
  CLI::App app("Loads server-0 of a local cluster from many synthetic hosts");
  app.add_option("--dir", options.directory, "The cluster's directory")->required();
  app.add_option("--secret-file", options.secret_file, "Signs the attachment tokens")->required();
  app.add_option("--address", options.addresses, "Each host connects to each")->required();
  app.add_option("--hosts", options.host_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  options.thread_count = std::min(options.thread_count, options.host_count);
  flowdisk::run_jobs(options);
} catch (const std::exception& exception) {
  std::fprintf(stderr, "%s\n", exception.what());
  return 1;
}
