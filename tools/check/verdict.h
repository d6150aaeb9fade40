// The verdict on each promise and goal, from a summary.
#pragma once

#include <map>
#include <optional>

#include "check/summary.h"

namespace flowdisk::check {

enum class Status : uint8_t { kHeld, kBroken, kNotTested };

struct Finding {
  /// "P1" to "P5", "coverage", or the name of a goal.
  std::string name;
  Status status = Status::kNotTested;
  std::string description;
  /// The worst offenders.
  std::vector<std::string> details;
};

struct Verdict {
  /// P1 to P5 in order, then "reporting" and "coverage".
  std::vector<Finding> promises;
  std::vector<Finding> goals;
  /// The figures behind the findings, such as "utilization" and "windows_met_share".
  std::map<std::string, double> figures;

  bool are_promises_held() const;
  /// Aborts unless a promise or goal is called `name`.
  const Finding& get_finding(std::string_view name) const;
};

/// The product's `reservation_unmet` events by disk, in seconds from the start of the workload.
using UnmetEvents = std::multimap<std::string, Period>;

/// With `events`, also checks that the product reported every run of missed windows.
Verdict judge_summary(const Summary& summary, const std::optional<UnmetEvents>& events = {});

/// Returns the table of groups and the findings as text.
std::string format_report(const Summary& summary, const Verdict& verdict);

}  // namespace flowdisk::check
