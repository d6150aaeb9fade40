#pragma once

#include <utility>

#include "server/device/device_queue.h"

namespace flowdisk {

/// A background device job that produces an `Outcome`.
template <typename Outcome>
class CallbackJob final : public DeviceJob {
 public:
  using OutcomeCallback = Callback<void(Outcome)>;

  /// Neither `run` nor `on_finish` is called once `owner` has expired.
  CallbackJob(std::weak_ptr<void> owner, Callback<void(OutcomeCallback)> run,
              OutcomeCallback on_finish)
      : owner_(std::move(owner)), run_(std::move(run)), on_finish_(std::move(on_finish)) {}

  bool is_cancelled() const override { return owner_.expired(); }

  void start(Task on_done) override {
    std::exchange(run_, nullptr)([this, on_done = std::move(on_done)](Outcome outcome) mutable {
      outcome_ = std::move(outcome);
      on_done();
    });
  }

  void finish() override {
    if (!is_cancelled()) {
      on_finish_(std::move(outcome_));
    }
  }

 private:
  std::weak_ptr<void> owner_;
  Callback<void(OutcomeCallback)> run_;
  OutcomeCallback on_finish_;
  Outcome outcome_{};
};

}  // namespace flowdisk
