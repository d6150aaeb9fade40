#pragma once

#include "check/verdict.h"

namespace flowdisk::check {

/// Adds the findings and figures for utilization, latency, fairness, the rate of limited flows and
/// the stall after each fault.
void judge_goals(const Summary& summary, Verdict& verdict);

/// Returns the device units per second that the live servers can deliver at `time`.
double get_live_capacity(const CheckPlan& plan, double time);

}  // namespace flowdisk::check
