#include "linux/loop/background_thread.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

namespace flowdisk {
namespace {

/// Returns the nice value of a worker of `thread_count` threads.
int read_worker_nice_value(uint32_t thread_count) {
  const std::unique_ptr<LinuxLoop> loop = create_linux_loop({}).value();
  BackgroundThread threads(*loop, "worker", thread_count);
  return threads.submit_work([] { return getpriority(PRIO_PROCESS, 0); }).get();
}

TEST(BackgroundThread, DividesTheWeightOfOneThreadAmongItsWorkers) {
  const int own_value = getpriority(PRIO_PROCESS, 0);
  EXPECT_EQ(read_worker_nice_value(1), own_value);
  EXPECT_EQ(read_worker_nice_value(5), std::min(own_value + 7, 19));
  EXPECT_EQ(getpriority(PRIO_PROCESS, 0), own_value);
}

}  // namespace
}  // namespace flowdisk
