#include "qos/delay_meter.h"

#include <algorithm>
#include <cmath>

#include "base/moving_average.h"

namespace flowdisk {

void RecentMedian::add_sample(Duration sample) {
  // Memory stays bounded while no interval ends.
  if (samples_.size() < UINT8_MAX) {
    samples_.push_back(sample);
  }
}

void RecentMedian::update_value(Time now) {
  // A median of fewer samples could be that of one slow peer.
  if (samples_.size() > 2 || (now - time_ > lifetime_ / 5 && !samples_.empty())) {
    const auto median = samples_.begin() + static_cast<ptrdiff_t>((samples_.size() - 1) / 2);
    std::ranges::nth_element(samples_, median);
    value_ = std::max(0.0, to_seconds(*median));
    time_ = now;
    samples_.clear();
  } else if (now - time_ > lifetime_) {
    value_.reset();
  }
}

void DelayMeter::record_transit_delay(Duration delay, bool is_surplus) {
  transit_delay_.add_sample(delay);
  if (!is_surplus) {
    priority_delay_.add_sample(delay);
  }
}

void DelayMeter::record_service_time(Time now, Duration time) {
  shortest_service_time_ = std::min(shortest_service_time_, time);
  service_count_.add(now, 1);
  service_seconds_.add(now, to_seconds(time - shortest_service_time_));
}

void DelayMeter::update_delays(Time now, Duration elapsed) {
  for (RecentMedian* median : {&transit_delay_, &priority_delay_}) {
    if (elapsed > kMaxLateness) {
      // These samples measure a pause of this process, and no queue.
      median->drop_samples();
    }
    median->update_value(now);
  }
  delay_ = get_transit_delay() +
           service_seconds_.get_sum(now) / std::max(1.0, service_count_.get_sum(now));
  update_average(mean_delay_, delay_, get_sample_weight(elapsed, kHeadroomTime));
}

}  // namespace flowdisk
