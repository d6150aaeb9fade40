#include "server/device/device_latency_probe.h"

#include <algorithm>

#include "server/device/callback_job.h"

namespace flowdisk {
namespace {

constexpr uint32_t kProbeUnits = 1;

}  // namespace

void DeviceLatencyProbe::submit_probe() {
  if (wait_start_ || service_start_) {
    return;
  }
  wait_start_ = context_.loop.now();
  auto write = [this](Callback<void(bool)> on_done) {
    service_start_ = context_.loop.now();
    wait_time_ = *service_start_ - *std::exchange(wait_start_, std::nullopt);
    // Like a client's write, it waits for the commit in progress and then for its own write.
    context_.store.wait_until_durable(
        lifetime_.guard([this, on_done = std::move(on_done)]() mutable {
          context_.store.probe_write(context_.loop.generate_random(), kProbeUnits,
                                     std::bind_front(std::move(on_done), true));
        }));
  };
  auto on_finish = [this](bool) {
    service_time_ = context_.loop.now() - *std::exchange(service_start_, std::nullopt);
  };
  context_.device.submit(
      {.job_class = JobClass::kScrub,
       .deadline = wait_start_,
       .units = kProbeUnits,
       .is_write = true},
      std::make_unique<CallbackJob<bool>>(lifetime_.get_token(), write, on_finish));
}

Duration DeviceLatencyProbe::get_wait_time() const {
  const Time now = context_.loop.now();
  return std::max(wait_time_, now - wait_start_.value_or(now));
}

Duration DeviceLatencyProbe::get_service_time() const {
  const Time now = context_.loop.now();
  return std::max(service_time_, now - service_start_.value_or(now));
}

}  // namespace flowdisk
