#include "server/device/device_queue.h"

#include <gtest/gtest.h>

#include <map>

#include "sim/runtime/device.h"

namespace flowdisk {
namespace {

class CallbackJob final : public DeviceJob {
 public:
  CallbackJob(Callback<void(Task)> on_start, Task on_finish)
      : on_start_(std::move(on_start)), on_finish_(std::move(on_finish)) {}

  void start(Task on_done) override { on_start_(std::move(on_done)); }
  void finish() override { on_finish_(); }

 private:
  Callback<void(Task)> on_start_;
  Task on_finish_;
};

class DeviceQueueTest : public testing::Test {
 protected:
  void open_queue(double units_per_second) {
    open_block_store(process, *storage, {}, [this](auto result) { store = std::move(*result); });
    ASSERT_TRUE(simulation.run_until([&] { return store != nullptr; }));
    queue = create_device_queue(process, *store, DeviceModelConfig{units_per_second});
    bool is_measured = false;
    queue->measure_capacity([&] { is_measured = true; });
    ASSERT_TRUE(simulation.run_until([&] { return is_measured; }, 500ms));
  }

  void access_store(const JobTag& tag, Task on_done) {
    if (!tag.is_write) {
      store->probe_device(0, std::move(on_done));
      return;
    }
    ASSERT_TRUE(store->can_accept(ExtentKind::kData));
    const ByteRange range{process.generate_random() % 24'000 * kSectorBytes, 6 * kKiB};
    store->put(0, {.disk = 1, .range = range}, Buffer::allocate_zeroed(range.length));
    store->wait_until_durable(std::move(on_done));
  }

  void start_closed_loop(const JobTag& tag, int depth) {
    for (int index = 0; index < depth; ++index) {
      queue->submit(tag, std::make_unique<CallbackJob>(
                             [this, tag](Task on_done) { access_store(tag, std::move(on_done)); },
                             [this, tag] { start_closed_loop(tag, 1); }));
    }
  }

  double measure_client_rate() {
    const uint64_t start_units = queue->get_statistics().client_units;
    simulation.run_for(1s);
    return static_cast<double>(queue->get_statistics().client_units - start_units);
  }

  Duration measure_due_latency() {
    const Time start = process.now();
    bool is_finished = false;
    queue->submit({.flow = 99, .deadline = start},
                  std::make_unique<CallbackJob>([](Task on_done) { on_done(); },
                                                [&] { is_finished = true; }));
    EXPECT_TRUE(simulation.run_until([&] { return is_finished; }));
    return process.now() - start;
  }

  double get_capacity() const { return queue->get_statistics().capacity_units; }

  sim::Simulation simulation;
  sim::SimDevice device{simulation, 32 * kMiB};
  sim::SimProcess process{simulation};
  std::unique_ptr<Storage> storage = device.open(process);
  std::unique_ptr<BlockStore> store;
  std::unique_ptr<DeviceQueue> queue;
};

TEST_F(DeviceQueueTest, TheDelayToleranceFollowsTheStrictestRecentFlow) {
  open_queue(10'000);
  const auto submit_job = [this](Duration max_latency) {
    queue->submit({.headroom = {.max_latency = ShortDuration(max_latency)}},
                  std::make_unique<CallbackJob>([](Task on_done) { on_done(); }, [] {}));
  };
  submit_job(64ms);
  EXPECT_EQ(queue->compute_delay_tolerance(), 1ms);
  submit_job(1024us);
  submit_job(64ms);
  EXPECT_NEAR(queue->compute_delay_tolerance() / 1us, 128, 1);
  simulation.run_for(2s);
  EXPECT_EQ(queue->compute_delay_tolerance(), 1ms);
}

class DeviceQueueRateTest : public DeviceQueueTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Rates, DeviceQueueRateTest, testing::Values(200, 15'000, 75'000));

TEST_P(DeviceQueueRateTest, MeasuresTheCapacityAndThenStaysIdle) {
  open_queue(GetParam());
  EXPECT_NEAR(get_capacity(), GetParam(), 0.005 * GetParam());
  simulation.run_for(1s);
  const uint64_t event_count = simulation.get_event_count();
  simulation.run_for(60s);
  EXPECT_EQ(simulation.get_event_count(), event_count);
}

TEST_P(DeviceQueueRateTest, KeepsTheDeviceBusyAndItsQueueShort) {
  open_queue(GetParam());
  start_closed_loop({.flow = 1, .units = 8}, 64);
  start_closed_loop({.flow = 2}, 64);
  simulation.run_for(5s);
  EXPECT_NEAR(measure_client_rate(), GetParam(), 0.01 * GetParam() + 8);
  EXPECT_LT(measure_due_latency(), 600us + from_seconds(10.0 / GetParam()));
}

class IndexReadTest : public DeviceQueueTest {
 protected:
  /// Keeps `depth` reads in the queue, each of which also reads `index_read_units` of the index.
  void start_reads(const JobTag& tag, uint32_t index_read_units, int depth) {
    for (int index = 0; index < depth; ++index) {
      auto job = std::make_unique<CallbackJob>([](Task on_done) { on_done(); },
                                               [=, this] {
                                                 ++read_counts[tag.flow];
                                                 start_reads(tag, index_read_units, 1);
                                               });
      job->index_read_units = index_read_units;
      queue->submit(tag, std::move(job));
    }
  }

  std::map<DiskId, int> read_counts;
};

TEST_F(IndexReadTest, ASurplusFlowPaysForItsOwnAndLowersNoCapacity) {
  open_queue(10'000);
  start_reads({.flow = 1}, 3, 256);
  start_reads({.flow = 2}, 0, 256);
  simulation.run_for(2s);
  read_counts.clear();
  simulation.run_for(1s);
  EXPECT_NEAR(read_counts[1], 1250, 50);
  EXPECT_NEAR(read_counts[2], 5000, 200);
  EXPECT_NEAR(get_capacity(), 10'000, 200);
  EXPECT_EQ(queue->get_statistics().index_reads_per_unit, 0);
}

TEST_F(IndexReadTest, ThoseOfDueJobsAreReportedBesideTheCapacity) {
  open_queue(10'000);
  start_reads({.flow = 1, .deadline = process.now()}, 2, 64);
  simulation.run_for(5s);
  EXPECT_NEAR(queue->get_statistics().index_reads_per_unit, 2, 0.05);
  EXPECT_NEAR(get_capacity(), 10'000, 200);
}

TEST_F(DeviceQueueTest, FollowsASaturatedDeviceThatSlowsDownAndRecovers) {
  open_queue(40'000);
  start_closed_loop({.flow = 1}, 512);
  for (const double speed : {0.25, 0.01, 1.0}) {
    queue->set_model_speed(speed);
    simulation.run_for(1s);
    EXPECT_NEAR(get_capacity(), 40'000 * speed, 800 * speed);
  }
}

TEST_F(DeviceQueueTest, FollowsALightlyLoadedDeviceThatSlowsDownAndRecovers) {
  open_queue(10'000);
  for (const double speed : {0.5, 1.0}) {
    queue->set_model_speed(speed);
    for (int index = 0; index < 60; ++index) {
      measure_due_latency();
      simulation.run_for(100ms);
    }
    EXPECT_NEAR(get_capacity(), 10'000 * speed, 100);
  }
}

TEST_F(DeviceQueueTest, AProcessPauseLeavesTheCapacityUnchanged) {
  open_queue(10'000);
  start_closed_loop({.flow = 1}, 64);
  process.set_paused(true);
  simulation.run_for(3s);
  process.set_paused(false);
  simulation.run_for(150ms);
  EXPECT_NEAR(get_capacity(), 10'000, 100);
}

TEST_F(DeviceQueueTest, ALateLoopWithNewDueJobsLosesNoCapacity) {
  open_queue(10'000);
  start_closed_loop({.flow = 1}, 256);
  simulation.run_for(150ms);  // The surplus budget grows to the capacity first.
  const uint64_t start_units = queue->get_statistics().client_units;
  for (int index = 0; index < 500; ++index) {
    process.set_paused(true);
    simulation.run_for(1ms);
    queue->submit({.flow = 2, .deadline = process.now()},
                  std::make_unique<CallbackJob>([](Task on_done) { on_done(); }, [] {}));
    process.set_paused(false);
    simulation.run_for(1ms);
  }
  EXPECT_NEAR(queue->get_statistics().client_units - start_units, 10'000, 50);
}

TEST_F(DeviceQueueTest, ReportsTheAgeOfAStuckJob) {
  open_queue(10'000);
  device.set_stuck(true);
  start_closed_loop({.flow = 1}, 1);
  simulation.run_for(2s);
  EXPECT_GE(queue->get_statistics().oldest_job_age, 2s);
}

TEST_F(DeviceQueueTest, CompactsWhileDueWritesSaturateTheDevice) {
  open_queue(10'000);
  start_closed_loop({.flow = 1, .deadline = process.now(), .is_write = true}, 32);
  simulation.run_for(3s);
  EXPECT_GT(measure_client_rate(), 2000);
  const DeviceStatistics statistics = queue->get_statistics();
  EXPECT_GT(statistics.background_units, 1000);
  EXPECT_LE(statistics.client_units + statistics.background_units, 40'000);
}

TEST_F(DeviceQueueTest, ASaturatedDeviceGetsNoMirrors) {
  constexpr Duration kWriteLatency = 1ms;
  device.get_options().write_latency = {kWriteLatency, kWriteLatency};
  open_queue(10'000);
  queue->permit_mirrors();
  const auto run_jobs = [&](const JobTag& tag, int job_count) {
    const Time start_time = process.now();
    for (int index = 0; index < job_count; ++index) {
      queue->submit(tag, std::make_unique<CallbackJob>(
                             [&](Task on_done) { access_store(tag, std::move(on_done)); },
                             [&] { --job_count; }));
    }
    EXPECT_TRUE(simulation.run_until([&] { return job_count == 0; }));
    return process.now() - start_time;
  };
  const auto measure_write = [&] { return run_jobs({.flow = 1, .is_write = true}, 1); };
  simulation.run_for(2s);
  for (int count = 0; count < 10; ++count) {
    measure_write();
  }
  EXPECT_LT(measure_write(), 2 * kWriteLatency);
  device.get_options().read_latency = {200ms, 200ms};
  run_jobs({.flow = 2, .deadline = process.now()}, 2000);
  EXPECT_GE(measure_write(), 2 * kWriteLatency);
  simulation.run_for(2s);
  EXPECT_LT(measure_write(), 2 * kWriteLatency);
}

}  // namespace
}  // namespace flowdisk
