// Runs socket transfers: on the loop's thread, which adds no latency, until that thread is nearly
// saturated, and then on I/O threads. See journal/io-threads.md. Surplus transfers run after all
// others, in slices. See journal/priority-connections.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/lifetime.h"
#include "linux/loop/linux_loop.h"
#include "linux/network/socket_network.h"
#include "linux/network/socket_transport.h"

namespace flowdisk {

/// One direction of a connection. It is scheduled again only after `finish`, or after `prepare` has
/// returned false.
class Transfer {
 public:
  virtual ~Transfer() = default;

  /// Runs on the loop's thread. Returns false to skip `run` and `finish`.
  virtual bool prepare() = 0;
  /// Runs on the loop's thread. Returns true if `run` belongs on an I/O thread.
  virtual bool choose_offload(bool is_loop_overloaded) = 0;
  /// Runs on any thread. Unless `is_offloaded`, `buffers` stay unchanged until `finish`.
  virtual void run(TransferBuffers& buffers, bool is_offloaded) = 0;
  /// Runs on the loop's thread.
  virtual void finish() = 0;

 private:
  friend class TransferExecutor;

  /// The duration of the previous `run`.
  Duration expected_duration_{};
  bool is_surplus_ = false;
};

class TransferExecutor {
 public:
  /// Threads start when they are first needed. With `max_thread_count` 0, nothing is offloaded.
  TransferExecutor(LinuxLoop& loop, uint32_t max_thread_count, OffloadThreshold threshold);
  ~TransferExecutor();

  void schedule_receive(std::shared_ptr<Transfer> transfer, bool is_surplus);
  void schedule_send(std::shared_ptr<Transfer> transfer, bool is_surplus);

 private:
  using Batch = std::vector<std::shared_ptr<Transfer>>;

  using Queue = std::deque<std::shared_ptr<Transfer>>;

  /// The surplus receives, or the surplus sends, that were scheduled at one time. The two kinds
  /// alternate, so a connection's sends are batched as much as without slices.
  struct SurplusRound {
    Batch transfers;
    size_t next_index = 0;
    bool has_sends = true;
    bool is_loop_overloaded = false;
  };

  void schedule_flush();
  void flush();
  void run_batch(Batch& scheduled);
  void run_surplus_slice();
  void start_surplus_round();
  bool is_loop_overloaded(const Batch& transfers) const;
  /// Runs `transfer`, or adds it to `offloaded_batch_`.
  void start_transfer(std::shared_ptr<Transfer> transfer, bool is_loop_overloaded);
  void finish_offloaded_transfers(Batch transfers);
  void run_transfer(Transfer& transfer, TransferBuffers& buffers, bool is_offloaded) const;
  void offload_transfers();
  /// Returns false if no thread exists and none can start. The loop then runs the transfers.
  bool ensure_first_thread();
  /// Requires `mutex_`. Fails at a limit on threads or memory.
  bool try_start_thread();
  /// Wakes or starts one thread if the running threads are too few for the queue. Releases `lock`.
  void wake_thread_if_needed(std::unique_lock<std::mutex>& lock);
  /// Waits for transfers. Returns none when the executor is stopping.
  Batch take_transfers();
  void run_thread();

  LinuxLoop& loop_;
  const uint32_t max_thread_count_;
  OffloadThreshold threshold_, base_;
  bool is_host_;
  bool has_spinner_ = false;
  std::atomic<uint64_t> offload_count_ = 0;
  std::unique_ptr<TransferBuffers> buffers_ = std::make_unique_for_overwrite<TransferBuffers>();
  Batch receives_;
  Batch sends_;
  Batch surplus_receives_;
  Batch surplus_sends_;
  SurplusRound round_;
  /// Surplus transfers that an I/O thread has run, and that wait for `finish`.
  Queue surplus_results_;
  /// The end of the latest slice, if surplus transfers remained.
  std::optional<Time> interruption_time_;
  bool is_flush_scheduled_ = false;
  bool has_thread_ = false;
  Batch current_batch_;
  Batch offloaded_batch_;
  Lifetime lifetime_;

  std::mutex mutex_;
  struct Idle { std::condition_variable condition; bool is_woken = false; };
  std::deque<Idle*> idle_;
  Queue queue_;
  /// Threads take from here only while `queue_` is empty.
  Queue surplus_queue_;
  /// Of both queues.
  Duration queued_duration_{};
  /// Includes the threads that have been woken and do not run yet.
  uint32_t running_thread_count_ = 0;
  bool is_stopping_ = false;
  std::chrono::steady_clock::time_point next_thread_time_;
  std::vector<std::thread> threads_;
};

}  // namespace flowdisk
