#include "protocol/report_filter.h"

#include <cmath>
#include <numeric>
#include <set>

#include "base/types.h"

namespace flowdisk {
namespace {

/// Between one and two of the host's report periods.
constexpr Duration kMaxOmissionTime = 375ms;
/// A host's rate is steady within this fraction plus this many device units per second.
constexpr double kRelativeTolerance = 0.25;
constexpr double kAbsoluteTolerance = 100;

}  // namespace

bool ReportFilter::admit_report(pb::DemandReport& report) {
  State state = extract_state(report);
  const auto& counters = report.server_completed_units();
  const uint64_t completed_units = std::accumulate(counters.begin(), counters.end(), uint64_t{0});
  const Duration elapsed = std::chrono::microseconds(report.time_us() - time_us_);
  const double rate = (completed_units - completed_units_) / to_seconds(elapsed + 1us);
  if (state.has_flows) {
    add_omitted_flows(report);
  }
  if (state.has_flows && state == state_ && elapsed < kMaxOmissionTime &&
      std::abs(rate - rate_) <= kRelativeTolerance * rate_ + kAbsoluteTolerance) {
    omitted_flows_.Swap(report.mutable_flows());
    return false;
  }
  state_ = std::move(state);
  time_us_ = report.time_us();
  completed_units_ = completed_units;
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
