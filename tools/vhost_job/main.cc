// Runs one job of benchmarks/fio_jobs.py over vhost-user-blk, which Debian's fio cannot do, and
// prints its results as JSON. Every read checks the offset in each sector.
#include <poll.h>
#include <sys/eventfd.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <future>
#include <nlohmann/json.hpp>
#include <random>

#include "base/checksum.h"
#include "base/types.h"
#include "config/failure.h"
#include "vhost_client/front_end.h"

namespace flowdisk {
namespace {

using Clock = std::chrono::steady_clock;
using Latencies = std::vector<Duration>;

constexpr int kTimeoutMilliseconds = 60'000;

struct Options {
  std::vector<std::string> sockets;
  uint64_t disk_bytes = 0;
  uint32_t block_bytes = kUnitBytes;
  uint32_t depth = 1;
  bool is_write = false;
  bool is_random = false;
  double zipf_exponent = 0;
  /// 0 runs one pass.
  double seconds = 0;
  bool verifies_checksums = false;
  /// Written to each sector. A read expects it, unless it is 0.
  uint64_t generation = 0;
};

struct Sector {
  uint64_t offset;
  uint64_t generation;
  std::array<std::byte, kSectorBytes - 20> filler;
  uint32_t checksum;

  uint32_t compute_checksum() const {
    return compute_crc32c(view_bytes(*this).first(offsetof(Sector, checksum)));
  }
};

class DiskJob {
 public:
  DiskJob(const Options& options, const std::string& socket)
      : options_(options), driver_({options.depth, options.block_bytes}), requests_(options.depth) {
    std::vector<double> weights(block_count_);
    for (uint64_t rank = 0; rank < block_count_; ++rank) {
      weights[rank] = std::pow(rank + 1, -options.zipf_exponent);
    }
    std::ranges::shuffle(weights, random_);
    if (options.zipf_exponent > 0) {
      zipf_blocks_.emplace(weights.begin(), weights.end());
    }
    for (front_end_.open_socket(socket); !front_end_.is_ready(); front_end_.process_messages()) {
      wait_until_readable(front_end_.get_socket_descriptor());
    }
  }

  Latencies run_job() {
    Latencies latencies;
    const Clock::time_point end_time = Clock::now() + from_seconds(options_.seconds);
    const auto submit_next = [&](uint64_t tag, Clock::time_point now) {
      if (options_.seconds > 0 ? now < end_time : submitted_count_ < block_count_) {
        submit_request(tag, now);
      }
    };
    for (uint64_t tag = 0; tag < options_.depth; ++tag) {
      submit_next(tag, Clock::now());
    }
    while (driver_.get_in_flight_count() > 0) {
      const std::optional<vhost_client::Completion> completion = driver_.take_completion();
      if (!completion) {
        driver_.kick_queues();
        wait_until_readable(driver_.get_call_descriptor());
        eventfd_t count = 0;
        eventfd_read(driver_.get_call_descriptor(), &count);
        continue;
      }
      const Clock::time_point now = Clock::now();
      latencies.push_back(now - requests_[completion->tag].start_time);
      verify_completion(*completion);
      submit_next(completion->tag, now);
    }
    return latencies;
  }

 private:
  struct Request {
    uint64_t offset = 0;
    Clock::time_point start_time;
  };

  static void wait_until_readable(int descriptor) {
    if (pollfd state{descriptor, POLLIN}; poll(&state, 1, kTimeoutMilliseconds) != 1) {
      throw Failure("the back end has not answered within {} ms", kTimeoutMilliseconds);
    }
  }

  void submit_request(uint64_t tag, Clock::time_point now) {
    const uint64_t index = submitted_count_++;
    const uint64_t block = zipf_blocks_         ? (*zipf_blocks_)(random_)
                           : options_.is_random ? random_() % block_count_
                                                : index % block_count_;
    const uint64_t offset = block * options_.block_bytes;
    auto* const sectors = reinterpret_cast<Sector*>(driver_.get_next_buffer().data());
    for (uint32_t start = 0; options_.is_write && start < options_.block_bytes;
         start += kSectorBytes) {
      Sector& sector = sectors[start / kSectorBytes];
      sector.offset = offset + start;
      sector.generation = options_.generation;
      sector.checksum = sector.compute_checksum();
    }
    requests_[tag] = {offset, now};
    driver_.submit_request({options_.is_write ? uint32_t{VIRTIO_BLK_T_OUT} : VIRTIO_BLK_T_IN,
                            offset, options_.block_bytes, tag});
  }

  void verify_completion(const vhost_client::Completion& completion) const {
    uint64_t offset = requests_[completion.tag].offset;
    if (completion.error_number != 0) {
      throw Failure("the request at offset {} failed with errno {}", offset,
                    completion.error_number);
    }
    for (const Sector& sector : std::span(reinterpret_cast<const Sector*>(completion.data.data()),
                                          completion.data.size() / kSectorBytes)) {
      if (sector.offset != offset ||
          (options_.generation != 0 && sector.generation != options_.generation) ||
          (options_.verifies_checksums && sector.checksum != sector.compute_checksum())) {
        throw Failure("the sector at offset {} is wrong; it has offset {} and generation {}",
                      offset, sector.offset, sector.generation);
      }
      offset += kSectorBytes;
    }
  }

  const Options& options_;
  const uint64_t block_count_ = options_.disk_bytes / options_.block_bytes;
  vhost_client::BlockDriver driver_;
  vhost_client::FrontEnd front_end_{driver_};
  std::mt19937_64 random_{std::random_device()()};
  std::optional<std::discrete_distribution<uint64_t>> zipf_blocks_;
  /// By tag.
  std::vector<Request> requests_;
  uint64_t submitted_count_ = 0;
};

void run_jobs(const Options& options) {
  std::deque<DiskJob> jobs;
  for (const std::string& socket : options.sockets) {
    jobs.emplace_back(options, socket);
  }
  const Clock::time_point start_time = Clock::now();
  const std::clock_t start_cpu_time = std::clock();
  std::vector<std::future<Latencies>> results;
  results.reserve(jobs.size());
  for (DiskJob& job : jobs) {
    results.push_back(std::async(std::launch::async, &DiskJob::run_job, &job));
  }
  Latencies latencies;
  for (std::future<Latencies>& result : results) {
    std::ranges::copy(result.get(), std::back_inserter(latencies));
  }
  nlohmann::json report{
      {"request_count", latencies.size()},
      {"seconds", to_seconds(Clock::now() - start_time)},
      {"cpu_seconds", static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC}};
  std::ranges::sort(latencies);
  report["p50_us"] = to_seconds(latencies.at(latencies.size() / 2)) * 1e6;
  report["p99_us"] = to_seconds(latencies.at(latencies.size() * 99 / 100)) * 1e6;
  fmt::print("{}\n", report.dump());
}

}  // namespace
}  // namespace flowdisk

int main(int argc, char** argv) try {
  flowdisk::Options options;
  CLI::App app("Runs one benchmark job over vhost-user-blk");
  app.add_option("sockets", options.sockets, "One for each disk")->required();
  app.add_option("--disk-size", options.disk_bytes)->required()->transform(CLI::AsSizeValue(false));
  app.add_option("--block-size", options.block_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--depth", options.depth)->check(CLI::PositiveNumber);
  app.add_flag("--write", options.is_write);
  app.add_flag("--random", options.is_random);
  app.add_option("--zipf", options.zipf_exponent);
  app.add_option("--seconds", options.seconds, "Without it, the job ends after one pass");
  app.add_flag("--verify", options.verifies_checksums, "Reads check each sector's checksum too");
  app.add_option("--generation", options.generation, "Written to each sector, or expected in it");
  CLI11_PARSE(app, argc, argv);
  if (options.block_bytes == 0 || options.block_bytes % flowdisk::kSectorBytes != 0 ||
      options.block_bytes > options.disk_bytes) {
    throw flowdisk::Failure("--block-size {}: expected a multiple of 512 up to --disk-size {}",
                            options.block_bytes, options.disk_bytes);
  }
  flowdisk::run_jobs(options);
} catch (const std::exception& exception) {
  std::fprintf(stderr, "%s\n", exception.what());
  return 1;
}
