// The state of one flow, as status, listings and metrics show it.
#pragma once

#include <array>

#include "manager/leader_state.h"

namespace flowdisk {

/// In the order in which flows need attention.
enum class FlowState : uint8_t { kUnmet, kFailing, kUnknown, kOk, kIdle };
/// Indexed by `FlowState`.
inline constexpr std::array<std::string_view, 5> kFlowStateNames = {"unmet", "failing", "unknown",
                                                                    "ok", "idle"};

/// A flow is stalled while a request has waited this long, which is the bound of P3.
inline constexpr double kStallSeconds = 10;

struct FlowStatus {
  FlowState state = FlowState::kUnknown;
  std::string_view reason = "none";
  /// The age of the oldest incomplete request, without its wait for the disk's own limits.
  double wait_seconds = 0;
  /// The node that is responsible for an unmet reservation, if there is one.
  std::string_view cause_node;
  bool is_active = false;

  /// Returns true if the flow's reported rates are current.
  bool has_rates() const { return is_active; }
  std::string_view get_state_name() const { return kFlowStateNames[std::to_underlying(state)]; }
};

/// `disk` is attached, and `flow` is its flow.
FlowStatus get_flow_status(const LeaderState& state, DiskId disk, const FlowActivity& flow);
/// Returns null unless requests of `disk` are failing now.
const DiskFailures* find_current_failures(const LeaderState& state, const pb::DiskRecord& disk);
std::string_view get_cause_name(pb::UnmetCause cause);
/// Returns what an operator can do about `cause`, or an empty string for `CAUSE_NONE`.
std::string_view get_cause_remedy(pb::UnmetCause cause, bool has_vhost_user_client = false);
/// Returns the responsible node of a report by `host` that names `reported_node`.
std::string_view get_cause_node(pb::UnmetCause cause, std::string_view reported_node,
                                std::string_view host);

}  // namespace flowdisk
