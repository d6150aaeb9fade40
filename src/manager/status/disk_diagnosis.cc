#include "manager/status/disk_diagnosis.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "manager/status/flow_status.h"

namespace flowdisk {
namespace {

/// Normal latencies are far shorter, and the periodic reports cannot resolve shorter stalls.
constexpr double kMinStallSeconds = 2;
/// A part of the mean latency below this is not worth an operator's action.
constexpr double kMinSlowSeconds = 0.002;
/// A server is an outlier at this multiple of the median of the others.
constexpr double kOutlierFactor = 3;
/// Above this utilization, the devices' queues are the scheduler's doing.
constexpr double kBusyFraction = 0.8;
/// Of the median server's capacity. The measurements of equal devices differ by less.
constexpr double kMinNormalSpeed = 0.85;
/// The agent sees a client with 16 requests in flight at a slightly lower depth.
constexpr double kMinFullNbdDepth = 12;
constexpr double kNbdDepth = 16;

/// What the rules share about one attached disk.
struct Evidence {
  const LeaderState& state;
  const pb::DiskRecord& disk;
  const FlowActivity& flow;
  FlowStatus status;
  DiskLatency latency;

  double get_mean_seconds(LatencyPart part) const {
    return latency.histograms.get_sum_seconds(part) / latency.histograms.count_requests();
  }
  bool has_vhost_user_client() const { return state.clients.has_vhost_user_client(disk); }
  double measure_utilization() const {
    return measure_pool(state.catalog, state.pool, state.capacity).compute_utilization();
  }
};

std::string format_milliseconds(double seconds) { return fmt::format("{:.2f} ms", seconds * 1e3); }

std::string format_sentence(std::string_view clause) {
  std::string text = fmt::format("{}.", clause);
  text[0] = absl::ascii_toupper(text[0]);
  return text;
}

std::string describe_remedy(pb::UnmetCause cause) {
  return format_sentence(get_cause_remedy(cause));
}

DiskDiagnosis diagnose_failures(const DiskFailures& failures) {
  return {get_failure_name(failures.cause),
          fmt::format("Requests fail on {} ({} so far): {}.", failures.host, failures.request_count,
                      failures.detail),
          format_sentence(get_failure_remedy(failures.cause))};
}

DiskDiagnosis diagnose_unknown_flow(const Evidence& evidence) {
  const std::string& host = evidence.disk.host();
  if (evidence.status.reason == "host_silent") {
    return {"host_silent", fmt::format("{} does not report to the manager.", host),
            fmt::format("Check the agent on {} and its network. If the machine is dead, attach the "
                        "disk elsewhere with --force.",
                        host),
            host};
  }
  return {"not_serving",
          fmt::format("{} has not confirmed the export, or the servers have fenced it.", host),
          fmt::format("Read the agent's log on {}, and attach the disk again.", host), host};
}

std::optional<DiskDiagnosis> diagnose_stall(const Evidence& evidence) {
  const std::string wait =
      fmt::format("A request has waited for {:.1f} s", evidence.status.wait_seconds);
  if (const uint32_t count = summarize_groups(evidence.state.pool.get_map()).unavailable_count) {
    return DiskDiagnosis{"unavailable",
                         fmt::format("{}, and {} groups are unavailable.", wait, count),
                         "Restart the servers that 'flowdisk server list' shows as down."};
  }
  if (evidence.flow.host->lacks_route) {
    const std::string& host = evidence.disk.host();
    return DiskDiagnosis{
        "no_route", fmt::format("{}, and {} has no route to a live server.", wait, host),
        fmt::format("Repair the storage network of {}, or start a coordinator that it can "
                    "reach.",
                    host),
        host};
  }
  // A deep queue of large requests takes seconds to drain at its share of a busy pool.
  if (evidence.status.wait_seconds < kStallSeconds &&
      evidence.measure_utilization() >= kBusyFraction) {
    return std::nullopt;
  }
  return DiskDiagnosis{
      "stalled", wait + ".",
      "Look for a failover in 'flowdisk event list', and for a slow server in 'flowdisk server "
      "list'."};
}

DiskDiagnosis diagnose_unmet_flow(const Evidence& evidence) {
  const FlowStatus& status = evidence.status;
  return {status.reason,
          fmt::format("The disk got {:.0f} of its {:.0f} reserved IOPS in the last 5 s: {}{}{}.",
                      evidence.flow.unmet_rate, evidence.flow.reservation, status.reason,
                      status.cause_node.empty() ? "" : " at ", status.cause_node),
          format_sentence(
              get_cause_remedy(evidence.flow.unmet_cause, evidence.has_vhost_user_client())),
          std::string(status.cause_node)};
}

DiskDiagnosis diagnose_limit(const Evidence& evidence) {
  const pb::FlowPolicy& rates = evidence.state.catalog.get_enforced_rates(evidence.disk);
  // A bursty disk waits in few reports, so the latest one may not name the limit.
  const bool is_bandwidth = rates.limit() == 0 ||
                            evidence.flow.throttle == pb::FlowReport::THROTTLE_BANDWIDTH ||
                            (evidence.flow.throttle != pb::FlowReport::THROTTLE_LIMIT &&
                             evidence.flow.bytes_per_second * rates.limit() >
                                 evidence.flow.iops * rates.bandwidth_bytes() &&
                             rates.bandwidth_bytes() > 0);
  const std::string command =
      evidence.disk.policy_name().empty()
          ? fmt::format("flowdisk disk set-policy {}", evidence.disk.name())
          : fmt::format("flowdisk policy set {}", evidence.disk.policy_name());
  if (is_bandwidth) {
    return {"bandwidth",
            fmt::format("Requests wait for the disk's bandwidth cap of {:.1f} MiB/s.",
                        static_cast<double>(rates.bandwidth_bytes()) / kMiB),
            fmt::format("Raise it with '{} --bandwidth SIZE'.", command)};
  }
  return {"limit", fmt::format("Requests wait for the disk's limit of {} IOPS.", rates.limit()),
          fmt::format("Raise it with '{} --limit N'.", command)};
}

DiskDiagnosis diagnose_fair_share(const Evidence& evidence, double utilization) {
  return {"fair_share",
          fmt::format("Requests{} wait for the disk's share of the surplus, at weight {:.0f}. The "
                      "pool is {:.0f}% utilized.",
                      evidence.flow.reservation > 0 ? " beyond the reservation" : "",
                      evidence.flow.weight, 100 * utilization),
          "Raise the disk's reservation or weight, limit the busiest disks of 'flowdisk top', or "
          "add servers."};
}

/// In a busy pool the surplus queues at the server with the most load, although it is not slow.
bool has_surplus_queue(const Evidence& evidence, ServerId server) {
  std::vector<ServerCapacity> capacities = evidence.state.capacity.list_capacities();
  const double capacity = capacities.at(server).current;
  std::ranges::sort(capacities, {}, &ServerCapacity::current);
  return evidence.measure_utilization() >= kBusyFraction &&
         capacity >= kMinNormalSpeed * capacities[capacities.size() / 2].current;
}

/// Returns the server at which `part` of this host's requests takes far longer than at the others.
/// Reads and writes are compared apart, because hosts steer reads away from a slow server.
std::optional<DiskDiagnosis> diagnose_outlier_server(const Evidence& evidence, LatencyPart part) {
  const std::vector<LatencyHistograms> servers =
      evidence.state.latencies.list_server_latencies(evidence.disk.host());
  for (const Operation operation : kLatencyOperations) {
    std::vector<std::pair<double, ServerId>> means;
    for (ServerId server = 0; server < servers.size(); ++server) {
      const LatencyHistogram& histogram = servers[server].get_histogram(operation, part);
      if (histogram.count_requests() > 0) {
        means.emplace_back(histogram.compute_mean_seconds(), server);
      }
    }
    if (means.size() < 2) {
      continue;
    }
    std::ranges::sort(means);
    const auto [highest, server] = means.back();
    const double median = means[(means.size() - 1) / 2].first;
    const bool is_device = part == LatencyPart::kDevice;
    if (highest < std::max(kMinSlowSeconds, kOutlierFactor * median) ||
        (is_device && has_surplus_queue(evidence, server))) {
      continue;
    }
    const std::string& name = evidence.state.pool.get_map().servers(server).name();
    return DiskDiagnosis{
        is_device ? "slow_server" : "server_network",
        fmt::format("{} spend {} in the {} {}, against {} for the other servers.",
                    operation == Operation::kRead ? "Reads" : "Writes",
                    format_milliseconds(highest), is_device ? "device of" : "network to", name,
                    format_milliseconds(median)),
        describe_remedy(is_device ? pb::CAUSE_SLOW_SERVER : pb::CAUSE_SERVER_NETWORK), name};
  }
  return std::nullopt;
}

DiskDiagnosis diagnose_network(const Evidence& evidence) {
  const std::string& host = evidence.disk.host();
  const std::string finding =
      fmt::format("Requests spend {} in the network",
                  format_milliseconds(evidence.get_mean_seconds(LatencyPart::kNetwork)));
  if (const auto& forwarders = evidence.flow.host->forwarder_names; !forwarders.empty()) {
    return {"redirected", fmt::format("{}, through {}.", finding, fmt::join(forwarders, ", ")),
            fmt::format("Repair the direct paths of {}.", host), host};
  }
  return {"host_network", fmt::format("{}, to every server alike.", finding),
          fmt::format("Check the links and the CPU load of {}. If other hosts see the same, check "
                      "the switches and the servers' links and CPUs.",
                      host),
          host};
}

DiskDiagnosis diagnose_client(const Evidence& evidence) {
  const double depth = compute_mean_queue_depth(evidence.latency);
  const bool may_fill_nbd_queue =
      !evidence.has_vhost_user_client() && depth >= kMinFullNbdDepth && depth <= kNbdDepth;
  return {"client",
          fmt::format("Nothing in the pool holds the disk back. It answers in {} on average, and "
                      "the client keeps {:.1f} requests in flight.",
                      format_milliseconds(evidence.get_mean_seconds(LatencyPart::kTotal)), depth),
          may_fill_nbd_queue
              ? "Over NBD, QEMU keeps at most 16 requests in flight. Use vhost-user-blk for more."
              : "Look inside the VM. More requests in flight, or larger ones, give a higher rate."};
}

DiskDiagnosis diagnose_latency(const Evidence& evidence) {
  const LatencyHistograms& histograms = evidence.latency.histograms;
  if (2 * evidence.latency.limit_wait_seconds > histograms.get_sum_seconds(LatencyPart::kTotal)) {
    return diagnose_limit(evidence);
  }
  const LatencyPart part = std::ranges::max(
      {LatencyPart::kHost, LatencyPart::kNetwork, LatencyPart::kDevice}, {},
      [&](LatencyPart candidate) { return histograms.get_sum_seconds(candidate); });
  if (evidence.get_mean_seconds(part) < kMinSlowSeconds) {
    return diagnose_client(evidence);
  }
  // Behind a slow server, a deep queue waits in the host for the disk's window.
  const LatencyPart remote_part = evidence.get_mean_seconds(LatencyPart::kNetwork) >
                                          evidence.get_mean_seconds(LatencyPart::kDevice)
                                      ? LatencyPart::kNetwork
                                      : LatencyPart::kDevice;
  if (std::optional<DiskDiagnosis> outlier = diagnose_outlier_server(evidence, remote_part);
      outlier && evidence.get_mean_seconds(remote_part) >= kMinSlowSeconds) {
    return *outlier;
  }
  if (part == LatencyPart::kNetwork) {
    return diagnose_network(evidence);
  }
  const double utilization = evidence.measure_utilization();
  if (utilization >= kBusyFraction ||
      evidence.flow.throttle == pb::FlowReport::THROTTLE_FAIR_SHARE) {
    return diagnose_fair_share(evidence, utilization);
  }
  const std::string time = format_milliseconds(evidence.get_mean_seconds(part));
  if (part == LatencyPart::kDevice) {
    return {"device",
            fmt::format("Requests spend {} in the devices, although the pool is only {:.0f}% "
                        "utilized.",
                        time, 100 * utilization),
            "Large requests and bursts take this long. Otherwise check the drives' own latency."};
  }
  const std::string& host = evidence.disk.host();
  return {"host", fmt::format("Requests spend {} in the agent, or in retries.", time),
          fmt::format("Look for a failover in 'flowdisk event list', and check the CPU load of {}. "
                      "Overlapping writes and large requests also wait there.",
                      host),
          host};
}

}  // namespace

double compute_mean_queue_depth(const DiskLatency& latency) {
  // Little's law.
  return latency.duration_seconds > 0
             ? latency.histograms.get_sum_seconds(LatencyPart::kTotal) / latency.duration_seconds
             : 0;
}

DiskDiagnosis diagnose_disk(const LeaderState& state, const pb::DiskRecord& disk) {
  const FlowActivity* flow = state.flows.find_flow(disk.id());
  if (flow == nullptr) {
    return {"detached", "The disk is not attached.",
            fmt::format("Attach it with 'flowdisk disk attach {} --host HOST'.", disk.name())};
  }
  const Evidence evidence{state, disk, *flow, get_flow_status(state, disk.id(), *flow),
                          state.latencies.get_disk_latency(disk)};
  if (evidence.status.state == FlowState::kUnknown) {
    return diagnose_unknown_flow(evidence);
  }
  // A client's own invalid requests must not hide a fault of the pool.
  const DiskFailures* failures = find_current_failures(state, disk);
  if (failures != nullptr && failures->cause != pb::FailureReport::INVALID_REQUEST) {
    return diagnose_failures(*failures);
  }
  if (evidence.status.reason == get_cause_name(pb::CAUSE_POOL_FULL)) {
    return {evidence.status.reason,
            fmt::format("A write has waited for {:.1f} s, because the pool is full.",
                        evidence.status.wait_seconds),
            describe_remedy(pb::CAUSE_POOL_FULL)};
  }
  if (evidence.status.wait_seconds >= kMinStallSeconds) {
    if (std::optional<DiskDiagnosis> stall = diagnose_stall(evidence)) {
      return *stall;
    }
  }
  if (evidence.status.state == FlowState::kUnmet) {
    return diagnose_unmet_flow(evidence);
  }
  if (failures != nullptr) {
    return diagnose_failures(*failures);
  }
  if (evidence.latency.histograms.count_requests() > 0) {
    return diagnose_latency(evidence);
  }
  if (evidence.status.state == FlowState::kIdle) {
    return {"idle", "The disk has had no read or write in the last seconds.",
            "Look inside the VM, and check that 'flowdisk disk show' lists a client."};
  }
  if (flow->throttle == pb::FlowReport::THROTTLE_LIMIT ||
      flow->throttle == pb::FlowReport::THROTTLE_BANDWIDTH) {
    return diagnose_limit(evidence);
  }
  return {"unmeasured",
          "The disk is active, but its host has reported no latency of a read or write.",
          "Try again in 5 s."};
}

}  // namespace flowdisk
