#include "server/device/capacity_probe.h"

#include <algorithm>
#include <utility>

namespace flowdisk {
namespace {

/// A probe write occupies the device for about this long, as a group commit does.
constexpr Duration kWriteTime = 1ms;

}  // namespace

class CapacityProbe::ProbeJob final : public DeviceJob {
 public:
  /// A `write_units` of 0 selects a read.
  ProbeJob(CapacityProbe& probe, uint32_t write_units) : probe_(probe), write_units_(write_units) {}

  void start(Task on_done) override {
    const uint64_t random = probe_.loop_.generate_random();
    if (write_units_ > 0) {
      probe_.store_.probe_write(random, write_units_, std::move(on_done));
    } else {
      probe_.store_.probe_device(random, std::move(on_done));
    }
  }

  void finish() override {
    --probe_.job_count_;
    ++probe_.depth_;
  }

 private:
  CapacityProbe& probe_;
  uint32_t write_units_;
};

void CapacityProbe::start_probe(Task on_done) {
  estimator_.start_probe();
  waiters_.push_back(std::move(on_done));
}

void CapacityProbe::finish_probe() {
  start_time_.reset();
  for (Task& on_done : std::exchange(waiters_, {})) {
    on_done();
  }
}

CapacityProbe::Job CapacityProbe::create_job() {
  const auto units = static_cast<uint32_t>(estimator_.get_capacity() * to_seconds(kWriteTime));
  const uint32_t write_units =
      estimator_.is_probing_writes() ? std::clamp(units, 1U, kMaxProbeWriteUnits) : 0;
  start_time_ = start_time_.value_or(loop_.now());
  ++job_count_;
  return {.tag = {.units = write_units, .is_write = write_units > 0},
          .job = std::make_unique<ProbeJob>(*this, write_units),
          .arrival_time = *start_time_};
}

}  // namespace flowdisk
