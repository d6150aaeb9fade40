#include "linux/loop/ring.h"

#include <poll.h>

#include <cerrno>
#include <system_error>

namespace flowdisk {
namespace {

constexpr unsigned kSubmissionEntries = 512;
/// The kernel keeps further completions in an overflow list.
constexpr unsigned kCompletionEntries = 4096;
constexpr uint64_t kIgnoredOperation = ~uint64_t{0} - 1;

/// After these errors the entries stay in the submission queue, and the next call submits them.
void check_enter_result(int result) {
  FLOWDISK_CHECK(result >= 0 || result == -EINTR || result == -ETIME || result == -EAGAIN ||
                 result == -EBUSY || result == -ENOMEM);
}

}  // namespace

Result<std::unique_ptr<Ring>> Ring::create() {
  std::unique_ptr<Ring> ring(new Ring);
  io_uring_params parameters{};
  parameters.cq_entries = kCompletionEntries;
  parameters.flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_SINGLE_ISSUER |
                     IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG;
  const int result = io_uring_queue_init_params(kSubmissionEntries, &ring->ring_, &parameters);
  if (result < 0) {
    return make_error(ErrorCode::kIo,
                      "cannot create an io_uring instance: {}; flowdisk needs Linux 6.1 or later "
                      "with io_uring enabled",
                      std::generic_category().message(-result));
  }
  ring->is_initialized_ = true;
  return ring;
}

Ring::~Ring() {
  if (!is_initialized_) {
    return;
  }
  for (Slot& slot : slots_) {
    slot.is_cancelled = true;
  }
  io_uring_sqe* submission = get_submission();
  io_uring_prep_cancel64(submission, 0, IORING_ASYNC_CANCEL_ANY);
  submission->user_data = kIgnoredOperation;
  while (free_slots_.size() < slots_.size()) {
    wait();
    run_completions();
  }
  io_uring_queue_exit(&ring_);
}

Ring::OperationId Ring::start(absl::FunctionRef<void(io_uring_sqe*)> prepare,
                              OperationCallback on_done) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  Slot& slot = slots_[index];
  slot.on_done = std::move(on_done);
  slot.is_cancelled = false;
  io_uring_sqe* submission = get_submission();
  prepare(submission);
  submission->user_data = uint64_t{++slot.generation} << 32 | index;
  return submission->user_data;
}

void Ring::start_unobserved(absl::FunctionRef<void(io_uring_sqe*)> prepare) {
  io_uring_sqe* submission = get_submission();
  prepare(submission);
  submission->flags |= IOSQE_CQE_SKIP_SUCCESS;
  submission->user_data = kIgnoredOperation;
}

void Ring::cancel(OperationId id) {
  Slot& slot = slots_[static_cast<uint32_t>(id)];
  FLOWDISK_CHECK(slot.generation == id >> 32);
  slot.is_cancelled = true;
  io_uring_sqe* submission = get_submission();
  io_uring_prep_cancel64(submission, id, 0);
  submission->user_data = kIgnoredOperation;
}

void Ring::submit() {
  if (io_uring_sq_ready(&ring_) > 0) {
    check_enter_result(io_uring_submit(&ring_));
  }
}

void Ring::wait() { check_enter_result(io_uring_submit_and_wait(&ring_, 1)); }

void Ring::poll() {
  if (io_uring_sq_ready(&ring_) > 0 || has_events()) {
    check_enter_result(io_uring_submit_and_get_events(&ring_));
  }
}

bool Ring::has_events() const {
  return io_uring_cq_ready(&ring_) > 0 ||
         (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
}

uint32_t Ring::run_completions() {
  const uint32_t completion_count = io_uring_cq_ready(&ring_);
  for (uint32_t count = completion_count; count > 0; --count) {
    const io_uring_cqe& completion = ring_.cq.cqes[*ring_.cq.khead & ring_.cq.ring_mask];
    const uint64_t id = completion.user_data;
    const int result = completion.res;
    const bool has_more = (completion.flags & IORING_CQE_F_MORE) != 0;
    io_uring_cq_advance(&ring_, 1);
    if (id == kIgnoredOperation) {
      continue;
    }
    const auto index = static_cast<uint32_t>(id);
    Slot& slot = slots_[index];
    if (!slot.is_cancelled) {
      slot.on_done(result, has_more);
    }
    if (!has_more) {
      slot.on_done = nullptr;
      free_slots_.push_back(index);
    }
  }
  return completion_count;
}

io_uring_sqe* Ring::get_submission() {
  io_uring_sqe* submission = nullptr;
  while ((submission = io_uring_get_sqe(&ring_)) == nullptr) {
    submit();
  }
  return submission;
}

void ReadinessWatch::start_once(int descriptor, uint32_t events) {
  start(descriptor, events, false);
}

void ReadinessWatch::start_repeating(int descriptor, uint32_t events) {
  start(descriptor, events, true);
}

void ReadinessWatch::cancel() {
  if (id_) {
    ring_.cancel(*std::exchange(id_, std::nullopt));
  }
}

void ReadinessWatch::start(int descriptor, uint32_t events, bool is_repeating) {
  cancel();
  id_ = ring_.start(
      [&](io_uring_sqe* submission) {
        if (is_repeating) {
          io_uring_prep_poll_multishot(submission, descriptor, events);
        } else {
          io_uring_prep_poll_add(submission, descriptor, events);
        }
      },
      [this, descriptor, events, is_repeating](int result, bool has_more) {
        if (!has_more) {
          id_.reset();
          // The kernel ends a multishot poll when the completion queue overflows.
          if (is_repeating) {
            start(descriptor, events, true);
          }
        }
        on_ready_(result < 0 ? POLLERR : result);
      });
}

}  // namespace flowdisk
