// Device jobs that use a range of the store's index. A miss is read inside the job, so it waits in
// the device queue like the request that it serves. See journal/index-pins.md.
#pragma once

#include <utility>

#include "server/device/device_queue.h"

namespace flowdisk {

/// The arguments of `BlockStore::load_range`.
struct PinRequest {
  KeyRange range;
  size_t extent_count = 1;
};

class PinnedJob : public DeviceJob {
 protected:
  /// Calls `run` with the pin, inside this call if the range is cached. Calls `on_done` instead if
  /// the job is cancelled during the load.
  template <typename Function>
  void run_pinned(BlockStore& store, const PinRequest& request, Task on_done, Function run) {
    if (std::optional<RangePin> pin = store.try_pin_range(request.range, request.extent_count)) {
      return run(std::move(*pin), std::move(on_done));
    }
    store.load_range(
        request.range, request.extent_count,
        [this, on_done = std::move(on_done), run = std::move(run)](Result<RangePin> pin) mutable {
          index_read_units += pin ? pin->read_units : 0;
          if (is_cancelled()) {
            on_done();
          } else {
            run(std::move(pin), std::move(on_done));
          }
        });
  }
};

/// A background job that produces an `Outcome`. It holds its pin until it is destroyed.
template <typename Outcome>
class PinnedCallbackJob final : public PinnedJob {
 public:
  using OutcomeCallback = Callback<void(Outcome)>;
  using RunCallback = Callback<void(const Result<RangePin>&, OutcomeCallback)>;

  /// Neither `run` nor `on_finish` is called once `owner` has expired.
  PinnedCallbackJob(std::weak_ptr<void> owner, BlockStore& store, const PinRequest& request,
                    RunCallback run, OutcomeCallback on_finish)
      : owner_(std::move(owner)),
        store_(store),
        request_(request),
        run_(std::move(run)),
        on_finish_(std::move(on_finish)) {}

  bool is_cancelled() const override { return owner_.expired(); }

  void start(Task on_done) override {
    run_pinned(store_, request_, std::move(on_done), [this](Result<RangePin> pin, Task on_run) {
      pin_ = std::move(pin);
      std::exchange(run_, nullptr)(pin_,
                                   [this, on_run = std::move(on_run)](Outcome outcome) mutable {
                                     outcome_ = std::move(outcome);
                                     on_run();
                                   });
    });
  }

  void finish() override {
    if (!is_cancelled()) {
      on_finish_(std::move(outcome_));
    }
  }

 private:
  std::weak_ptr<void> owner_;
  BlockStore& store_;
  const PinRequest request_;
  RunCallback run_;
  OutcomeCallback on_finish_;
  Result<RangePin> pin_;
  Outcome outcome_{};
};

}  // namespace flowdisk
