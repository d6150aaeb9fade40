// The period in which the requests of an NBD reconnection may be resends, which NBD does not mark.
#pragma once

#include "runtime/event_loop.h"

namespace flowdisk::frontend {

/// From the connection's first request. A client sends all its resends at once.
inline constexpr Duration kResendWindow = 1s;

class ResendWindow {
 public:
  ResendWindow(EventLoop& loop, bool is_open)
      : is_open_(is_open), timer_(loop, [this] { finish_step(); }) {}

  bool is_open() const { return is_open_; }

  void record_request(uint64_t payload_bytes) {
    ++request_count_;
    // The resend behind a large one arrives that much later.
    if (is_open_ && request_count_ <= kMaxResendCount &&
        (request_count_ == 1 || payload_bytes >= kMiB)) {
      remaining_step_count_ = kStepCount;
      timer_.start_after(kResendWindow / kStepCount);
    }
  }

 private:
  /// QEMU's queue depth.
  static constexpr uint64_t kMaxResendCount = 16;
  /// A pause of this process takes one step, so it ends no window with resends in the socket.
  static constexpr int kStepCount = 10;

  void finish_step() {
    is_open_ = --remaining_step_count_ > 0;
    if (is_open_) {
      timer_.start_after(kResendWindow / kStepCount);
    }
  }

  bool is_open_;
  uint64_t request_count_ = 0;
  int remaining_step_count_ = 0;
  Timer timer_;
};

}  // namespace flowdisk::frontend
