// The stored form of a summary: gzip-compressed JSON with a format version.
#pragma once

#include <string>

#include "base/error.h"
#include "check/verdict.h"

namespace flowdisk::check {

/// Omits the faults and everything that depends on them.
Result<> write_summary(const std::string& path, const Summary& summary);
/// The caller merges the summaries and then calls `apply_faults`.
Result<Summary> read_summary(const std::string& path);

/// Returns the findings, figures, faults and time series as JSON, the input of plot.py.
std::string format_result_json(const Summary& summary, const Verdict& verdict);

}  // namespace flowdisk::check
