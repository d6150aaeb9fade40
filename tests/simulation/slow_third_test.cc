// The main job's tail: a changing third of the servers are slow. See journal/slow-third.md.
#include <gmock/gmock.h>

#include "check/stalls.h"
#include "sim/qos/case_run.h"
#include "sim/qos/catalog.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

using testing::Each;
using testing::EndsWith;
using testing::IsEmpty;
using testing::Key;

TEST(SlowThird, DisksOnQuietHostsMeetMostWindowsAndEveryMissHasItsCause) {
  QosCase qos_case = list_cases().at("slow-third");
  qos_case.verifies_data = true;
  CaseResult result = run_case(qos_case, 3);
  EXPECT_THAT(result.violations, IsEmpty());
  EXPECT_LT(result.longest_stall_seconds, check::kMaxStallSeconds);
  EXPECT_THAT(result.unreported_misses, IsEmpty());

  double window_count = 0;
  double missed_count = 0;
  for (const char* name : {"quiet-closed", "quiet-uniform", "quiet-zipf"}) {
    const GroupResult& group = result.groups.at(name);
    window_count += static_cast<double>(group.window_count);
    missed_count += static_cast<double>(group.missed_count);
    EXPECT_THAT(group.event_counts, Each(Key(EndsWith("/special")))) << name;
  }
  for (const char* name : {"slow-uniform", "slow-zipf"}) {
    EXPECT_GT(result.groups.at(name).event_counts["host_stalled"], 0) << name;
  }
  const double met_share = 1 - missed_count / window_count;
  EXPECT_GE(met_share, 0.85);
  // The case "slow-third/oracle" meets every window.
  expect_unless_open_bug("QOS-60", met_share, testing::Ge(0.99));
}

}  // namespace
}  // namespace flowdisk::sim
