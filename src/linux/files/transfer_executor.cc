#include "linux/files/transfer_executor.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <system_error>

namespace flowdisk {
namespace {

constexpr Duration kThreadRetryDelay = 60s;

}  // namespace

TransferExecutor::TransferExecutor(LinuxLoop& loop, uint32_t max_thread_count,
                                   OffloadThreshold threshold)
    : loop_(loop), max_thread_count_(max_thread_count), threshold_(threshold) {}

TransferExecutor::~TransferExecutor() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  wake_condition_.notify_all();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

void TransferExecutor::schedule_receive(std::shared_ptr<Transfer> transfer, bool is_surplus) {
  if (is_surplus) {
    schedule_flush();
  } else if (receives_.empty()) {
    loop_.add_receive_task(lifetime_.guard([this] { run_batch(receives_); }));
  }
  transfer->is_surplus_ = is_surplus;
  (is_surplus ? surplus_receives_ : receives_).push_back(std::move(transfer));
}

void TransferExecutor::schedule_send(std::shared_ptr<Transfer> transfer, bool is_surplus) {
  schedule_flush();
  transfer->is_surplus_ = is_surplus;
  (is_surplus ? surplus_sends_ : sends_).push_back(std::move(transfer));
}

void TransferExecutor::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) {
    loop_.add_flush_task(lifetime_.guard([this] { flush(); }));
  }
}

void TransferExecutor::flush() {
  is_flush_scheduled_ = false;
  run_batch(sends_);
  run_surplus_slice();
}

void TransferExecutor::run_batch(Batch& scheduled) {
  current_batch_.swap(scheduled);
  const bool is_overloaded = is_loop_overloaded(current_batch_);
  for (auto& transfer : current_batch_) {
    start_transfer(std::move(transfer), is_overloaded);
  }
  current_batch_.clear();
  offload_transfers();
}

void TransferExecutor::run_surplus_slice() {
  if (round_.next_index == round_.transfers.size()) {
    start_surplus_round();
  }
  const Time start_time = loop_.now();
  const Time end_time =
      start_time + get_surplus_slice(start_time - interruption_time_.value_or(start_time));
  const auto has_work = [this] {
    return !surplus_results_.empty() || round_.next_index < round_.transfers.size();
  };
  for (bool has_time = true; has_time && has_work(); has_time = loop_.now() < end_time) {
    if (surplus_results_.empty()) {
      start_transfer(std::move(round_.transfers[round_.next_index++]), round_.is_loop_overloaded);
    } else {
      const std::shared_ptr<Transfer> transfer = std::move(surplus_results_.front());
      surplus_results_.pop_front();
      transfer->finish();
    }
  }
  offload_transfers();
  interruption_time_.reset();
  if (has_work() || !surplus_receives_.empty() || !surplus_sends_.empty()) {
    interruption_time_ = loop_.now();
    schedule_flush();
  }
}

void TransferExecutor::start_surplus_round() {
  round_.has_sends = surplus_receives_.empty() || (!round_.has_sends && !surplus_sends_.empty());
  round_.transfers.clear();
  round_.transfers.swap(round_.has_sends ? surplus_sends_ : surplus_receives_);
  round_.next_index = 0;
  round_.is_loop_overloaded = is_loop_overloaded(round_.transfers);
}

bool TransferExecutor::is_loop_overloaded(const Batch& transfers) const {
  Duration batch_duration{};
  for (const auto& transfer : transfers) {
    batch_duration += transfer->expected_duration_;
  }
  return max_thread_count_ > 0 && batch_duration >= threshold_.batch_duration &&
         loop_.should_offload(threshold_.utilization);
}

void TransferExecutor::start_transfer(std::shared_ptr<Transfer> transfer, bool is_loop_overloaded) {
  if (!transfer->prepare()) {
    return;
  }
  if (transfer->choose_offload(is_loop_overloaded &&
                               transfer->expected_duration_ >= threshold_.transfer_duration &&
                               ensure_first_thread())) {
    offloaded_batch_.push_back(std::move(transfer));
  } else {
    run_transfer(*transfer, *buffers_, false);
    transfer->finish();
  }
}

void TransferExecutor::finish_offloaded_transfers(Batch transfers) {
  for (auto& transfer : transfers) {
    if (transfer->is_surplus_) {
      surplus_results_.push_back(std::move(transfer));
      schedule_flush();
    } else {
      transfer->finish();
    }
  }
}

void TransferExecutor::run_transfer(Transfer& transfer, TransferBuffers& buffers,
                                    bool is_offloaded) const {
  const auto start = std::chrono::steady_clock::now();
  transfer.run(buffers, is_offloaded);
  transfer.expected_duration_ = std::chrono::steady_clock::now() - start;
}

void TransferExecutor::offload_transfers() {
  if (offloaded_batch_.empty()) {
    return;
  }
  std::unique_lock lock(mutex_);
  for (auto& transfer : offloaded_batch_) {
    queued_duration_ += transfer->expected_duration_;
    (transfer->is_surplus_ ? surplus_queue_ : queue_).push_back(std::move(transfer));
  }
  wake_thread_if_needed(lock);
  offloaded_batch_.clear();
}

bool TransferExecutor::ensure_first_thread() {
  if (!has_thread_) {
    const std::lock_guard lock(mutex_);
    has_thread_ = try_start_thread();
  }
  return has_thread_;
}

bool TransferExecutor::try_start_thread() {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_thread_time_) {
    return false;
  }
  try {
    threads_.emplace_back([this] { run_thread(); });
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start an I/O thread, and continuing with {}: {}", threads_.size(),
                 error.what());
    next_thread_time_ = now + kThreadRetryDelay;
    return false;
  }
  ++running_thread_count_;
  return true;
}

void TransferExecutor::wake_thread_if_needed(std::unique_lock<std::mutex>& lock) {
  const bool is_needed = !(queue_.empty() && surplus_queue_.empty()) &&
                         running_thread_count_ < max_thread_count_ &&
                         queued_duration_ >= running_thread_count_ * threshold_.batch_duration / 2;
  const bool is_wake_needed = is_needed && running_thread_count_ < threads_.size();
  running_thread_count_ += is_wake_needed;
  pending_wake_count_ += is_wake_needed;
  if (is_needed && !is_wake_needed) {
    try_start_thread();
  }
  lock.unlock();
  if (is_wake_needed) {
    wake_condition_.notify_one();
  }
}

TransferExecutor::Batch TransferExecutor::take_transfers() {
  std::unique_lock lock(mutex_);
  while (queue_.empty() && surplus_queue_.empty() && !is_stopping_) {
    --running_thread_count_;
    wake_condition_.wait(lock, [this] { return pending_wake_count_ > 0 || is_stopping_; });
    --pending_wake_count_;
  }
  Batch transfers;
  if (is_stopping_) {
    return transfers;
  }
  Duration duration{};
  Queue& queue = queue_.empty() ? surplus_queue_ : queue_;
  while (!queue.empty() && duration <= threshold_.batch_duration / 2) {
    duration += queue.front()->expected_duration_;
    transfers.push_back(std::move(queue.front()));
    queue.pop_front();
  }
  queued_duration_ -= duration;
  // Each thread wakes the next, so that the loop's thread pays for one wake-up per batch at most.
  wake_thread_if_needed(lock);
  return transfers;
}

void TransferExecutor::run_thread() {
  pthread_setname_np(pthread_self(), "socket-io");
  const auto buffers = std::make_unique_for_overwrite<TransferBuffers>();
  while (true) {
    Batch transfers = take_transfers();
    if (transfers.empty()) {
      return;
    }
    for (const auto& transfer : transfers) {
      run_transfer(*transfer, *buffers, true);
    }
    loop_.post(lifetime_.guard([this, transfers = std::move(transfers)]() mutable {
      finish_offloaded_transfers(std::move(transfers));
    }));
  }
}

}  // namespace flowdisk
