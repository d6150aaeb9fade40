#include "server/membership/overload_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/leave.h"
#include "qos/reservation_clock.h"
#include "server/membership/return_schedule.h"

namespace flowdisk {
namespace {

/// A server with less reserved load is late for another reason, such as its own slowness.
constexpr double kSaturatedShare = 0.9 * kMaxReservedFraction;
/// In a lasting overload, the due jobs queue for about `kTrendTime`.
constexpr Duration kSaturatedWaitTime = Duration{kTrendTime} / 2;
/// The busiest servers saturate first, and throttle the others.
constexpr double kMinSaturatedPeerShare = 1.0 / 3;
/// Outlasts the backlog of a map change. Each failed step multiplies it by four, up to 128 s.
constexpr Duration kEvidenceTime = 2s;
constexpr int kMaxBackoffCount = 3;
/// Below this share of the throughput at saturation, the demand has fallen, or this server
/// throttles the disks more than its leave did.
constexpr double kLowThroughputShare = 0.9;
/// A step has failed if the throughput is confirmed to be low within this time.
constexpr Duration kStepTrialTime = 10s;

bool is_saturated(const pb::PeerHeartbeatReply& reply) {
  return reply.reserved_units() > kSaturatedShare * reply.capacity_units() &&
         reply.speed().device_wait_seconds() > to_seconds(kSaturatedWaitTime);
}

void accumulate_duration(Duration& duration, bool is_condition_met, Duration elapsed) {
  duration = std::max<Duration>(0s, is_condition_met ? duration + elapsed : duration - elapsed);
}

}  // namespace

void OverloadGuard::update_state() {
  const Time now = context_.loop.now();
  // One pause of this process is one observation.
  const Duration elapsed =
      std::min<Duration>(now - std::exchange(update_time_, now), 2 * kPeerHeartbeatInterval);
  if (required_quarters_ > 0) {
    accumulate_duration(low_throughput_duration_,
                        estimate_pool_throughput() < kLowThroughputShare * saturated_throughput_,
                        elapsed);
    if (low_throughput_duration_ >= kEvidenceTime || speed_.has_device_collapsed()) {
      failure_count_ = now - step_time_ < kStepTrialTime ? failure_count_ + 1 : 0;
      required_quarters_ = 0;
      low_throughput_duration_ = saturation_duration_ = {};
    }
  }
  const uint32_t quarters = count_served_quarters(context_.maps.get_own_entry());
  accumulate_duration(saturation_duration_, quarters >= required_quarters_ && should_take_groups(),
                      elapsed);
  if (saturation_duration_ >=
      kEvidenceTime * (1 << 2 * std::min(failure_count_, kMaxBackoffCount))) {
    required_quarters_ = quarters + 1;
    step_time_ = now;
    saturated_throughput_ = estimate_pool_throughput();
    low_throughput_duration_ = saturation_duration_ = {};
    spdlog::info("this server asks for {}% of its groups, because reservations saturate its peers",
                 100 * required_quarters_ / kAllQuarters);
  }
}

bool OverloadGuard::should_take_groups() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  const pb::ServerEntry& entry = context_.maps.get_own_entry();
  if (!is_on_leave(entry) || is_restarting(entry) || speed_.has_device_collapsed()) {
    return false;
  }
  std::vector<const pb::SpeedReport*> peer_reports;
  int saturated_count = 0;
  for (const ServerId peer : monitor_.list_up_neighbors()) {
    const pb::PeerHeartbeatReply& reply = monitor_.get_peer(peer).reply;
    if (monitor_.is_responsive(peer) &&
        count_served_quarters(map.servers(static_cast<int>(peer))) == kAllQuarters) {
      peer_reports.push_back(&reply.speed());
      saturated_count += is_saturated(reply) ? 1 : 0;
    }
  }
  // One hot server is no evidence against the leaves.
  return saturated_count >= std::max(2.0, kMinSaturatedPeerShare * std::ssize(peer_reports)) &&
         has_serving_speed(compute_median_speed(peer_reports)) &&
         (is_on_trial(entry) || exceeds_fixed_leave_limit(map));
}

bool OverloadGuard::has_serving_speed(const pb::SpeedReport& peers) const {
  const pb::SpeedReport& own = monitor_.get_own_report().speed();
  // The relative speed is 0 if it was not measured under load, and too low on trial.
  const double speed = speed_.get_relative_speed();
  return (speed == 0 || speed >= kMinServingSpeed || is_on_trial(context_.maps.get_own_entry())) &&
         own.device_capacity() >= kMinServingSpeed * peers.device_capacity() &&
         1 - own.late_time_share() >= kMinServingSpeed;
}

double OverloadGuard::estimate_pool_throughput() const {
  const std::vector<ServerId> peers = monitor_.list_up_neighbors();
  double units = monitor_.get_own_report().speed().current().units();
  for (const ServerId peer : peers) {
    units += monitor_.get_peer(peer).reply.speed().current().units();
  }
  const double up_count =
      std::ranges::count_if(context_.maps.get_map().servers(), &pb::ServerEntry::is_up);
  const double sample_count = std::ssize(peers) + (context_.maps.is_up() ? 1 : 0);
  return up_count * units / std::max(1.0, sample_count);
}

}  // namespace flowdisk
