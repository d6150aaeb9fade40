#include "sim/qos/report.h"

#include <fmt/core.h>

#include <cmath>

namespace flowdisk::sim {
namespace {

constexpr std::string_view kRowFormat =
    "{:<35} {:>4} {:>8} {:>6} {:>6} {:>5} {:>6} {:>6} {:>5} {:>6} {:>13} {:>9} {:>5} {:>5} {:>5} "
    "{:>5} "
    "{:>4}\n";

/// Rounds down, so that only a complete result reads 100.0.
std::string format_percent(double fraction) {
  return fmt::format("{:.1f}", std::floor(1000 * fraction) / 10);
}

std::string format_met_share(uint64_t window_count, uint64_t missed_count) {
  return window_count == 0 ? "-"
                           : format_percent(static_cast<double>(window_count - missed_count) /
                                            static_cast<double>(window_count));
}

}  // namespace

std::string format_heading() {
  return fmt::format(kRowFormat, "case", "seed", "reserved", "met%", "worst%", "stall", "greedy",
                     "total", "util%", "split%", "p99 idle/storm", "fair%", "cap", "scale", "unrep",
                     "false", "maps");
}

std::string format_result(const std::string& name, uint64_t seed, const CaseResult& result) {
  const bool has_status = result.planned_capacity > 0;
  std::string text = fmt::format(
      kRowFormat, name, seed, result.reserved_units,
      format_met_share(result.window_count, result.missed_count),
      format_percent(result.lowest_ratio), fmt::format("{:.2f}", result.longest_stall_seconds),
      std::lround(result.greedy_units), std::lround(result.delivered_units),
      format_percent(result.utilization), format_percent(result.split_load),
      fmt::format("{:6.1f}/{:<7.1f}", 1000 * result.idle_p99, 1000 * result.storm_p99),
      fmt::format("{:+.0f}/{:+.0f}", 100 * result.lowest_deviation, 100 * result.highest_deviation),
      has_status ? fmt::format("{:.2f}", result.reported_capacity / result.delivered_units) : "-",
      has_status ? fmt::format("{:.2f}", result.reservation_scale) : "-",
      result.unreported_misses.size(), result.falsely_reported_disks.size(),
      result.map_change_count);
  for (const std::string& violation : result.violations) {
    text += fmt::format("  {}\n", violation);
  }
  return text;
}

std::string format_groups(const CaseResult& result) {
  std::string text;
  for (const auto& [name, group] : result.groups) {
    text += fmt::format(
        "  {:<12} reservation {:>5}, met {:>5}%, worst {:>5}%, device units/s {:.0f} ({:.0f} to "
        "{:.0f} per disk), p50 {:.1f} ms, p99 {:.1f} ms\n",
        name, group.reservation, format_met_share(group.window_count, group.missed_count),
        format_percent(group.lowest_ratio), group.device_units, group.min_device_units,
        group.max_device_units, 1000 * group.median_latency, 1000 * group.p99_latency);
    for (const auto& [cause, count] : group.event_counts) {
      text += fmt::format("  {}: {} events with the cause {}\n", name, count, cause);
    }
  }
  if (result.planned_capacity > 0) {
    text += fmt::format("  admission counts on {:.0f} IOPS\n", result.planned_capacity);
  }
  for (const auto& [disk, cause] : result.unmet_causes) {
    text += fmt::format("  {}: unmet: {} {}\n", disk, cause.first, cause.second);
  }
  for (const auto& [disk, period] : result.unreported_misses) {
    text += fmt::format("  {}: no event for the miss from {:.1f} to {:.1f} s\n", disk, period.start,
                        period.end);
  }
  for (const auto& [disk, period] : result.falsely_reported_disks) {
    text += fmt::format("  {}: no miss for the event from {:.1f} to {:.1f} s\n", disk, period.start,
                        period.end);
  }
  return text;
}

std::string format_timeline(const CaseResult& result) {
  std::string heading = "  time";
  std::vector<std::string> rows;
  for (const auto& [name, group] : result.groups) {
    const bool is_reserved = group.reservation > 0;
    const std::string title = name + (is_reserved ? " units/s" : " device units/s");
    heading += fmt::format(" | {} mean ms", title);
    rows.resize(group.timeline.size());
    for (size_t index = 0; index < rows.size(); ++index) {
      const TimelinePoint& point = group.timeline[index];
      rows[index] +=
          fmt::format(" | {:{}.0f} {:7.2f}",
                      is_reserved ? point.units_per_second : point.device_units_per_second,
                      title.size(), 1000 * point.mean_latency_seconds);
    }
  }
  std::string text = heading + "\n";
  for (size_t index = 0; index < rows.size(); ++index) {
    text += fmt::format("{:6.1f}{}\n", to_seconds(kTimelineInterval * index), rows[index]);
  }
  return text;
}

}  // namespace flowdisk::sim
