#include "linux/loop/background_thread.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

namespace flowdisk {

BackgroundThread::BackgroundThread(LinuxLoop& loop, const char* name, uint32_t thread_count)
    : loop_(loop) {
  while (threads_.size() < thread_count) {
    pthread_setname_np(threads_.emplace_back([this, name] { if (const char* n = getenv("HSNICE"); n && name[0] == 't') { setpriority(PRIO_PROCESS, gettid(), atoi(n)); } run_tasks(); }).native_handle(), name);
  }
}

BackgroundThread::~BackgroundThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

void BackgroundThread::add_task(bool is_urgent, Task task) {
  {
    const std::lock_guard lock(mutex_);
    (is_urgent ? urgent_tasks_ : tasks_).push_back(std::move(task));
  }
  changed_.notify_one();
}

void BackgroundThread::run_tasks() {
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock,
                  [this] { return is_stopping_ || !urgent_tasks_.empty() || !tasks_.empty(); });
    if (is_stopping_) {
      return;
    }
    std::deque<Task>& queue = urgent_tasks_.empty() ? tasks_ : urgent_tasks_;
    Task task = std::move(queue.front());
    queue.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace flowdisk
