// While many disks write to a device with slow flushes, more writes share each commit.
#include "unit/store/store_fixture.h"

namespace flowdisk {
namespace {

constexpr Duration kWriteLatency = 400us;

class CommitDelayTest : public StoreFixture {
 protected:
  struct Measurement {
    uint64_t device_write_count = 0;
    Duration max_latency{};
  };

  CommitDelayTest() : StoreFixture(256 * kMiB) { allows_mirrors = true; }

  void SetUp() override {
    device.get_options().write_latency = {kWriteLatency, kWriteLatency};
    StoreFixture::SetUp();
    measure_writes(/*disk_count=*/100, kUnitBytes, 3 * kWriteLatency);
  }

  /// Starts 120 writes at `interval`, to the disks in turn.
  Measurement measure_writes(uint64_t disk_count, uint64_t write_bytes, Duration interval) {
    constexpr uint64_t kWriteCount = 120;
    const uint64_t start_count = device.get_counters().write_count;
    Measurement measurement;
    uint64_t durable_count = 0;
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      ++sequence_;
      put(kGroup, {kDisk + index % disk_count, {0, write_bytes}, {kSession, sequence_}},
          make_tagged_data(sequence_, write_bytes));
      store->wait_until_durable([&, start_time = process->now()] {
        measurement.max_latency = std::max(measurement.max_latency, process->now() - start_time);
        ++durable_count;
      });
      simulation.run_for(interval);
    }
    wait_until([&] { return durable_count == kWriteCount; });
    measurement.device_write_count = device.get_counters().write_count - start_count;
    return measurement;
  }

 private:
  uint64_t sequence_ = 0;
};

TEST_F(CommitDelayTest, ManyDisksNeedLessThanHalfTheDeviceWritesOfEight) {
  const Measurement many = measure_writes(/*disk_count=*/100, 4 * kKiB, kWriteLatency / 2);
  measure_writes(/*disk_count=*/8, 4 * kKiB, 3 * kWriteLatency);
  const Measurement few = measure_writes(/*disk_count=*/8, 4 * kKiB, kWriteLatency / 2);
  EXPECT_LE(many.max_latency, 2 * kWriteLatency + 500us);
  EXPECT_LE(few.max_latency, 2 * kWriteLatency);
  EXPECT_LT(2 * many.device_write_count, few.device_write_count);
}

TEST_F(CommitDelayTest, AWriteThatOverlapsNoOtherIsNotDelayed) {
  EXPECT_EQ(measure_writes(/*disk_count=*/100, kUnitBytes, kWriteLatency + 1us).max_latency,
            kWriteLatency);
}

TEST_F(CommitDelayTest, ALargeCommitIsNotDelayed) {
  const Measurement allowed =
      measure_writes(/*disk_count=*/100, kMaxFragmentBytes, kWriteLatency / 4);
  store->allow_mirrors(false);
  const Measurement saturated =
      measure_writes(/*disk_count=*/100, kMaxFragmentBytes, kWriteLatency / 4);
  EXPECT_NEAR(allowed.device_write_count, saturated.device_write_count, 4);
}

TEST_F(CommitDelayTest, ASaturatedDeviceGetsNoDelay) {
  store->allow_mirrors(false);
  EXPECT_LE(measure_writes(/*disk_count=*/100, 4 * kKiB, kWriteLatency / 2).max_latency,
            3 * kWriteLatency);
}

TEST_F(CommitDelayTest, TheDelayIsAtMostHalfAMillisecond) {
  constexpr Duration kSlowLatency = 10ms;
  device.get_options().write_latency = {kSlowLatency, kSlowLatency};
  EXPECT_LE(measure_writes(/*disk_count=*/100, 4 * kKiB, kSlowLatency / 2).max_latency,
            2 * kSlowLatency + 500us);
}

}  // namespace
}  // namespace flowdisk
