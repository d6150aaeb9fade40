#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/lifetime.h"
#include "linux/linux_loop.h"

namespace flowdisk {

/// Runs blocking or slow functions, one at a time, outside the event loop. The destructor waits for
/// the running function and discards the others.
class BackgroundThread {
 public:
  /// `name` has at most 15 characters.
  BackgroundThread(LinuxLoop& loop, const char* name);
  ~BackgroundThread();

  /// Calls `on_done(work())`, with `work` on this thread and `on_done` on the loop's. Each is
  /// skipped if the owner of `lifetime` has been destroyed before it starts.
  template <typename Work, typename Done>
  void run(const Lifetime& lifetime, Work work, Done on_done) {
    add_task([&loop = loop_, token = lifetime.get_token(), work = std::move(work),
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

 private:
  void add_task(Task task);
  void run_tasks();

  LinuxLoop& loop_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Task> tasks_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace flowdisk
