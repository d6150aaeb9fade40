#include "check/verdict.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <system_error>

#include "base/error.h"
#include "check/exemptions.h"
#include "check/goals.h"

namespace flowdisk::check {
namespace {

constexpr size_t kMaxDetailCount = 5;
/// An event may follow the end of a missed window by this much.
constexpr double kReportDelaySeconds = 2;

template <typename GetValue>
uint64_t sum_over_disks(const Summary& summary, GetValue get_value) {
  uint64_t total = 0;
  for (const DiskSummary& disk : summary.disks) {
    total += get_value(disk);
  }
  return total;
}

/// Returns the disks with the highest positive `get_severity`, worst first.
template <typename GetSeverity>
std::vector<const DiskSummary*> find_worst_disks(const Summary& summary, GetSeverity get_severity) {
  std::vector<const DiskSummary*> disks;
  for (const DiskSummary& disk : summary.disks) {
    if (get_severity(disk) > 0) {
      disks.push_back(&disk);
    }
  }
  std::ranges::sort(disks, std::greater(),
                    [&](const DiskSummary* disk) { return get_severity(*disk); });
  disks.resize(std::min(disks.size(), kMaxDetailCount));
  return disks;
}

Status get_status(uint64_t case_count, uint64_t violation_count) {
  if (violation_count > 0) {
    return Status::kBroken;
  }
  return case_count > 0 ? Status::kHeld : Status::kNotTested;
}

std::string describe_disk(const DiskSummary& disk) {
  return fmt::format("{} on {}", disk.info.name, disk.info.host);
}

void judge_consistency(const Summary& summary, Verdict& verdict) {
  const auto sum_field = [&](uint64_t ConsistencyResult::* field) {
    return sum_over_disks(summary, [&](const auto& disk) { return disk.consistency.*field; });
  };
  const uint64_t verified = sum_field(&ConsistencyResult::verified_sector_count);
  const uint64_t lost = sum_field(&ConsistencyResult::lost_sector_count);
  const uint64_t nonlinearizable = sum_field(&ConsistencyResult::nonlinearizable_sector_count);
  const uint64_t unfenced = sum_field(&ConsistencyResult::unfenced_write_count);
  const uint64_t refused =
      sum_over_disks(summary, [](const auto& disk) { return disk.refused_deposed_count; });
  const uint64_t reconnects =
      sum_over_disks(summary, [](const auto& disk) { return disk.reconnect_count; });
  verdict.figures["verified_sectors"] = static_cast<double>(verified);
  verdict.figures["lost_sectors"] = static_cast<double>(lost);
  verdict.figures["refused_deposed_requests"] = static_cast<double>(refused);
  verdict.figures["reconnects"] = static_cast<double>(reconnects);
  verdict.promises.push_back(
      {"P1", get_status(verified, lost),
       fmt::format("durability: {} lost or corrupt sectors in {} sectors read", lost, verified)});
  Finding finding{"P2", get_status(verified, nonlinearizable + unfenced),
                  fmt::format("consistency: {} sectors not linearizable, {} reconnects; a replaced "
                              "owner wrote {} times and was refused {} times",
                              nonlinearizable, reconnects, unfenced, refused)};
  for (const DiskSummary* disk : find_worst_disks(summary, [](const auto& disk) {
         return disk.consistency.nonlinearizable_sector_count +
                disk.consistency.unfenced_write_count;
       })) {
    for (const std::string& example : disk->consistency.examples) {
      finding.details.push_back(fmt::format("{}: {}", describe_disk(*disk), example));
    }
  }
  verdict.promises.push_back(std::move(finding));
}

void judge_stalls(const Summary& summary, Verdict& verdict) {
  const auto get_stall = [](const DiskSummary& disk) {
    return disk.stalls.longest_stall.get_length();
  };
  const uint64_t requests =
      sum_over_disks(summary, [](const auto& disk) { return disk.request_count; });
  const uint64_t errors =
      sum_over_disks(summary, [](const auto& disk) { return disk.stall_history.error_count; });
  const uint64_t stalled =
      sum_over_disks(summary, [&](const auto& disk) { return get_stall(disk) > kMaxStallSeconds; });
  const uint64_t unanswered =
      sum_over_disks(summary, [](const auto& disk) { return disk.stall_history.unanswered_count; });
  Finding finding{"P3", get_status(requests, errors + stalled),
                  fmt::format("availability: {} errors and {} unanswered in {} requests", errors,
                              unanswered, requests + errors + unanswered)};
  verdict.figures["requests"] = static_cast<double>(requests);
  verdict.figures["errors"] = static_cast<double>(errors);
  verdict.figures["unanswered"] = static_cast<double>(unanswered);
  for (const DiskSummary* disk : find_worst_disks(summary, get_stall)) {
    const std::string stall = fmt::format("{:.2f} s ({} at {:.2f} s)", get_stall(*disk),
                                          describe_disk(*disk), disk->stalls.longest_stall.start);
    if (verdict.figures.try_emplace("longest_stall_seconds", get_stall(*disk)).second) {
      finding.description += "; longest stall " + stall;
    }
    if (get_stall(*disk) > kMaxStallSeconds) {
      finding.details.push_back(fmt::format("one of {} stalled disks: {}", stalled, stall));
    }
  }
  for (const DiskSummary* disk :
       find_worst_disks(summary, [](const auto& disk) { return disk.stall_history.error_count; })) {
    finding.details.push_back(
        fmt::format("{}: {} errors, first at {:.2f} s: {}", describe_disk(*disk),
                    disk->stall_history.error_count, disk->stall_history.first_error_time,
                    std::generic_category().message(disk->stall_history.first_error_number)));
  }
  verdict.promises.push_back(std::move(finding));
}

void judge_limits(const Summary& summary, Verdict& verdict) {
  const uint64_t windows =
      sum_over_disks(summary, [](const auto& disk) { return disk.limits.window_count; });
  const uint64_t exceeded =
      sum_over_disks(summary, [](const auto& disk) { return disk.limits.exceeded_count; });
  verdict.figures["limit_windows_exceeded"] = static_cast<double>(exceeded);
  Finding finding{"P4", get_status(windows, exceeded),
                  fmt::format("limits: {} of {} windows exceeded", exceeded, windows)};
  for (const DiskSummary* disk :
       find_worst_disks(summary, [](const auto& disk) { return disk.limits.peak_ratio; })) {
    const LimitResult& limits = disk->limits;
    if (verdict.figures.try_emplace("peak_limit_ratio", limits.peak_ratio).second) {
      finding.description += fmt::format("; highest {:.2f}% of the limit", 100 * limits.peak_ratio);
    }
    if (limits.exceeded_count > 0) {
      finding.details.push_back(fmt::format("{}: {:.2f}% in the window ending at {:.3f} s",
                                            describe_disk(*disk), 100 * limits.peak_ratio,
                                            limits.peak_time));
    }
  }
  verdict.promises.push_back(std::move(finding));
}

void judge_reservations(const Summary& summary, Verdict& verdict) {
  const auto sum_field = [&](uint64_t ReservationResult::* field) {
    return sum_over_disks(summary, [&](const auto& disk) { return disk.reservation.*field; });
  };
  const uint64_t windows = sum_field(&ReservationResult::window_count);
  const uint64_t missed = sum_field(&ReservationResult::missed_count);
  Finding finding{"P5", get_status(windows, missed),
                  fmt::format("reservations: {} of {} windows met", windows - missed, windows)};
  if (windows > 0) {
    const double share = verdict.figures["windows_met_share"] =
        1 - static_cast<double>(missed) / static_cast<double>(windows);
    finding.description += fmt::format(" ({:.3f}%)", std::floor(1e5 * share) / 1e3);
  }
  if (const uint64_t exempt = sum_field(&ReservationResult::exempt_count); exempt > 0) {
    finding.description +=
        fmt::format("; {} of {} more met during failover",
                    exempt - sum_field(&ReservationResult::exempt_missed_count), exempt);
  }
  for (const DiskSummary* disk : find_worst_disks(
           summary, [](const auto& disk) { return 1 - disk.reservation.lowest_ratio; })) {
    const ReservationResult& result = disk->reservation;
    verdict.figures.try_emplace("lowest_reservation_ratio", result.lowest_ratio);
    finding.details.push_back(fmt::format(
        "{}: {} windows missed; {:.2f}% of the owed units in the window ending at {:.1f} s",
        describe_disk(*disk), result.missed_count, 100 * result.lowest_ratio,
        result.lowest_ratio_time));
  }
  verdict.promises.push_back(std::move(finding));
}

Finding judge_reporting(const Summary& summary, const std::optional<UnmetEvents>& events) {
  Finding finding{"reporting", Status::kNotTested, "the product's events were not supplied"};
  if (!events) {
    return finding;
  }
  uint64_t miss_count = 0;
  uint64_t silent_count = 0;
  for (const DiskSummary& disk : summary.disks) {
    const auto [first, last] = events->equal_range(disk.info.name);
    for (const Period& miss : disk.reservation.missed_periods) {
      if (is_caused_by_client(summary.plan, disk.info, miss)) {
        continue;
      }
      ++miss_count;
      const bool is_reported = std::any_of(first, last, [&](const auto& event) {
        return event.second.overlaps({miss.start, miss.end + kReportDelaySeconds});
      });
      if (!is_reported && silent_count++ < kMaxDetailCount) {
        finding.details.push_back(fmt::format("{}: no event for the miss from {:.1f} to {:.1f} s",
                                              describe_disk(disk), miss.start, miss.end));
      }
    }
  }
  finding.status = get_status(miss_count, silent_count);
  finding.description = fmt::format("{} of {} runs of missed windows have one of the {} events",
                                    miss_count - silent_count, miss_count, events->size());
  return finding;
}

Finding judge_coverage(const Summary& summary) {
  std::set<std::string_view> names;
  for (const DiskSummary& disk : summary.disks) {
    names.insert(disk.info.name);
  }
  const size_t expected =
      summary.expected_disk_count > 0 ? summary.expected_disk_count : names.size();
  Finding finding{
      "coverage",
      get_status(expected, names.size() != expected || summary.disks.size() != expected),
      fmt::format("{} records of {} of {} disks; the load generator lagged at most {:.0f} ms "
                  "(at {:.1f} s)",
                  summary.disks.size(), names.size(), expected,
                  summary.generator_lag.get_length() * 1e3, summary.generator_lag.start)};
  if (summary.incomplete_prefill_count > 0) {
    finding.details.push_back(fmt::format("the prefill of {} disks was incomplete at the start",
                                          summary.incomplete_prefill_count));
  }
  return finding;
}

}  // namespace

bool Verdict::are_promises_held() const {
  return std::ranges::find(promises, Status::kBroken, &Finding::status) == promises.end();
}

const Finding& Verdict::get_finding(std::string_view name) const {
  const auto promise = std::ranges::find(promises, name, &Finding::name);
  if (promise != promises.end()) {
    return *promise;
  }
  const auto goal = std::ranges::find(goals, name, &Finding::name);
  FLOWDISK_CHECK(goal != goals.end());
  return *goal;
}

Verdict judge_summary(const Summary& summary, const std::optional<UnmetEvents>& events) {
  Verdict verdict;
  judge_consistency(summary, verdict);
  judge_stalls(summary, verdict);
  judge_limits(summary, verdict);
  judge_reservations(summary, verdict);
  verdict.promises.push_back(judge_reporting(summary, events));
  verdict.promises.push_back(judge_coverage(summary));
  judge_goals(summary, verdict);
  return verdict;
}

}  // namespace flowdisk::check
