#include <fmt/core.h>

#include <array>

#include "check/verdict.h"

namespace flowdisk::check {
namespace {

std::string format_group_table(const Summary& summary) {
  if (summary.plan.storm.get_length() <= 0) {
    return "";
  }
  std::string text =
      fmt::format("{:<16} {:>6} {:>10} {:>10} {:>10} {:>9} {:>9} {:>9}\n", "group", "disks",
                  "reserved", "units/s", "device u/s", "idle p99", "p50 ms", "p99 ms");
  for (const auto& [name, group] : summary.groups) {
    uint64_t disk_count = 0;
    uint64_t reserved = 0;
    double units = 0;
    double device_units = 0;
    for (const DiskSummary& disk : summary.disks) {
      if (disk.info.group == name) {
        ++disk_count;
        reserved += disk.info.reservation;
        units += disk.storm_units;
        device_units += disk.storm_device_units;
      }
    }
    text += fmt::format(
        "{:<16} {:>6} {:>10} {:>10.0f} {:>10.0f} {:>9.2f} {:>9.2f} {:>9.2f}\n", name, disk_count,
        reserved, units, device_units, group.idle_latency.get_quantile(0.99) * 1e3,
        group.storm_latency.get_quantile(0.5) * 1e3, group.storm_latency.get_quantile(0.99) * 1e3);
  }
  return text + "\n";
}

std::string format_findings(const std::vector<Finding>& findings,
                            const std::array<const char*, 3>& status_names) {
  std::string text;
  for (const Finding& finding : findings) {
    text += fmt::format("{:<11} {:<8} {}\n", finding.name,
                        status_names.at(static_cast<size_t>(finding.status)), finding.description);
    for (const std::string& detail : finding.details) {
      text += fmt::format("{:22} {}\n", "", detail);
    }
  }
  return text;
}

}  // namespace

std::string format_report(const Summary& summary, const Verdict& verdict) {
  return fmt::format(
      "{}{}\n{}\n{}: {}\n", format_group_table(summary),
      format_findings(verdict.promises, {"HELD", "BROKEN", "untested"}),
      format_findings(verdict.goals, {"met", "missed", "untested"}), summary.plan.name,
      verdict.are_promises_held() ? "no promise was broken" : "A PROMISE WAS BROKEN");
}

}  // namespace flowdisk::check
