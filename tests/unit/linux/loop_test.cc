#include <csignal>
#include <map>
#include <random>
#include <thread>

#include "linux/loop/timer_heap.h"
#include "unit/linux/loop_fixture.h"

namespace flowdisk {
namespace {

using LoopTest = LoopFixture;

TEST(TimerHeapTest, RunsUncancelledTimersByDeadlineThenInsertionOrder) {
  std::mt19937 random(1);
  TimerHeap heap;
  std::multimap<Time, std::pair<int, EventLoop::TimerId>> timers;
  std::vector<int> actual;
  for (int index = 0; index < 5000; ++index) {
    const Time deadline(Duration(random() % 500));
    const auto id = heap.add(deadline, [&actual, index] { actual.push_back(index); });
    timers.emplace(deadline, std::pair(index, id));
    if (random() % 3 == 0) {
      const auto cancelled = std::next(timers.begin(), random() % timers.size());
      heap.cancel(cancelled->second.second);
      timers.erase(cancelled);
    }
  }
  std::vector<int> expected;
  for (const auto& [deadline, timer] : timers) {
    if (deadline <= Time(400ns)) {
      expected.push_back(timer.first);
    }
  }
  EXPECT_TRUE(heap.run_due(Time(400ns)));
  EXPECT_EQ(actual, expected);
}

TEST_F(LoopTest, TimerRunsNoEarlierThanItsDeadline) {
  const Time deadline = loop->now() + 20ms;
  std::optional<Time> run_time;
  loop->add_timer(deadline, [&] { run_time = loop->now(); });
  run_until([&] { return run_time.has_value(); });
  EXPECT_GE(*run_time, deadline);
}

TEST_F(LoopTest, FollowsDeadlinesThatChangeBetweenWaits) {
  Timer distant_timer(*loop, [this] { loop->stop(); });
  distant_timer.start_after(60s);
  Timer timer(*loop, [this] { loop->stop(); });
  Timer racing_timer(*loop, [] {});
  // The posted task ends a wait before, at or after the expiry of the kernel's timer.
  for (Duration delay = 0us; delay < 300us && distant_timer.is_pending(); delay += 1us) {
    racing_timer.start_after(delay);
    const std::jthread thread([&] {
      std::this_thread::sleep_for(50us);
      loop->post([&] { timer.start_after(100us); });
    });
    loop->run();
  }
  EXPECT_TRUE(distant_timer.is_pending()) << "a wait has continued until an outdated deadline";
}

TEST_F(LoopTest, TimerCancelsAnotherDueTimer) {
  bool has_run = false;
  Timer second(*loop, [&] { has_run = true; });
  Timer first(*loop, [&] { second.cancel(); });
  first.start_soon();
  second.start_soon();
  run_for(1ms);
  EXPECT_FALSE(has_run);
}

TEST_F(LoopTest, TimerThatRestartsItselfDoesNotBlockPostedTasks) {
  Timer timer(*loop, [&] { timer.start_soon(); });
  timer.start_soon();
  run_for(5ms);
  EXPECT_TRUE(timer.is_pending());
}

TEST_F(LoopTest, RunsTasksFromEachThreadInPostingOrder) {
  constexpr int kTaskCount = 20'000;
  std::array<int, 4> counts{};
  size_t finished_count = 0;
  std::vector<std::jthread> threads;
  threads.reserve(counts.size());
  for (int& count : counts) {
    threads.emplace_back([&] {
      for (int index = 0; index < kTaskCount; ++index) {
        loop->post([&count, index] { count += count == index; });
      }
      loop->post([&] {
        if (++finished_count == counts.size()) {
          loop->stop();
        }
      });
    });
  }
  loop->run();
  EXPECT_THAT(counts, testing::Each(kTaskCount));
}

TEST_F(LoopTest, RunsSignalTaskOnTheLoop) {
  int signal_count = 0;
  loop->handle_signal(SIGUSR1, [&] { ++signal_count; });
  std::raise(SIGUSR1);
  EXPECT_EQ(signal_count, 0);
  run_until([&] { return signal_count == 1; });
}

}  // namespace
}  // namespace flowdisk
