#include "qos/inflight_window.h"

#include <gtest/gtest.h>

namespace flowdisk {
namespace {

TEST(InflightWindow, ADrainStopsWaitingForALateRead) {
  InflightWindow window({});
  window.set_capacity(1000, 1000);
  InflightWindow::Slot late_read{.start_time = Time{}, .units = 1};
  window.acquire(late_read);
  const Time now = Time{} + 1s;
  InflightWindow::Slot large_read{.start_time = now, .units = 1000};
  window.acquire(large_read);
  window.release(large_read, now);
  const std::optional<Time> deadline = window.limit_drain(now);
  EXPECT_FALSE(window.has_room(true));
  ASSERT_TRUE(deadline);
  EXPECT_LT(*deadline, now + 1s);
  EXPECT_FALSE(window.limit_drain(*deadline));
  EXPECT_TRUE(window.has_room(true));
}

TEST(InflightWindow, AStallInTheFirstSampleAdmitsAtMost64MiB) {
  InflightWindow window({});
  window.set_capacity(500'000, 500'000);
  const Time start_time{};
  InflightWindow::Slot stalled_write{.start_time = start_time, .units = 32, .is_write = true};
  window.acquire(stalled_write);
  window.release(stalled_write, start_time + 3s);
  uint64_t admitted_units = 0;
  while (window.has_room(false)) {
    InflightWindow::Slot write{.start_time = start_time + 3s, .units = 32, .is_write = true};
    window.acquire(write);
    admitted_units += write.units;
  }
  EXPECT_EQ(admitted_units, count_units(64 * kMiB));
}

}  // namespace
}  // namespace flowdisk
