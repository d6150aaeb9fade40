// The text that flowdisk-sim-qos prints. Each result ends with a newline.
#pragma once

#include "sim/qos/case_run.h"

namespace flowdisk::sim {

std::string format_heading();
/// One line, and one more for each violation.
std::string format_result(const std::string& name, uint64_t seed, const CaseResult& result);
std::string format_groups(const CaseResult& result);
std::string format_timeline(const CaseResult& result);

}  // namespace flowdisk::sim
