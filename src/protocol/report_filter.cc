#include "protocol/report_filter.h"

#include <cmath>
#include <numeric>
#include <set>
#include <utility>

#include "base/types.h"

namespace flowdisk {
namespace {

/// Between two and three of the host's report periods.
constexpr Duration kMaxOmissionTime = 625ms;
/// Two rates are alike within this fraction of the higher one, plus this many device units per
/// second. The grants' headroom and the servers' fair queuing absorb such a change.
constexpr double kRelativeTolerance = 0.5;
constexpr double kAbsoluteTolerance = 100;

}  // namespace

bool ReportFilter::admit_report(pb::DemandReport& report) {
  State state = extract_state(report);
  const auto& counters = report.server_completed_units();
  const uint64_t completed_units = std::accumulate(counters.begin(), counters.end(), uint64_t{0});
  const uint64_t elapsed_us = report.time_us() - std::exchange(previous_time_us_, report.time_us());
  const double rate =
      1e6 * (completed_units - std::exchange(previous_units_, completed_units)) / (elapsed_us + 1);
  if (state.has_flows) {
    add_omitted_flows(report);
  }
  report.set_is_steady(state.has_flows && state == state_ &&
                       std::abs(rate - rate_) <=
                           kRelativeTolerance * std::max(rate, rate_) + kAbsoluteTolerance);
  // The report after a change is the first whose rates do not include the earlier demand.
  if (report.is_steady() && was_steady_ && (report.time_us() - time_us_) * 1us < kMaxOmissionTime) {
    omitted_flows_.Swap(report.mutable_flows());
    return false;
  }
  report.set_is_steady(std::exchange(was_steady_, report.is_steady()) && report.is_steady());
  state_ = std::move(state);
  time_us_ = report.time_us();
  rate_ = rate;
  omitted_flows_.Clear();
  return true;
}

ReportFilter::State ReportFilter::extract_state(const pb::DemandReport& report) {
  State state{!report.flows().empty(), report.redirected_servers_size()};
  for (const pb::FlowReport& flow : report.flows()) {
    if (flow.throttle() != pb::FlowReport::THROTTLE_NONE || flow.unmet_cause() != pb::CAUSE_NONE) {
      state.flows.emplace_back(flow.disk(), flow.throttle(), flow.unmet_cause());
    }
  }
  return state;
}

void ReportFilter::add_omitted_flows(pb::DemandReport& report) {
  std::set<DiskId> disks;
  for (const pb::FlowReport& flow : report.flows()) {
    disks.insert(flow.disk());
  }
  for (pb::FlowReport& flow : omitted_flows_) {
    if (!disks.contains(flow.disk())) {
      *report.add_flows() = std::move(flow);
    }
  }
}

}  // namespace flowdisk
