// Usage: flowdisk-guest-load DEVICE BLOCK_COUNT DEPTH READ_PERCENT SECONDS
//
// Keeps DEPTH random 8 KiB requests in flight on each CPU of the guest, and checks every byte that
// it reads against its latest write. Ends after SECONDS, or once the file /stop exists. Prints the
// completions of each 100 ms at the end. fio would take most of an emulated CPU for this.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <random>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kBlockBytes = 8192;
constexpr auto kInterval = 100ms;

struct alignas(4096) Block {
  std::array<uint64_t, kBlockBytes / sizeof(uint64_t)> words;
};

struct Options {
  int device = -1;
  uint64_t block_count = 0;
  uint64_t depth = 0;
  uint64_t read_percent = 0;
};

std::atomic<uint64_t> completion_count;
std::atomic<bool> is_stopping;

void check_condition(bool condition, const char* problem, uint64_t value) {
  if (!condition) {
    std::printf("guest: I/O error: %s %lu\n", problem, value);
    std::exit(1);
  }
}

/// Owns the blocks whose index is `cpu_index` modulo `cpu_count`.
class Worker {
 public:
  Worker(const Options& options, uint64_t cpu_index, uint64_t cpu_count)
      : options_(options),
        cpu_index_(cpu_index),
        cpu_count_(cpu_count),
        blocks_(options.block_count / cpu_count),
        slots_(options.depth),
        random_(cpu_index + 1) {}

  void run_requests() {
    cpu_set_t cpus{};
    CPU_SET(cpu_index_, &cpus);
    sched_setaffinity(0, sizeof(cpus), &cpus);
    aio_context_t context = 0;
    check_condition(syscall(SYS_io_setup, slots_.size(), &context) == 0, "io_setup errno", errno);
    std::vector<iocb*> batch;
    batch.reserve(slots_.size());
    for (Slot& slot : slots_) {
      batch.push_back(prepare_request(slot));
    }
    std::vector<io_event> events(slots_.size());
    for (size_t active_count = slots_.size(); active_count > 0;) {
      const long submitted_count = syscall(SYS_io_submit, context, batch.size(), batch.data());
      check_condition(submitted_count == std::ssize(batch), "io_submit errno", errno);
      batch.clear();
      const long count = syscall(SYS_io_getevents, context, 1, events.size(), events.data(), 0);
      for (long index = 0; index < count; ++index) {
        Slot& slot = slots_[events[index].data];
        check_completion(slot, events[index]);
        if (is_stopping) {
          --active_count;
        } else {
          batch.push_back(prepare_request(slot));
        }
      }
      completion_count += std::max(count, 0L);
    }
  }

 private:
  struct BlockState {
    /// The first word of the latest write; 0 if there was none.
    uint64_t first_word = 0;
    bool is_busy = false;
  };
  struct Slot {
    /// Only the device writes to this one, so a live migration relies on its dirty log.
    Block read_buffer;
    Block write_buffer;
    iocb request;
    size_t block_index;
  };

  iocb* prepare_request(Slot& slot) {
    do {
      slot.block_index = random_() % blocks_.size();
    } while (blocks_[slot.block_index].is_busy);
    BlockState& block = blocks_[slot.block_index];
    block.is_busy = true;
    const bool is_read = block.first_word != 0 && random_() % 100 < options_.read_percent;
    if (!is_read) {
      block.first_word = random_() | 1;
      std::iota(slot.write_buffer.words.begin(), slot.write_buffer.words.end(), block.first_word);
    }
    slot.request = {
        .aio_data = static_cast<uint64_t>(&slot - slots_.data()),
        .aio_lio_opcode = static_cast<uint16_t>(is_read ? IOCB_CMD_PREAD : IOCB_CMD_PWRITE),
        .aio_fildes = static_cast<uint32_t>(options_.device),
        .aio_buf = reinterpret_cast<uintptr_t>(is_read ? &slot.read_buffer : &slot.write_buffer),
        .aio_nbytes = kBlockBytes,
        .aio_offset =
            static_cast<int64_t>((slot.block_index * cpu_count_ + cpu_index_) * kBlockBytes)};
    return &slot.request;
  }

  void check_completion(const Slot& slot, const io_event& event) {
    BlockState& block = blocks_[slot.block_index];
    block.is_busy = false;
    check_condition(event.res == kBlockBytes, "failed request at offset", slot.request.aio_offset);
    if (slot.request.aio_lio_opcode == IOCB_CMD_PREAD) {
      uint64_t difference = 0;
      uint64_t expected_word = block.first_word;
      for (const uint64_t word : slot.read_buffer.words) {
        difference |= word ^ expected_word++;
      }
      check_condition(difference == 0, "wrong data at offset", slot.request.aio_offset);
    }
  }

  const Options& options_;
  const uint64_t cpu_index_;
  const uint64_t cpu_count_;
  std::vector<BlockState> blocks_;
  std::vector<Slot> slots_;
  std::mt19937_64 random_;
};

}  // namespace

int main(int argument_count, char** arguments) {
  check_condition(argument_count == 6, "expected 5 arguments, got", argument_count - 1);
  const auto parse_number = [&](int index) { return std::strtoul(arguments[index], nullptr, 10); };
  const Options options{open(arguments[1], O_RDWR | O_DIRECT), parse_number(2), parse_number(3),
                        parse_number(4)};
  const uint64_t cpu_count = std::thread::hardware_concurrency();
  check_condition(options.device >= 0, "cannot open DEVICE: errno", errno);
  check_condition(options.depth * cpu_count < options.block_count / 2,
                  "DEPTH is too large:", options.depth);
  std::vector<std::jthread> threads;
  threads.reserve(cpu_count);
  for (uint64_t index = 0; index < cpu_count; ++index) {
    threads.emplace_back([&, index] { Worker(options, index, cpu_count).run_requests(); });
  }
  const auto start_time = Clock::now();
  const auto end_time = start_time + parse_number(5) * 1s;
  // Each sample has its own time, because the guest may run this thread late.
  std::vector<std::pair<Clock::duration, uint64_t>> samples;
  for (auto time = start_time; time < end_time && access("/stop", F_OK) != 0; time += kInterval) {
    std::this_thread::sleep_until(time);
    samples.emplace_back(Clock::now() - start_time, completion_count);
    if (samples.size() % 10 == 0) {
      std::printf("guest: %lu requests verified\n", samples.back().second);
    }
  }
  is_stopping = true;
  threads.clear();
  std::printf("guest: samples");
  for (const auto& [time, count] : samples) {
    std::printf(" %ld:%lu", time / 1us, count);
  }
  std::printf("\n");
}
