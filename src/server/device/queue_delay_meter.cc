#include "server/device/queue_delay_meter.h"

#include <algorithm>

#include "qos/control_periods.h"
#include "runtime/loop_lag_meter.h"
#include "server/health/failure_detection.h"

namespace flowdisk {
namespace {

/// The means start at 0, and are within 5% of their values after this time.
constexpr Duration kSettlingTime = 3 * kTrendTime;

/// A longer sample is a pause, and not a queue.
void add_sample(Duration& mean, Duration sample) {
  mean += (std::clamp<Duration>(sample, 0s, kMaxLateness) - mean) /
          (kTrendTime / kPeerHeartbeatInterval);
}

}  // namespace

void QueueDelayMeter::record_round(Duration lag, Time now) {
  add_sample(mean_lag_, lag);
  std::vector<Duration> delays;
  for (const Peer& peer : peers_) {
    if (peer.reply_time > now - kTrendTime) {
      delays.push_back(peer.mean_delay);
    }
  }
  // Each round trip includes the peer's queue, so the low ones show this server's.
  std::ranges::sort(delays);
  delay_ = delays.empty() ? 0ns : delays[delays.size() / 4];
  if (!delays.empty() && ++round_count_ > kSettlingTime / kPeerHeartbeatInterval) {
    lowest_delay_ = std::min(lowest_delay_, delay_);
  }
}

void QueueDelayMeter::record_round_trip(ServerId peer, Duration round_trip, Time now) {
  peers_.resize(std::max<size_t>(peers_.size(), peer + 1));
  auto& [shortest_round_trip, mean_delay, reply_time] = peers_[peer];
  shortest_round_trip = std::min(shortest_round_trip, round_trip);
  add_sample(mean_delay, round_trip - shortest_round_trip);
  reply_time = now;
}

pb::Resource QueueDelayMeter::get_resource() const {
  return is_caused_by_loop(delay_, mean_lag_) ? pb::RESOURCE_CPU : pb::RESOURCE_NETWORK;
}

}  // namespace flowdisk
