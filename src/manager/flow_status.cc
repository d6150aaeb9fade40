#include "manager/flow_status.h"

namespace flowdisk {
namespace {

std::string_view get_throttle_name(pb::FlowReport::Throttle throttle) {
  switch (throttle) {
    case pb::FlowReport::THROTTLE_LIMIT:
      return "limit";
    case pb::FlowReport::THROTTLE_BANDWIDTH:
      return "bandwidth";
    case pb::FlowReport::THROTTLE_FAIR_SHARE:
      return "fair_share";
    default:
      return "none";
  }
}

}  // namespace

std::string_view get_cause_name(pb::UnmetCause cause) {
  switch (cause) {
    case pb::CAUSE_OVERCOMMITTED:
      return "overcommitted";
    case pb::CAUSE_SLOW_SERVER:
      return "slow_server";
    case pb::CAUSE_FAILOVER:
      return "failover";
    case pb::CAUSE_COORDINATOR_CAPACITY:
      return "coordinator_capacity";
    case pb::CAUSE_HOST_STALLED:
      return "host_stalled";
    case pb::CAUSE_LIMIT:
      return "limit";
    case pb::CAUSE_MANAGER_UNAVAILABLE:
      return "manager_unavailable";
    case pb::CAUSE_SERVER_NETWORK:
      return "server_network";
    case pb::CAUSE_SERVER_CPU:
      return "server_cpu";
    case pb::CAUSE_HOST_NETWORK:
      return "host_network";
    case pb::CAUSE_QUEUE_DEPTH:
      return "queue_depth";
    default:
      return "none";
  }
}

std::string_view get_cause_node(pb::UnmetCause cause, std::string_view reported_node,
                                std::string_view host) {
  return cause == pb::CAUSE_HOST_STALLED || cause == pb::CAUSE_HOST_NETWORK ? host : reported_node;
}

FlowStatus get_flow_status(const LeaderState& state, DiskId disk, const FlowActivity& flow) {
  if (!state.flows.is_current(*flow.host)) {
    return {FlowState::kUnknown, "host_silent"};
  }
  const double wait_seconds = flow.wait_ms / 1000.0;
  if (flow.is_active() && flow.unmet_cause != pb::CAUSE_NONE) {
    return {FlowState::kUnmet, get_cause_name(flow.unmet_cause), wait_seconds,
            get_cause_node(flow.unmet_cause, flow.unmet_node, flow.disk->host())};
  }
  if (!state.feed.is_serving(disk)) {
    return {FlowState::kUnknown, "not_serving"};
  }
  return flow.is_active()
             ? FlowStatus{FlowState::kOk, get_throttle_name(flow.throttle), wait_seconds}
             : FlowStatus{FlowState::kIdle};
}

}  // namespace flowdisk
