#include "linux/transfer_executor.h"

#include <pthread.h>

namespace flowdisk {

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

void TransferExecutor::schedule_receive(std::shared_ptr<Transfer> transfer) {
  if (receives_.empty()) {
    loop_.add_receive_task(lifetime_.guard([this] { run_batch(receives_); }));
  }
  receives_.push_back(std::move(transfer));
}

void TransferExecutor::schedule_send(std::shared_ptr<Transfer> transfer) {
  if (sends_.empty()) {
    loop_.add_flush_task(lifetime_.guard([this] { run_batch(sends_); }));
  }
  sends_.push_back(std::move(transfer));
}

void TransferExecutor::run_batch(Batch& scheduled) {
  current_batch_.swap(scheduled);
  Duration batch_duration{};
  for (const auto& transfer : current_batch_) {
    batch_duration += transfer->expected_duration_;
  }
  const bool is_overloaded = max_thread_count_ > 0 &&
                             loop_.get_utilization() >= threshold_.utilization &&
                             batch_duration >= threshold_.batch_duration;
  for (auto& transfer : current_batch_) {
    if (!transfer->prepare()) {
      continue;
    }
    if (transfer->choose_offload(is_overloaded &&
                                 transfer->expected_duration_ >= threshold_.transfer_duration)) {
      offloaded_batch_.push_back(std::move(transfer));
    } else {
      run_transfer(*transfer, *buffers_, false);
      transfer->finish();
    }
  }
  current_batch_.clear();
  if (!offloaded_batch_.empty()) {
    offload_transfers(offloaded_batch_);
  }
}

void TransferExecutor::run_transfer(Transfer& transfer, TransferBuffers& buffers,
                                    bool is_offloaded) const {
  const auto start = std::chrono::steady_clock::now();
  transfer.run(buffers, is_offloaded);
  transfer.expected_duration_ = std::chrono::steady_clock::now() - start;
}

void TransferExecutor::offload_transfers(Batch& transfers) {
  std::unique_lock lock(mutex_);
  for (auto& transfer : transfers) {
    queued_duration_ += transfer->expected_duration_;
    queue_.push_back(std::move(transfer));
  }
  wake_thread_if_needed(lock);
  transfers.clear();
}

void TransferExecutor::wake_thread_if_needed(std::unique_lock<std::mutex>& lock) {
  const bool is_needed = !queue_.empty() && running_thread_count_ < max_thread_count_ &&
                         queued_duration_ >= running_thread_count_ * threshold_.batch_duration / 2;
  const bool is_wake_needed = is_needed && running_thread_count_ < threads_.size();
  running_thread_count_ += is_needed;
  pending_wake_count_ += is_wake_needed;
  if (is_needed && !is_wake_needed) {
    threads_.emplace_back([this] { run_thread(); });
  }
  lock.unlock();
  if (is_wake_needed) {
    wake_condition_.notify_one();
  }
}

TransferExecutor::Batch TransferExecutor::take_transfers() {
  std::unique_lock lock(mutex_);
  while (queue_.empty() && !is_stopping_) {
    --running_thread_count_;
    wake_condition_.wait(lock, [this] { return pending_wake_count_ > 0 || is_stopping_; });
    --pending_wake_count_;
  }
  Batch transfers;
  if (is_stopping_) {
    return transfers;
  }
  Duration duration{};
  while (!queue_.empty() && duration <= threshold_.batch_duration / 2) {
    duration += queue_.front()->expected_duration_;
    transfers.push_back(std::move(queue_.front()));
    queue_.pop_front();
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
    loop_.post([transfers = std::move(transfers)] {
      for (const auto& transfer : transfers) {
        transfer->finish();
      }
    });
  }
}

}  // namespace flowdisk
