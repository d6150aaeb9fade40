// The data of a surplus write stays in its host until the server has given it credit.
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

struct WriteCounts {
  uint64_t credit_requests = 0;
  /// Without a deadline, and so without a reservation.
  uint64_t surplus_writes_without_credit = 0;
  uint64_t due_writes = 0;
  uint64_t due_credit_requests = 0;
};

TEST(SlowWriteCredit, EverySurplusWriteOfAStormAsksFirstAndNoDueWriteDoes) {
  QosPool pool({.server_count = 3, .host_count = 4});
  pool.add_reserved_disks({.load = 0.3, .disk_count = 2, .demand = 0.9});
  for (int index = 0; index < 8; ++index) {
    pool.add_greedy_disk({.queue_depth = 16, .write_share = 1, .sizes = {{256 * kKiB}}});
  }
  pool.run_storm(1s);
  WriteCounts counts;
  pool.get_server(0).frame_filter = [&](const Identity& /*peer*/, const Frame& frame) {
    const std::optional<IoRequest> request = frame.decode<IoRequest>();
    if (frame.type == MessageType::kIoRequest && request &&
        request->operation == Operation::kWrite) {
      const bool has_flag = (request->flags & kIoFlagCredit) != 0;
      const bool is_surplus = request->deadline_delay_us == kNoDeadline;
      const bool is_due = request->deadline_delay_us <= 0;
      counts.credit_requests += is_surplus && has_flag ? 1 : 0;
      counts.surplus_writes_without_credit += is_surplus && !has_flag ? 1 : 0;
      counts.due_writes += is_due ? 1 : 0;
      counts.due_credit_requests += is_due && has_flag ? 1 : 0;
    }
    return kDeliverFrame;
  };
  const check::Period period = pool.run_period(5s);
  pool.get_server(0).frame_filter = nullptr;
  EXPECT_GT(counts.credit_requests, 500U);
  EXPECT_EQ(counts.surplus_writes_without_credit, 0U);
  EXPECT_GT(counts.due_writes, 500U);
  EXPECT_EQ(counts.due_credit_requests, 0U);
  pool.expect_promises(period);
}

}  // namespace
}  // namespace flowdisk::sim
