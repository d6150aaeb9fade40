#include "sim/runtime/cpu.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace flowdisk::sim {

void Cpu::set_options(Time now, const CpuOptions& options, uint64_t seed) {
  FLOWDISK_CHECK(options.steal_fraction >= 0 && options.steal_fraction < 1);
  FLOWDISK_CHECK(options.steal_fraction == 0 || options.steal_pause.maximum > 0ns);
  options_ = options;
  random_ = Random(seed);
  pause_start_ = pause_end_ = Time::max();
  if (is_enabled() && options.steal_fraction > 0) {
    generate_pause(now);
  }
}

void Cpu::charge_transfer(Time now, size_t system_call_count, size_t send_call_count,
                          size_t byte_count) {
  if (!is_enabled()) {
    return;
  }
  const Duration cost = options_.system_call_cost * system_call_count +
                        options_.send_call_cost * send_call_count +
                        options_.kibibyte_cost * byte_count / kKiB;
  const Time start = std::max(now, work_end_time_);
  work_end_time_ = compute_end_time(start, from_seconds(to_seconds(cost) / options_.speed));
  busy_time_ += work_end_time_ - start;
}

Time Cpu::reserve_start_time(Time now) {
  // A flush follows its sends after 1 ns, and needs no wake-up.
  const bool is_idle = is_enabled() && now > work_end_time_ + 1ns;
  const Duration delay = is_idle ? random_.generate_duration(options_.wake_latency) : 1ns;
  work_end_time_ = compute_end_time(std::max(now + delay, work_end_time_), 0ns);
  return work_end_time_;
}

Time Cpu::compute_end_time(Time start, Duration work) {
  while (start + work >= pause_start_) {
    work -= std::max<Duration>(pause_start_ - start, 0ns);
    start = std::max(start, pause_end_);
    generate_pause(pause_end_);
  }
  return start + work;
}

void Cpu::generate_pause(Time earliest_start) {
  const auto [minimum, maximum] = options_.steal_pause;
  const double mean_gap = to_seconds(minimum + maximum) / 2 * (1 / options_.steal_fraction - 1);
  pause_start_ =
      earliest_start + from_seconds(-std::log(1 - random_.generate_fraction()) * mean_gap);
  pause_end_ = pause_start_ + random_.generate_duration(options_.steal_pause);
}

}  // namespace flowdisk::sim
