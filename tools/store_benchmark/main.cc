// Measures the block store alone on a file: fill, sustained overwrite, restart and verified reads.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>
#include <filesystem>
#include <numeric>
#include <random>

#include "config/failure.h"
#include "linux/files/file_storage.h"
#include "store/block_store.h"
#include "store/format.h"
#include "store_benchmark/counting_storage.h"
#include "store_benchmark/discarding_storage.h"

namespace flowdisk {
namespace {

constexpr uint64_t kGroupCount = 64;
constexpr uint64_t kStripeBytes = 256 * kKiB;
constexpr int kRestartCount = 3;
constexpr size_t kMaxLatencyCount = 4 << 20;
constexpr uint64_t kProgressRequestCount = 5'000'000;
constexpr Session kSession{1, 1, 1};

struct Options {
  std::string path;
  uint64_t storage_bytes = 4 * kGiB;
  uint64_t data_bytes = 0;
  double fill_share = 0.8;
  uint64_t block_bytes = kUnitBytes;
  uint64_t disk_count = 32;
  uint64_t depth = 64;
  double skew = 1;
  double warmup_passes = 2;
  double measured_passes = 1;
  uint64_t cache_bytes = 0;
  bool keeps_first_format = false;
  bool converts = false;
  bool is_sequential = false;
  bool fills_sequentially = false;
  bool fills_in_order = false;
  bool discards_data = false;
};

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

struct HeapSize {
  double used_bytes = 0;
  /// With the free chunks that the allocator keeps.
  double total_bytes = 0;
};

HeapSize get_heap_size() {
  const struct mallinfo2 heap = mallinfo2();
  return {static_cast<double>(heap.uordblks + heap.hblkhd),
          static_cast<double>(heap.arena + heap.hblkhd)};
}

class Benchmark {
 public:
  explicit Benchmark(Options options)
      : options_(std::move(options)),
        loop_(get_or_throw(create_linux_loop())),
        file_(options_.discards_data
                  ? std::make_unique<DiscardingStorage>(*loop_, options_.storage_bytes)
                  : get_or_throw(open_file_storage(*loop_, options_.path, options_.storage_bytes))),
        storage_(*file_) {
    std::filesystem::remove(options_.path);
    latencies_.reserve(kMaxLatencyCount);
  }

  void run() {
    open_store();
    fill_store();
    const auto overwrite = [this](Task on_done) { put_block(choose_block(), std::move(on_done)); };
    const uint64_t measured_count = options_.measured_passes * block_count_;
    run_phase("warm-up", options_.warmup_passes * block_count_, Options().depth, overwrite);
    if (options_.converts) {
      convert_store();
    }
    run_phase("overwrite", measured_count, options_.depth, overwrite);
    print_memory();
    storage_.drop_next_superblock_write([this] { remaining_count_ = 0; });
    run_phase("to checkpoint", UINT64_MAX, Options().depth, overwrite);
    for (int count = 0; count < kRestartCount; ++count) {
      restart_store();
    }
    for (const char* name : {"first read", "read"}) {
      run_phase(name, measured_count, options_.depth, [this](Task on_done) {
        verify_block(options_.is_sequential ? choose_block() : random_() % block_count_,
                     std::move(on_done));
      });
    }
    print_memory();
  }

 private:
  struct Address {
    GroupId group;
    DiskId disk;
    ByteRange range;
  };

  Address get_address(uint64_t block) const {
    const DiskId disk = block % options_.disk_count + 1;
    const uint64_t offset = block / options_.disk_count * options_.block_bytes;
    const uint64_t stripe = offset / kStripeBytes;
    return {static_cast<GroupId>((disk + stripe) % kGroupCount),
            disk,
            {stripe / kGroupCount * kStripeBytes + offset % kStripeBytes, options_.block_bytes}};
  }

  uint64_t choose_block() {
    if (options_.is_sequential) {
      return next_block_++ % block_count_;
    }
    return std::pow(std::uniform_real_distribution()(random_), options_.skew) * block_count_;
  }

  void open_store() {
    open_block_store(
        *loop_, storage_,
        {.on_failure = [](const Error& error) { throw std::runtime_error(error.message); }},
        [this](Result<std::unique_ptr<BlockStore>> store) {
          store_ = get_or_throw(std::move(store));
          if (permits_migration_) {
            store_->permit_migration();
          }
          loop_->stop();
        },
        {.index = {.cache_bytes = options_.cache_bytes}});
    loop_->run();
  }

  void fill_store() {
    const uint64_t data_bytes =
        options_.data_bytes > 0 ? options_.data_bytes
                                : options_.fill_share * store_->get_space_usage().capacity_bytes;
    const uint64_t fragment_blocks = kMaxFragmentBytes / options_.block_bytes;
    block_count_ = store::round_up(std::max<uint64_t>(1, data_bytes / options_.block_bytes),
                                   options_.disk_count * fragment_blocks);
    sequences_.resize(options_.discards_data ? 0 : block_count_);
    initial_heap_ = get_heap_size();
    if (options_.fills_sequentially) {
      request_bytes_ = kMaxFragmentBytes;
      uint64_t fragment = 0;
      run_phase("fill", block_count_ / fragment_blocks, Options().depth, [&](Task on_done) {
        const uint64_t first_block =
            fragment / options_.disk_count * options_.disk_count * fragment_blocks +
            fragment % options_.disk_count;
        ++fragment;
        put_block(first_block, std::move(on_done));
      });
      request_bytes_ = options_.block_bytes;
    } else if (options_.fills_in_order) {
      uint64_t block = 0;
      run_phase("fill", block_count_, Options().depth,
                [&](Task on_done) { put_block(block++, std::move(on_done)); });
    } else {
      std::vector<uint32_t> blocks(block_count_);
      std::iota(blocks.begin(), blocks.end(), 0);
      std::ranges::shuffle(blocks, random_);
      run_phase("fill", blocks.size(), Options().depth,
                [&](Task on_done) { put_block(blocks[remaining_count_], std::move(on_done)); });
    }
    const SpaceUsage usage = store_->get_space_usage();
    fmt::print("stored        {:.2f} GiB: {:.1f}% of the capacity, {:.1f}% of the file\n",
               static_cast<double>(data_bytes) / kGiB, 100 * usage.get_used_share(),
               100.0 * data_bytes / options_.storage_bytes);
    print_memory();
  }

  /// Overwrites until the store has format 2 and no urgent maintenance.
  void convert_store() {
    permits_migration_ = true;
    store_->permit_migration();
    run_phase("convert", UINT64_MAX, options_.depth, [this](Task on_done) {
      if (store_->get_index_status().format_version == store::kSecondFormat &&
          store_->get_maintenance_need() != MaintenanceNeed::kUrgent) {
        remaining_count_ = 0;
      }
      put_block(choose_block(), std::move(on_done));
    });
    print_memory();
  }

  void print_memory() const {
    const HeapSize heap = get_heap_size();
    const IndexStatus index = store_->get_index_status();
    fmt::print(
        "memory        {:.1f} MiB in a heap of {:.1f}, {:.1f} of them cache; {} entries, {:.1f} "
        "MiB "
        "in {} runs\n",
        (heap.used_bytes - initial_heap_.used_bytes) / kMiB,
        (heap.total_bytes - initial_heap_.used_bytes) / kMiB,
        static_cast<double>(index.cached_bytes) / kMiB, index.entry_count,
        static_cast<double>(index.device_bytes) / kMiB, index.run_count);
  }

  void print_progress() {
    const double cpu_seconds = get_cpu_seconds();
    fmt::print("progress      {} requests, the latest at {:.2f} us of CPU time\n", completed_count_,
               1e6 * (cpu_seconds - std::exchange(progress_seconds_, cpu_seconds)) /
                   kProgressRequestCount);
    print_memory();
    // `mallinfo2` visits every free chunk.
    round_start_seconds_ = get_cpu_seconds();
  }

  void restart_store() {
    store_.reset();
    step_count_ = 0;
    // A new process has to fault in the memory of its index.
    malloc_trim(0);
    const StorageCounters before = storage_.get_counters();
    const Time start = std::chrono::steady_clock::now();
    const double cpu_start = get_cpu_seconds();
    open_store();
    fmt::print("restart       {:.2f} s, CPU {:.2f} s, {} MiB in {} reads\n",
               to_seconds(std::chrono::steady_clock::now() - start), get_cpu_seconds() - cpu_start,
               (storage_.get_counters().read_bytes - before.read_bytes) / kMiB,
               storage_.get_counters().read_count - before.read_count);
  }

  /// Runs `task` with a pin of `address`, as a server does.
  template <typename Function>
  void run_pinned(const Address& address, Function task) {
    const KeyRange range = create_key_range(address.group, address.disk, address.range);
    if (const std::optional<RangePin> pin = store_->try_pin_range(range, 1)) {
      return task();
    }
    store_->load_range(range, 1, [task = std::move(task)](Result<RangePin> result) mutable {
      const RangePin pin = get_or_throw(std::move(result));
      task();
    });
  }

  /// Every sector of a write starts with its sequence. It has `request_bytes_` from `block` on.
  void put_block(uint64_t block, Task on_done) {
    Address address = get_address(block);
    address.range.length = request_bytes_;
    run_pinned(address, [this, block, address, on_done = std::move(on_done)]() mutable {
      const auto [group, disk, range] = address;
      const uint64_t sequence = ++last_sequence_;
      Buffer data = zeros_.slice(0, range.length);
      if (!options_.discards_data) {
        data = Buffer::allocate_zeroed(range.length);
        for (uint64_t offset = 0; offset < range.length; offset += kSectorBytes) {
          std::memcpy(data.data() + offset, &sequence, sizeof(sequence));
          sequences_[block + offset / options_.block_bytes * options_.disk_count] = sequence;
        }
      }
      // A server compares the versions first.
      store_->visit_extents(group, {disk, range.offset}, {disk, range.end()},
                            [&](const Extent& local) { return local.version.sequence < sequence; });
      store_->advance_watermark(disk,
                                {kSession, sequence - std::min(sequence, pending_count_ - 1)});
      store_->put(group, {disk, range, {kSession, sequence}, ExtentKind::kData, true}, data);
      store_->wait_until_durable(std::move(on_done));
    });
  }

  void verify_block(uint64_t block, Task on_done) {
    const Address address = get_address(block);
    run_pinned(address, [this, block, address, on_done = std::move(on_done)]() mutable {
      store_->read(address.group, address.disk, address.range,
                   [this, block, on_done = std::move(on_done)](Result<Buffer> result) mutable {
                     const Buffer data = get_or_throw(std::move(result));
                     const uint32_t expected = options_.discards_data ? 0 : sequences_[block];
                     FLOWDISK_CHECK(data.size() == options_.block_bytes);
                     for (uint64_t offset = 0; offset < data.size(); offset += kSectorBytes) {
                       FLOWDISK_CHECK(store::load_value<uint32_t>(data.span(), offset) == expected);
                     }
                     on_done();
                   });
    });
  }

  void run_phase(std::string_view name, uint64_t request_count, uint64_t depth,
                 Callback<void(Task)> start_request) {
    if (request_count == 0) {
      return;
    }
    remaining_count_ = request_count;
    depth_ = depth;
    start_request_ = std::move(start_request);
    latencies_.clear();
    completed_count_ = 0;
    max_round_seconds_ = 0;
    const StorageCounters before = storage_.get_counters();
    const double cpu_start = get_cpu_seconds();
    round_start_seconds_ = cpu_start;
    progress_seconds_ = cpu_start;
    const Time start = std::chrono::steady_clock::now();
    loop_->post([this] { start_work(); });
    loop_->run();
    const double seconds = to_seconds(std::chrono::steady_clock::now() - start);
    const double cpu_seconds = get_cpu_seconds() - cpu_start;
    const StorageCounters& after = storage_.get_counters();
    const double count = completed_count_;
    const double request_bytes = count * request_bytes_;
    std::ranges::sort(latencies_);
    fmt::print(
        "{:13} {:7.0f} IOPS, CPU {:5.2f} us, p50 {:5} us, p99 {:5} us, device operations {:.2f} "
        "({:.3f} reads), amplification: write {:.2f}, read {:.2f}, longest round {:.1f} ms, {:.0f} "
        "s\n",
        name, count / seconds, 1e6 * cpu_seconds / count, latencies_[latencies_.size() / 2] / 1us,
        latencies_[latencies_.size() * 99 / 100] / 1us,
        (after.operation_count - before.operation_count) / count,
        (after.read_count - before.read_count) / count,
        (after.written_bytes - before.written_bytes) / request_bytes,
        (after.read_bytes - before.read_bytes) / request_bytes, 1e3 * max_round_seconds_, seconds);
  }

  void start_work() {
    while (remaining_count_ > 0 && pending_count_ < depth_ &&
           store_->can_accept(ExtentKind::kData)) {
      --remaining_count_;
      ++pending_count_;
      start_request_([this, start = loop_->now()] {
        if (completed_count_ % depth_ == 0) {
          finish_round();
        }
        if (completed_count_ > 0 && completed_count_ % kProgressRequestCount == 0) {
          print_progress();
        }
        if (completed_count_++ < kMaxLatencyCount) {
          latencies_.push_back(loop_->now() - start);
        }
        if (--pending_count_ == 0 && remaining_count_ == 0) {
          loop_->stop();
        }
        start_work();
      });
    }
    while (step_count_ < get_max_step_count()) {
      ++step_count_;
      store_->run_maintenance_step([this](MaintenanceCost) {
        --step_count_;
        start_work();
      });
    }
    if (remaining_count_ > 0 && pending_count_ == 0 && step_count_ == 0) {
      throw std::runtime_error("the store is full: lower --fill or --data");
    }
  }

  void finish_round() {
    const double cpu_seconds = get_cpu_seconds();
    max_round_seconds_ = std::max(max_round_seconds_, cpu_seconds - round_start_seconds_);
    round_start_seconds_ = cpu_seconds;
  }

  int get_max_step_count() const {
    const MaintenanceNeed need = store_->get_maintenance_need();
    return need == MaintenanceNeed::kUrgent ? 4 : need == MaintenanceNeed::kBackground ? 1 : 0;
  }

  const Options options_;
  std::unique_ptr<LinuxLoop> loop_;
  std::unique_ptr<Storage> file_;
  CountingStorage storage_;
  std::unique_ptr<BlockStore> store_;
  std::mt19937_64 random_{std::random_device()()};
  uint64_t block_count_ = 0;
  uint64_t next_block_ = 0;
  /// The low bits of the sequence of each block's last write. Empty if the data is discarded.
  std::vector<uint32_t> sequences_;
  const Buffer zeros_ = Buffer::allocate_zeroed(kMaxFragmentBytes);
  /// Without the store.
  HeapSize initial_heap_;
  uint64_t request_bytes_ = options_.block_bytes;
  uint64_t last_sequence_ = 0;
  int step_count_ = 0;
  bool permits_migration_ = !options_.keeps_first_format && !options_.converts;

  // The current phase.
  Callback<void(Task)> start_request_;
  uint64_t depth_ = 0;
  uint64_t remaining_count_ = 0;
  uint64_t pending_count_ = 0;
  uint64_t completed_count_ = 0;
  /// A *round* completes `depth_` requests. Its CPU time includes all maintenance in between.
  double max_round_seconds_ = 0;
  double round_start_seconds_ = 0;
  double progress_seconds_ = 0;
  std::vector<Duration> latencies_;
};

int run_program(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Measures the block store on a temporary file.");
  app.option_defaults()->always_capture_default();
  const CLI::AsSizeValue as_size(false);
  app.add_option("file", options.path, "The file to create")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--size", options.storage_bytes, "Size of the file")->transform(as_size);
  app.add_option("--fill", options.fill_share, "Live data as a share of the store's capacity")
      ->check(CLI::Range(0.0, 1.1));
  app.add_option("--data", options.data_bytes, "Live data")->transform(as_size)->excludes("--fill");
  app.add_option("--block", options.block_bytes, "Request size")
      ->transform(as_size)
      ->check(CLI::IsMember({512, 1024, 2048, 4096, 8192, 16384, 32768, 65536}));
  app.add_option("--disks", options.disk_count, "Disks, each of which is striped over 64 groups")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--depth", options.depth, "Requests in flight in the overwrite and read phases")
      ->check(CLI::Range(1, 4096));
  app.add_option("--skew", options.skew,
                 "The busiest share s of the blocks gets s^(1/skew) of the writes")
      ->check(CLI::Range(1.0, 100.0));
  app.add_option("--warmup-passes", options.warmup_passes,
                 "Unmeasured overwrites, in multiples of the live data")
      ->check(CLI::Range(0.0, 1000.0));
  app.add_option("--passes", options.measured_passes,
                 "Measured requests, in multiples of the live data")
      ->check(CLI::Range(0.0, 1000.0));
  app.add_option("--cache", options.cache_bytes, "The cache of format 2; 0 selects the default")
      ->transform(as_size);
  app.add_flag("--first-format", options.keeps_first_format, "Keep the index in memory");
  app.add_flag("--convert", options.converts, "Convert format 1 to format 2 after the warm-up")
      ->excludes("--first-format");
  app.add_flag("--sequential", options.is_sequential, "Overwrite and read the blocks in order");
  app.add_flag("--sequential-fill", options.fills_sequentially,
               "Fill in order, in writes of 64 KiB");
  app.add_flag("--ordered-fill", options.fills_in_order, "Fill in order, in writes of --block")
      ->excludes("--sequential-fill");
  app.add_flag("--discard-data", options.discards_data,
               "Use a device in memory that keeps only the index and the end of the log");
  CLI11_PARSE(app, argument_count, arguments);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Benchmark(options).run();
  return 0;
}

}  // namespace
}  // namespace flowdisk

int main(int argument_count, char** arguments) {
  try {
    return flowdisk::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "flowdisk-store-benchmark: %s\n", error.what());
    return 1;
  }
}
