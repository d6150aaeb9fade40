#include "server/device/maintenance_runner.h"

#include <algorithm>

namespace flowdisk {
namespace {

constexpr int kBackgroundStepCount = 2;
constexpr int kUrgentStepCount = 8;
constexpr Duration kRetryDelay = 1ms;

}  // namespace

class MaintenanceRunner::StepJob final : public DeviceJob {
 public:
  explicit StepJob(MaintenanceRunner& runner) : runner_(runner) {}

  void start(Task on_done) override {
    runner_.store_.run_maintenance_step(
        runner_.lifetime_.guard([this, on_done = std::move(on_done)](MaintenanceCost cost) mutable {
          cost_ = cost;
          on_done();
        }));
  }
  void finish() override { runner_.submit_cost(cost_); }

 private:
  MaintenanceRunner& runner_;
  MaintenanceCost cost_;
};

class MaintenanceRunner::CostJob final : public DeviceJob {
 public:
  CostJob(MaintenanceRunner& runner, bool is_last) : runner_(runner), is_last_(is_last) {}

  void start(Task on_done) override { on_done(); }
  void finish() override {
    if (is_last_) {
      runner_.end_step();
    }
  }

 private:
  MaintenanceRunner& runner_;
  bool is_last_;
};

MaintenanceRunner::MaintenanceRunner(EventLoop& loop, BlockStore& store, DeviceQueue& queue)
    : store_(store),
      queue_(queue),
      retry_timer_(loop, [this] { submit_steps(store_.get_maintenance_need()); }) {}

void MaintenanceRunner::submit_steps(MaintenanceNeed need) {
  if (need == MaintenanceNeed::kNone || is_paused_ || retry_timer_.is_pending()) {
    return;
  }
  const int max_count = need == MaintenanceNeed::kUrgent ? kUrgentStepCount : kBackgroundStepCount;
  for (; step_count_ < max_count; ++step_count_) {
    queue_.submit({.job_class = JobClass::kMaintenance}, std::make_unique<StepJob>(*this));
  }
}

void MaintenanceRunner::submit_cost(MaintenanceCost cost) {
  if (cost.read_units + cost.write_units == 0) {
    retry_timer_.start_after(kRetryDelay);
    end_step();
  }
  while (cost.read_units + cost.write_units > 0) {
    const bool is_write = cost.read_units == 0;
    uint64_t& remaining_units = is_write ? cost.write_units : cost.read_units;
    const auto units =
        static_cast<uint32_t>(std::min(remaining_units, count_units(kMaxFragmentBytes)));
    remaining_units -= units;
    queue_.submit({.job_class = JobClass::kMaintenance, .units = units, .is_write = is_write},
                  std::make_unique<CostJob>(*this, cost.read_units + cost.write_units == 0));
  }
}

void MaintenanceRunner::end_step() { --step_count_; }

}  // namespace flowdisk
