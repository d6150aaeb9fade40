// Measures the socket layer alone: one server answers small requests with 8 KiB replies on many
// loopback connections, each with one request in flight.
#include <sched.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <latch>
#include <thread>

#include "config/certificate_authority.h"
#include "linux/network/socket_network.h"

namespace flowdisk {
namespace {

constexpr size_t kRequestBytes = 100;

struct Options {
  NetworkConfig network;
  std::string address = "127.0.0.1:23290";
  int server_core_count = 8;
  int client_thread_count = 8;
  int connection_count = 400;
  double requests_per_second = 0;
  double work_us = 3;
  double seconds = 3;
};

struct Measurement {
  std::vector<Duration> latencies;
  Duration cpu_time{};
};

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

/// Restricts this thread, and the threads that it starts, to the cores in [`first`, `end`).
void set_cores(int first, int end) {
  cpu_set_t cores{};
  for (int core = first; core < end; ++core) {
    CPU_SET(core, &cores);
  }
  FLOWDISK_CHECK(sched_setaffinity(0, sizeof(cores), &cores) == 0);
}

/// Calls `on_message` for every `message_bytes` received bytes.
class MessageReader final : ConnectionHandler {
 public:
  MessageReader(std::unique_ptr<Connection> connection, size_t message_bytes,
                Callback<void(Connection&)> on_message)
      : connection_(std::move(connection)),
        message_bytes_(message_bytes),
        on_message_(std::move(on_message)) {
    connection_->set_handler(*this);
  }

 private:
  void handle_data(ByteSpan bytes) override {
    for (byte_count_ += bytes.size(); byte_count_ >= message_bytes_;
         byte_count_ -= message_bytes_) {
      on_message_(*connection_);
    }
  }

  void handle_closed(const Error&) override {}

  std::unique_ptr<Connection> connection_;
  const size_t message_bytes_;
  Callback<void(Connection&)> on_message_;
  size_t byte_count_ = 0;
};

Measurement run_client(Options options, std::latch& connected) {
  set_cores(options.server_core_count, CPU_SETSIZE);
  options.network.io_thread_count = 0;
  const auto loop = create_linux_loop({.poll_duration = 0us}).value();
  const auto network = create_socket_network(*loop, options.network).value();
  const Buffer request = Buffer::allocate_zeroed(kRequestBytes);
  const Duration interval =
      options.requests_per_second == 0
          ? 1ns
          : from_seconds(options.connection_count / options.requests_per_second);
  Measurement measurement;
  std::deque<MessageReader> readers;
  int connecting_count = options.connection_count / options.client_thread_count;
  for (int index = 0; index < connecting_count; ++index) {
    auto connection = network->connect(options.address, {.peer = {Role::kServer, "benchmark"}});
    connection->send(request);
    auto on_reply = [&, send_time = Time()](Connection& connection) mutable {
      if (send_time != Time()) {
        measurement.latencies.push_back(loop->now() - send_time);
      } else if (--connecting_count == 0) {
        connected.count_down();
      }
      send_time = std::max(loop->now(), send_time + interval / 2 + loop->generate_jitter(interval));
      loop->add_timer(send_time, [&] { connection.send(request); });
    };
    readers.emplace_back(std::move(connection), kUnitBytes, on_reply);
  }
  Timer stop_timer(*loop, [&] { loop->stop(); });
  const Time connect_deadline = loop->now() + options.network.handshake_timeout;
  while (!connected.try_wait()) {
    FLOWDISK_CHECK(loop->now() < connect_deadline);
    stop_timer.start_after(1ms);
    loop->run();
  }
  measurement = {.cpu_time = -read_clock(CLOCK_THREAD_CPUTIME_ID)};
  stop_timer.start_after(from_seconds(options.seconds));
  loop->run();
  measurement.cpu_time += read_clock(CLOCK_THREAD_CPUTIME_ID);
  return measurement;
}

void run_clients(const Options& options) {
  std::latch connected(options.client_thread_count);
  std::vector<Measurement> measurements(options.client_thread_count);
  std::deque<std::jthread> threads;
  for (Measurement& measurement : measurements) {
    threads.emplace_back([&] { measurement = run_client(options, connected); });
  }
  connected.wait();
  Duration server_time = -read_clock(CLOCK_PROCESS_CPUTIME_ID);
  std::this_thread::sleep_for(from_seconds(options.seconds));
  server_time += read_clock(CLOCK_PROCESS_CPUTIME_ID);
  threads.clear();
  std::vector<Duration> latencies;
  for (const Measurement& measurement : measurements) {
    server_time -= measurement.cpu_time;
    latencies.insert(latencies.end(), measurement.latencies.begin(), measurement.latencies.end());
  }
  std::ranges::sort(latencies);
  const size_t count = latencies.size();
  fmt::print("{:.0f} requests/s, p50 {} us, p99 {} us, server {:.2f} cores, {:.1f} us/request\n",
             count / options.seconds, latencies.at(count / 2) / 1us,
             latencies.at(count * 99 / 100) / 1us, to_seconds(server_time) / options.seconds,
             to_seconds(server_time) * 1e6 / count);
}

void run_server(const Options& options) {
  set_cores(0, options.server_core_count);
  const auto loop = create_linux_loop().value();
  const auto network = create_socket_network(*loop, options.network).value();
  const Buffer reply = Buffer::allocate_zeroed(kUnitBytes);
  const auto send_reply = [&](Connection& connection) {
    for (const Time end = loop->now() + from_seconds(options.work_us / 1e6); loop->now() < end;) {
    }
    connection.send(reply);
  };
  std::deque<MessageReader> readers;
  const auto listener = network->listen(options.address, LinkKind::kData, [&](auto connection) {
    readers.emplace_back(std::move(connection), kRequestBytes, send_reply);
  });
  if (!listener) {
    throw std::runtime_error(listener.error().message);
  }
  const std::jthread clients([&] {
    run_clients(options);
    loop->stop();
  });
  loop->run();
}

}  // namespace
}  // namespace flowdisk

int main(int argc, char** argv) try {
  using namespace flowdisk;
  Options options;
  std::string directory;
  int64_t offload_us = options.network.offload_threshold.batch_duration / 1us;
  CLI::App app("Measures the socket layer of one server");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", directory, "An existing directory for certificates")->required();
  app.add_option("--address", options.address);
  app.add_option("--server-cores", options.server_core_count)->check(CLI::Range(1, 256));
  app.add_option("--client-threads", options.client_thread_count)->check(CLI::PositiveNumber);
  app.add_option("--connections", options.connection_count)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.requests_per_second, "Requests per second; 0 is unlimited");
  app.add_option("--work-us", options.work_us, "Time per request on the server's loop thread");
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_option("--io-threads", options.network.io_thread_count);
  app.add_option("--offload-us", offload_us);
  app.add_option("--offload-utilization", options.network.offload_threshold.utilization);
  app.add_flag("!--plaintext", options.network.is_data_encrypted);
  CLI11_PARSE(app, argc, argv);
  options.client_thread_count = std::min(options.client_thread_count, options.connection_count);
  options.network.offload_threshold.batch_duration = offload_us * 1us;
  const CredentialPaths paths(directory);
  options.network.tls = {paths.authority, paths.certificate, paths.key};
  CertificateAuthority(directory, "ca")
      .issue_certificate({"server", "benchmark", {{"127.0.0.1", 1}}}, paths.key, paths.certificate);
  run_server(options);
} catch (const std::exception& exception) {
  std::fprintf(stderr, "%s\n", exception.what());
  return 1;
}
