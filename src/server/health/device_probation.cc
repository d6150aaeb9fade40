#include "server/health/device_probation.h"

#include "server/device/callback_job.h"

namespace flowdisk {
namespace {

constexpr int kBatchWriteCount = 128;
constexpr uint32_t kWriteUnits = count_units(kMaxFragmentBytes);

}  // namespace

void DeviceProbation::restart() {
  if (!std::exchange(end_time_, context_.loop.now() + kProbationTime)) {
    probe_capacity();
  }
}

void DeviceProbation::probe_capacity() {
  if (context_.loop.now() >= end_time_ || context_.maps.is_up()) {
    end_time_.reset();
    return;
  }
  context_.device.measure_capacity(lifetime_.guard([this] {
    if (monitor_.get_device_problem().empty()) {
      submit_writes();
    } else {
      probe_capacity();
    }
  }));
}

void DeviceProbation::submit_writes() {
  for (; pending_write_count_ < kBatchWriteCount; ++pending_write_count_) {
    auto write = [this](Callback<void(bool)> on_done) {
      context_.store.probe_write(context_.loop.generate_random(), kWriteUnits,
                                 std::bind_front(std::move(on_done), true));
    };
    context_.device.submit({.job_class = JobClass::kScrub, .units = kWriteUnits, .is_write = true},
                           std::make_unique<CallbackJob<bool>>(lifetime_.get_token(), write,
                                                               [this](bool) { complete_write(); }));
  }
}

void DeviceProbation::complete_write() {
  if (--pending_write_count_ == 0) {
    probe_capacity();
  }
}

}  // namespace flowdisk
