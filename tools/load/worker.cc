#include "load/worker.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>

#include "base/error.h"
#include "load/clock.h"

namespace flowdisk::load {

Worker::Worker(const std::vector<const DiskPlan*>& disks, uint64_t run_id)
    : epoll_(epoll_create1(EPOLL_CLOEXEC)),
      task_event_(eventfd(0, EFD_CLOEXEC)),
      wake_times_(disks.size(), check::kNever) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = nullptr}};
  FLOWDISK_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, task_event_.get(), &event) == 0);
  for (const DiskPlan* disk : disks) {
    drivers_.emplace_back(*disk, run_id, epoll_.get(), drivers_.size());
  }
  thread_ = std::thread([this] { run_loop(); });
}

void Worker::visit_drivers(const std::function<void(DiskDriver&)>& visit) {
  run_task([&] {
    for (size_t index = 0; index < drivers_.size(); ++index) {
      advance_driver(index);
      visit(drivers_[index]);
      advance_driver(index);
    }
  });
}

void Worker::take_records(std::vector<check::DiskRecord>& records) {
  stop_thread();
  for (DiskDriver& driver : drivers_) {
    records.push_back(driver.take_record(read_monotonic_clock()));
  }
}

void Worker::run_task(Task task) {
  std::future<void> completion;
  {
    const std::scoped_lock lock(task_mutex_);
    completion = tasks_.emplace_back(std::move(task)).get_future();
  }
  eventfd_write(task_event_.get(), 1);
  completion.get();
}

void Worker::stop_thread() {
  if (thread_.joinable()) {
    run_task([this] { is_stopped_ = true; });
    thread_.join();
  }
}

void Worker::run_loop() {
  std::array<epoll_event, 32> events;
  while (!is_stopped_) {
    run_due_timers();
    const Duration delay =
        timers_.empty() ? 1h : std::max(0ns, timers_.top().first - read_monotonic_clock());
    const timespec timeout{delay / 1s, (delay % 1s).count()};
    const int count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
    FLOWDISK_CHECK(count >= 0 || errno == EINTR);
    for (int index = 0; index < count; ++index) {
      if (auto* connection = static_cast<Connection*>(events[index].data.ptr)) {
        connection->handle_events(events[index].events);
        advance_driver(connection->get_disk_index());
        continue;
      }
      eventfd_t task_count = 0;
      eventfd_read(task_event_.get(), &task_count);
      const std::scoped_lock lock(task_mutex_);
      for (auto& task : std::exchange(tasks_, {})) {
        task();
      }
    }
  }
}

void Worker::run_due_timers() {
  const Duration now = read_monotonic_clock();
  while (!timers_.empty() && timers_.top().first <= now) {
    const auto [time, index] = timers_.top();
    timers_.pop();
    if (to_seconds(now - time) > longest_lag_.get_length()) {
      longest_lag_ = {to_seconds(time), to_seconds(now)};
    }
    if (time == wake_times_[index]) {
      wake_times_[index] = check::kNever;
      advance_driver(index);
    }
  }
}

void Worker::advance_driver(size_t index) {
  const Duration time = drivers_[index].advance_to(read_monotonic_clock());
  if (time < wake_times_[index]) {
    wake_times_[index] = time;
    timers_.emplace(time, index);
  }
}

}  // namespace flowdisk::load
