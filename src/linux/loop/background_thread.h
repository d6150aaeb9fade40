#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "base/lifetime.h"
#include "linux/loop/linux_loop.h"

namespace flowdisk {

/// Runs blocking or slow functions outside the event loop, in order if it has one thread. The
/// destructor waits for the running functions and discards the others.
class BackgroundThread {
 public:
  /// `name` has at most 15 characters. The threads together have the scheduling weight of one, so
  /// a burst of work takes at most half of a CPU that it shares with the loop.
  BackgroundThread(LinuxLoop& loop, const char* name, uint32_t thread_count = 1);
  ~BackgroundThread();

  /// Calls `on_done(work())`, with `work` on a worker thread and `on_done` on the loop's. Each is
  /// skipped if the owner of `lifetime` has been destroyed before it starts. Urgent work goes ahead
  /// of all other queued work.
  template <typename Work, typename Done>
  void run(const Lifetime& lifetime, Work work, Done on_done, bool is_urgent = false) {
    add_task(is_urgent, [&loop = loop_, token = lifetime.get_token(), work = std::move(work),
                         on_done = lifetime.guard(std::move(on_done))]() mutable {
      if (token.expired()) {
        // `on_done` may own objects that only the loop's thread may destroy.
        loop.post([on_done = std::move(on_done)] {});
        return;
      }
      auto result = Work(std::move(work))();
      loop.post([on_done = std::move(on_done), result = std::move(result)]() mutable {
        on_done(std::move(result));
      });
    });
  }

  /// Calls `work` on a worker thread, and never uses the loop.
  template <typename Work>
  auto submit_work(Work work) {
    std::packaged_task<decltype(work())()> task(std::move(work));
    auto result = task.get_future();
    add_task(/*is_urgent=*/false, std::move(task));
    return result;
  }

 private:
  void add_task(bool is_urgent, Task task);
  void run_tasks();

  LinuxLoop& loop_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Task> urgent_tasks_;
  std::deque<Task> tasks_;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace flowdisk
