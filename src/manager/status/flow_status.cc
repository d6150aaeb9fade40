#include "manager/status/flow_status.h"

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
    case pb::FlowReport::THROTTLE_POOL_FULL:
      return "pool_full";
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
    case pb::CAUSE_OVERLAPPING_REQUESTS:
      return "overlapping_requests";
    case pb::CAUSE_POOL_FULL:
      return "pool_full";
    default:
      return "none";
  }
}

std::string_view get_cause_remedy(pb::UnmetCause cause, bool has_vhost_user_client) {
  switch (cause) {
    case pb::CAUSE_OVERCOMMITTED:
      return "lower the reservations, or add servers";
    case pb::CAUSE_SLOW_SERVER:
      return "check that server's device, and whether one range of the disk takes most requests";
    case pb::CAUSE_FAILOVER:
      return "wait for the failover, and check 'flowdisk server list' if it takes over 10 s";
    case pb::CAUSE_COORDINATOR_CAPACITY:
      return "restore the host's direct paths, or add coordinators";
    case pb::CAUSE_HOST_STALLED:
      return "give the host's agent more CPU time, or move disks to another host";
    case pb::CAUSE_LIMIT:
      return "raise the disk's limit above its reservation";
    case pb::CAUSE_MANAGER_UNAVAILABLE:
      return "start a manager, which raises the disk's share of its aggregated policy";
    case pb::CAUSE_SERVER_NETWORK:
      return "check that server's links, lower the reservations, or add servers";
    case pb::CAUSE_SERVER_CPU:
      return "give that server more CPU time, lower the reservations, or add servers";
    case pb::CAUSE_HOST_NETWORK:
      return "check the host's links, or move disks to another host";
    case pb::CAUSE_QUEUE_DEPTH:
      return has_vhost_user_client ? "raise the guest's queue depth, or lower the reservation"
                                   : "attach the disk with '--protocol vhost-user', or raise the "
                                     "client's queue depth";
    case pb::CAUSE_OVERLAPPING_REQUESTS:
      return "spread the client's concurrent requests over more blocks, or lower the reservation";
    case pb::CAUSE_POOL_FULL:
      return "trim or purge disks, or add servers";
    default:
      return {};
  }
}

std::string_view get_cause_node(pb::UnmetCause cause, std::string_view reported_node,
                                std::string_view host) {
  return cause == pb::CAUSE_HOST_STALLED || cause == pb::CAUSE_HOST_NETWORK ? host : reported_node;
}

const DiskFailures* find_current_failures(const LeaderState& state, const pb::DiskRecord& disk) {
  const DiskFailures* failures = state.failures.find_failures(disk);
  return failures != nullptr && failures->is_current(state.loop.now()) ? failures : nullptr;
}

FlowStatus get_flow_status(const LeaderState& state, DiskId disk, const FlowActivity& flow) {
  if (!state.flows.is_current(*flow.host)) {
    return {FlowState::kUnknown, "host_silent"};
  }
  const double wait_seconds = flow.wait_ms / 1000.0;
  if (flow.is_active() && flow.unmet_cause != pb::CAUSE_NONE) {
    return {FlowState::kUnmet, get_cause_name(flow.unmet_cause), wait_seconds,
            get_cause_node(flow.unmet_cause, flow.unmet_node, flow.disk->host()),
            /*is_active=*/true};
  }
  if (!state.feed.is_serving(disk)) {
    return {FlowState::kUnknown, "not_serving"};
  }
  FlowStatus status{FlowState::kIdle};
  if (flow.is_active()) {
    status = {
        FlowState::kOk, get_throttle_name(flow.throttle), wait_seconds, {}, /*is_active=*/true};
  }
  if (const DiskFailures* failures = find_current_failures(state, *flow.disk)) {
    status.state = FlowState::kFailing;
    status.reason = get_failure_name(failures->cause);
  }
  return status;
}

}  // namespace flowdisk
