#include "load/live_display.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>

#include "load/clock.h"
#include "load/interruption.h"

namespace flowdisk::load {
namespace {

constexpr size_t kMaxDisplayedDiskCount = 20;
constexpr double kBarWidth = 30;

using Rates = std::map<std::string, double>;

std::string describe_policy(const check::DiskInfo& disk) {
  return (disk.reservation > 0 ? fmt::format("reservation {} ", disk.reservation) : "") +
         (disk.limit > 0 ? fmt::format("limit {}", disk.limit) : "");
}

void print_bars(std::span<const DiskPlan> disks, const Rates& rates, int second, double full_rate) {
  if (second > 1) {
    fmt::print("\033[{}A", disks.size() + 1);
  }
  fmt::print("{:<22} {:>8}\033[K\n", fmt::format("after {} s", second), "units/s");
  for (const DiskPlan& disk : disks) {
    const double rate = rates.at(disk.info.name);
    const std::string bar(std::lround(kBarWidth * std::min(1.0, rate / full_rate)), '#');
    fmt::print("{:<22} {:>8.0f} {:<30} {}\033[K\n", disk.info.name, rate, bar,
               describe_policy(disk.info));
  }
}

void print_row(std::span<const DiskPlan> disks, const Rates& rates, int second) {
  std::string header = "units/s";
  std::string row = fmt::format("{:>5} s", second);
  for (const DiskPlan& disk : disks) {
    header += fmt::format(" {:>12}", disk.info.name);
    row += fmt::format(" {:>{}.0f}", rates.at(disk.info.name),
                       std::max<size_t>(12, disk.info.name.size()));
  }
  fmt::print("{}{}\n", second == 1 ? header + "\n" : "", row);
}

}  // namespace

void display_rates(const Scenario& scenario, Generator& generator) {
  const std::span<const DiskPlan> disks =
      std::span(generator.get_disks())
          .first(std::min(generator.get_disks().size(), kMaxDisplayedDiskCount));
  std::map<std::string, uint64_t> previous_units;
  Duration previous_time = generator.get_start_time();
  double full_rate = std::max(1.0, scenario.plan.capacity / 5);
  for (int second = 0; second <= scenario.plan.duration; ++second) {
    sleep_until(generator.get_start_time() + second * 1s);
    const Duration now = read_monotonic_clock();
    const double interval = to_seconds(now - std::exchange(previous_time, now));
    Rates rates;
    generator.visit_drivers([&](const DiskDriver& driver) {
      const std::string& name = driver.get_plan().info.name;
      const uint64_t units = driver.get_completed_units();
      rates[name] =
          static_cast<double>(units - std::exchange(previous_units[name], units)) / interval;
    });
    if (second == 0) {
      continue;
    }
    for (const auto& [name, rate] : rates) {
      full_rate = std::max(full_rate, rate);
    }
    if (isatty(STDOUT_FILENO) != 0) {
      print_bars(disks, rates, second, full_rate);
    } else {
      print_row(disks, rates, second);
    }
    std::fflush(stdout);
  }
}

}  // namespace flowdisk::load
