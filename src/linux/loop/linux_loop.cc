#include "linux/loop/linux_loop.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <array>
#include <atomic>
#include <csignal>
#include <ctime>
#include <fstream>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "base/checksum.h"
#include "linux/file_descriptor.h"
#include "linux/loop/contention_meter.h"
#include "linux/loop/event_batcher.h"
#include "linux/loop/ring.h"
#include "linux/loop/timer_heap.h"
#include "linux/loop/wake_timer.h"

namespace flowdisk {
namespace {

/// Due timers that other timers add run in the same iteration up to this depth. The bound keeps a
/// task that reschedules itself from blocking I/O.
constexpr int kMaxTimerRounds = 4;
/// Timers run at most this far ahead of the last poll for I/O. After SIGSTOP, the replies that
/// arrived meanwhile are therefore handled before the timeouts that wait for them.
constexpr Duration kMaxTimerLead = 50ms;

constexpr Duration kUtilizationTimeConstant = 2ms;
constexpr Duration kToleranceLifetime = 25ms;

std::atomic<uint64_t> pending_signals;
std::atomic<int> signal_event_descriptor = -1;

void record_signal(int signal_number) {
  const int saved_errno = errno;
  pending_signals |= uint64_t{1} << (signal_number - 1);
  eventfd_write(signal_event_descriptor, 1);
  errno = saved_errno;
}

uint64_t generate_seed() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

/// The times are 0 if the kernel does not count them.
ThreadTimes read_thread_times(Duration busy_time = {}) {
  int64_t run_ns = 0;
  int64_t wait_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> run_ns >> wait_ns;
  return {busy_time, Duration(run_ns), Duration(wait_ns)};
}

CpuCounters read_cpu_counters() {
  enum Column : uint8_t { kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal, kCount };
  const ThreadTimes times = read_thread_times();
  CpuCounters counters{times.run_time, times.run_queue_time};
  cpu_set_t allowed_set{};
  const bool has_set = sched_getaffinity(0, sizeof(allowed_set), &allowed_set) == 0;
  std::ifstream file("/proc/stat");
  // The first line has the sums, and the next ones start with "cpu" and a processor's index.
  for (std::string label; file.ignore(kKiB, '\n') >> label && label.starts_with("cpu");) {
    if (has_set && !CPU_ISSET(std::strtoul(&label[3], nullptr, 10), &allowed_set)) {
      continue;
    }
    std::array<int64_t, kCount> ticks{};
    for (int64_t& count : ticks) {
      file >> count;
    }
    counters.used_ticks +=
        ticks[kUser] + ticks[kNice] + ticks[kSystem] + ticks[kIrq] + ticks[kSoftIrq];
    counters.idle_ticks += ticks[kIdle] + ticks[kIoWait];
    counters.stolen_ticks += ticks[kSteal];
  }
  return counters;
}

class UringLoop final : public LinuxLoop {
 public:
  UringLoop(const LoopConfig& config, std::unique_ptr<Ring> ring, FileDescriptor event)
      : config_(config), event_(std::move(event)), ring_(std::move(ring)) {
    // The watch is edge-triggered, so the event counter is never read.
    event_watch_.start_repeating(event_.get(), POLLIN);
  }

  ~UringLoop() override {
    for (const auto& [signal_number, task] : signal_tasks_) {
      std::signal(signal_number, SIG_DFL);
    }
  }

  Time now() const override {
    // Unlike CLOCK_MONOTONIC, this clock counts a system suspend, which leases depend on.
    timespec time;
    clock_gettime(CLOCK_BOOTTIME, &time);
    return Time(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }

  WallTime get_wall_time() const override { return std::chrono::system_clock::now(); }
  uint64_t generate_random() override { return mix_bits(random_state_ += 0x9e3779b97f4a7c15); }

  TimerId add_timer(Time deadline, Task task) override {
    return timers_.add(deadline, std::move(task));
  }

  void cancel_timer(TimerId id) override { timers_.cancel(id); }

  void run() override {
    while (!std::exchange(is_stopping_, false)) {
      const Time poll_time = wait_for_events();
      batcher_.record_events(utilization_time_, ring_->run_completions());
      run_tasks(receive_tasks_);
      run_posted_tasks();
      for (int round = 0; round < kMaxTimerRounds; ++round) {
        if (!timers_.run_due(std::min(now(), poll_time + kMaxTimerLead))) {
          break;
        }
      }
      if (!flush_tasks_.empty()) {
        ring_->submit();  // The device works during the sends.
        run_tasks(flush_tasks_);
      }
    }
    ring_->submit();
  }

  void stop() override {
    post([this] { is_stopping_ = true; });
  }

  void post(Task task) override {
    // The lock also keeps the loop from running `task`, and being destroyed, before this returns.
    const std::lock_guard lock(posted_mutex_);
    posted_tasks_.push_back(std::move(task));
    has_posted_tasks_ = true;
    if (is_sleeping_ && is_sleeping_.exchange(false)) {
      eventfd_write(event_.get(), 1);
    }
  }

  void handle_signal(int signal_number, Task on_signal) override {
    signal_event_descriptor = event_.get();
    signal_tasks_[signal_number] = std::move(on_signal);
    struct sigaction action{};
    action.sa_handler = record_signal;
    action.sa_flags = SA_RESTART;
    FLOWDISK_CHECK(sigaction(signal_number, &action, nullptr) == 0);
  }

  void set_delay_tolerance(std::function<Duration()> get_tolerance) override {
    get_delay_tolerance_ = std::move(get_tolerance);
  }

  Ring& get_ring() override { return *ring_; }
  void add_receive_task(Task task) override { receive_tasks_.push_back(std::move(task)); }
  void add_flush_task(Task task) override { flush_tasks_.push_back(std::move(task)); }

  bool should_offload(double min_utilization) override {
    if (utilization_ < min_utilization) {
      return false;
    }
    if (utilization_time_ >= next_sample_time_) {
      next_sample_time_ = utilization_time_ + ContentionMeter::kSampleInterval;
      contention_.record_sample(read_thread_times(busy_time_));
    }
    return min_utilization == 0 || !contention_.is_contended();
  }

  Duration get_busy_time() override {
    const Duration total_wait_time = read_thread_times().run_queue_time;
    const Duration wait_time = total_wait_time - std::exchange(run_queue_time_, total_wait_time);
    // A shorter wait is the latency of wake-ups, which a higher load makes rarer.
    if (2 * wait_time > busy_time_ - measured_busy_time_) {
      busy_time_ += wait_time;
    }
    return measured_busy_time_ = busy_time_;
  }

 private:
  /// Returns a time before which every I/O event has been collected.
  Time wait_for_events() {
    const Time start = now();
    update_utilization(start, true);
    const Time deadline = timers_.get_next_deadline().value_or(Time::max());
    if (deadline <= start || !receive_tasks_.empty() || !flush_tasks_.empty() ||
        has_posted_tasks_) {
      ring_->poll();
      return start;
    }
    if (should_poll_ ? !poll_until(std::min(deadline, start + config_.poll_duration))
                     : !wait_for_batch(start, deadline)) {
      sleep_until(deadline);
    }
    const Time end = wake_time_ = now();
    update_utilization(end, false);
    should_poll_ = end - start < config_.poll_duration;
    if (end - start < kMaxTimerLead / 2) {
      return start;
    }
    ring_->poll();
    return end;
  }

  void update_utilization(Time time, bool was_busy) {
    const Duration elapsed = time - std::exchange(utilization_time_, time);
    busy_time_ += was_busy ? elapsed : Duration{};
    const double weight = to_seconds(elapsed) / to_seconds(kUtilizationTimeConstant);
    utilization_ = (utilization_ + (was_busy ? weight : 0)) / (1 + weight);
  }

  /// Sleeps until the next batch is due. Returns false if it did not, or if no event arrived.
  bool wait_for_batch(Time start, Time deadline) {
    if (!get_delay_tolerance_ || config_.poll_duration > 0ns) {
      return false;
    }
    if (batcher_.needs_counters(start)) {
      batcher_.record_counters(start, read_cpu_counters());
    }
    if (batcher_.compute_interval(EventBatcher::kMaxInterval) == 0ns) {
      return false;
    }
    if (start >= tolerance_expiry_) {
      tolerance_expiry_ = start + kToleranceLifetime;
      delay_tolerance_ = get_delay_tolerance_();
    }
    const Time batch_time = wake_time_ + batcher_.compute_interval(delay_tolerance_);
    if (batch_time <= start) {
      return false;
    }
    ring_->submit();
    // Outside the ring's wait no event wakes this thread, which saves the sender an interrupt too.
    std::this_thread::sleep_for(batch_time - start);
    const bool has_events = ring_->has_events() || has_posted_tasks_ || deadline <= batch_time;
    ring_->poll();
    return has_events;
  }

  /// Returns false if no event arrived.
  bool poll_until(Time deadline) {
    ring_->submit();
    while (!ring_->has_events() && !has_posted_tasks_) {
      if (now() >= deadline) {
        return false;
      }
    }
    ring_->poll();
    return true;
  }

  void sleep_until(Time deadline) {
    is_sleeping_ = true;
    const Time start = now();
    if (has_posted_tasks_ || deadline <= start) {
      ring_->poll();
    } else {
      wake_timer_.set_deadline(deadline, start);
      ring_->wait();
    }
    is_sleeping_.store(false, std::memory_order_relaxed);
  }

  void run_tasks(std::vector<Task>& tasks) {
    running_tasks_.swap(tasks);
    run_current_tasks();
  }

  void run_posted_tasks() {
    if (!has_posted_tasks_) {
      return;
    }
    {
      const std::lock_guard lock(posted_mutex_);
      running_tasks_.swap(posted_tasks_);
      has_posted_tasks_.store(false, std::memory_order_relaxed);
    }
    run_current_tasks();
  }

  void run_current_tasks() {
    for (Task& task : running_tasks_) {
      task();
    }
    running_tasks_.clear();
  }

  void run_signal_tasks() {
    const uint64_t signals = signal_tasks_.empty() ? 0 : pending_signals.exchange(0);
    for (auto& [signal_number, task] : signal_tasks_) {
      if ((signals >> (signal_number - 1) & 1) != 0) {
        task();
      }
    }
  }

  const LoopConfig config_;
  FileDescriptor event_;
  std::unique_ptr<Ring> ring_;
  ReadinessWatch event_watch_{*ring_, [this](uint32_t) { run_signal_tasks(); }};
  WakeTimer wake_timer_{*ring_};
  TimerHeap timers_;
  std::vector<Task> receive_tasks_;
  std::vector<Task> flush_tasks_;
  std::vector<Task> running_tasks_;
  std::map<int, Task> signal_tasks_;
  uint64_t random_state_ = generate_seed();
  bool is_stopping_ = false;
  bool should_poll_ = false;
  double utilization_ = 0;
  Duration busy_time_{};
  /// At the latest `get_busy_time`.
  Duration measured_busy_time_{};
  Duration run_queue_time_ = read_thread_times().run_queue_time;
  Time utilization_time_ = now();
  ContentionMeter contention_;
  Time next_sample_time_;
  EventBatcher batcher_;
  std::function<Duration()> get_delay_tolerance_;
  Duration delay_tolerance_{};
  Time tolerance_expiry_;
  /// The end of the latest wait.
  Time wake_time_;

  alignas(64) std::mutex posted_mutex_;
  std::vector<Task> posted_tasks_;
  // `post` and `sleep_until` each set one flag and then read the other, in sequentially consistent
  // order, so the loop never sleeps with a posted task.
  std::atomic<bool> has_posted_tasks_ = false;
  std::atomic<bool> is_sleeping_ = false;
};

}  // namespace

Result<std::unique_ptr<LinuxLoop>> create_linux_loop(const LoopConfig& config) {
  std::signal(SIGPIPE, SIG_IGN);
  // A write beyond RLIMIT_FSIZE then fails with EFBIG instead of ending the process.
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  FileDescriptor event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!event.is_open()) {
    return make_system_error(errno, "cannot create", "eventfd");
  }
  Result<std::unique_ptr<Ring>> ring = Ring::create();
  if (!ring) {
    return std::unexpected(ring.error());
  }
  return std::make_unique<UringLoop>(config, std::move(*ring), std::move(event));
}

}  // namespace flowdisk
