#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>

#include "check/summary_file.h"
#include "unit/check/record_builder.h"

namespace flowdisk::check {
namespace {

using enum RequestType;
using testing::ElementsAre;
using testing::IsEmpty;

DiskRecord create_paced_disk(const std::string& name = "payment") {
  return {{.name = name, .host = name, .reservation = 1000, .is_paced = true, .queue_depth = 32}};
}

std::vector<std::string> list_broken(const DiskRecord& disk, std::vector<Fault> faults = {}) {
  return list_broken_promises(judge_disk(disk, {.duration = 30, .faults = std::move(faults)}));
}

TEST(StallTest, CatchesStallOverTenSecondsUnlessNoReplicaIsLeft) {
  DiskRecord disk;
  add_request(disk, kWrite, 0, 9.9);
  EXPECT_THAT(list_broken(disk), IsEmpty());
  add_request(disk, kWrite, 10, 20.1);
  EXPECT_THAT(list_broken(disk, {{.time = 10, .is_failover = true}}), ElementsAre("P3"));
  EXPECT_THAT(list_broken(disk, {{.time = 10, .outage_end = 15}}), IsEmpty());
}

TEST(StallTest, CatchesError) {
  DiskRecord disk;
  add_request(disk, kWrite, 0, 1).outcome = Outcome::kError;
  EXPECT_THAT(list_broken(disk), ElementsAre("P3"));
}

TEST(StallTest, CatchesOneUnansweredRequestAmongOthers) {
  DiskRecord disk;
  add_paced_reads(disk, {0, 30}, 100, 1000);
  disk.requests[500].outcome = Outcome::kPending;
  disk.requests[500].completed = kNever;
  EXPECT_THAT(list_broken(disk), ElementsAre("P3"));
}

TEST(StallTest, AcceptsDeepQueueThatDrains) {
  DiskRecord disk;
  add_paced_reads(disk, {0, 1}, 250, 10);
  EXPECT_NEAR(judge_disk(disk).figures.at("longest_stall_seconds"), 0.1, 0.003);
}

TEST(StallTest, AttributesEachStallToItsFault) {
  DiskRecord disk;
  add_paced_reads(disk, {0, 30}, 100, 1000, {19.99, 22});
  add_request(disk, kRead, 11, 14);
  const std::vector<Fault> faults = {{.time = 10}, {.time = 20, .is_failover = true}};
  const Verdict verdict = judge_disk(disk, {.duration = 30, .faults = faults});
  EXPECT_LT(verdict.figures.at("fault_0_stall_seconds"), 0.05);
  EXPECT_NEAR(verdict.figures.at("fault_0_oldest_request_seconds"), 3, 0.01);
  EXPECT_NEAR(verdict.figures.at("fault_1_stall_seconds"), 2, 0.02);
}

TEST(LimitTest, CatchesOneUnitOverTheLimitOrBandwidth) {
  for (const DiskInfo& info : {DiskInfo{.limit = 128}, DiskInfo{.bandwidth = kMiB}}) {
    DiskRecord disk{info};
    add_closed_loop_reads(disk, 30, 128);
    EXPECT_EQ(judge_disk(disk).get_finding("P4").status, Status::kHeld);
    add_request(disk, kRead, 12, 12.001).owner = 1;
    EXPECT_THAT(list_broken(disk), ElementsAre("P4"));
  }
}

TEST(LimitTest, OversizedRequestMustWaitForItsCost) {
  DiskRecord disk{{.limit = 10}};
  add_request(disk, kRead, 0, 12.8).length = kMiB;
  EXPECT_THAT(list_broken(disk), IsEmpty());
  add_request(disk, kRead, 0, 20).length = kMiB;
  EXPECT_THAT(list_broken(disk), ElementsAre("P4"));
}

TEST(ReservationTest, CatchesClosedLoopThatIsOnePerMilleShort) {
  for (const double rate : {1001, 999}) {
    DiskRecord disk{{.reservation = 1000, .queue_depth = 16}};
    add_closed_loop_reads(disk, 30, rate);
    EXPECT_EQ(judge_disk(disk).get_finding("P5").status,
              rate > 1000 ? Status::kHeld : Status::kBroken);
  }
}

TEST(ReservationTest, ShallowQueueIsOwedOnlyWhatItCanReach) {
  for (const double rate : {1001, 990}) {
    DiskRecord disk{{.reservation = 2000, .queue_depth = 1, .idle_latency_seconds = 0.0005}};
    add_closed_loop_reads(disk, 30, rate);
    EXPECT_EQ(list_broken(disk).empty(), rate > 1000);
  }
}

TEST(ReservationTest, PacedFlowMustGetAllItAsksFor) {
  for (const double service_rate : {301, 295}) {
    DiskRecord disk = create_paced_disk();
    add_paced_reads(disk, {0, 30}, 300, service_rate);
    EXPECT_EQ(list_broken(disk).empty(), service_rate > 300);
  }
}

TEST(ReservationTest, CatchesSlowStartAfterIdle) {
  DiskRecord disk = create_paced_disk();
  add_paced_reads(disk, {10, 30}, 1000, 5000, {10, 10.5});
  EXPECT_THAT(list_broken(disk), ElementsAre("P5"));
}

TEST(ReservationTest, ExemptionCoversTenSecondsOfAffectedDisks) {
  DiskRecord disk = create_paced_disk();
  add_paced_reads(disk, {0, 30}, 1000, 5000, {17, 19});
  EXPECT_THAT(list_broken(disk, {{.time = 17, .is_failover = true}}), IsEmpty());
  EXPECT_THAT(list_broken(disk, {{.time = 17}}), ElementsAre("P5"));
  EXPECT_THAT(list_broken(disk, {{.time = 3, .is_failover = true}}), ElementsAre("P5"));
  EXPECT_THAT(list_broken(disk, {{.time = 17, .is_failover = true, .hosts = {"other"}}}),
              ElementsAre("P5"));
}

TEST(ReservationTest, CatchesUnreportedMissDuringFailover) {
  DiskRecord disk = create_paced_disk();
  add_paced_reads(disk, {0, 30}, 1000, 5000, {17, 19});
  const Summary summary = summarize_records(
      {.duration = 30, .faults = {{.time = 17, .is_failover = true}}}, {&disk, 1});
  EXPECT_THAT(list_broken_promises(judge_summary(summary, UnmetEvents{{"payment", {13, 20}}})),
              IsEmpty());
  EXPECT_THAT(list_broken_promises(judge_summary(summary, UnmetEvents{{"payment", {0, 5}}})),
              ElementsAre("reporting"));
}

TEST(ReservationTest, CatchesUnreportedMissAfterManyReportedOnes) {
  DiskRecord disk = create_paced_disk();
  for (int index = 0; index < 20; ++index) {
    const double start = 20.0 * index;
    add_paced_reads(disk, {start, start + 20}, 1000, 5000, {start + 10, start + 11});
  }
  const Summary summary = summarize_records({.duration = 400}, {&disk, 1});
  EXPECT_THAT(list_broken_promises(judge_summary(summary, UnmetEvents{{"payment", {0, 380}}})),
              ElementsAre("P5", "reporting"));
}

TEST(GoalTest, MeasuresUtilizationAndFairnessInDeviceUnits) {
  std::vector<DiskRecord> disks = {{{.name = "reader"}}, {{.name = "writer"}}};
  add_closed_loop_reads(disks[0], 30, 300);
  add_closed_loop_reads(disks[1], 30, 200);
  for (Request& request : disks[1].requests) {
    request.type = kWrite;
  }
  const CheckPlan plan{.duration = 30,
                       .capacity = 1200,
                       .storm = {10, 30},
                       .faults = {{.time = 20, .capacity_change = -400}}};
  const Verdict verdict = judge_summary(summarize_records(plan, disks));
  EXPECT_NEAR(verdict.figures.at("utilization"), 0.7, 0.001);
  EXPECT_NEAR(verdict.figures.at("fairness_deviation"), 1.0 / 7, 0.001);
  EXPECT_EQ(verdict.get_finding("fairness").status, Status::kBroken);
}

TEST(GoalTest, CountsTheExtraUnitOfEachCopyOfARequestThatStraddlesAStripe) {
  const auto count_split_units = [](uint64_t offset, uint32_t length, RequestType type) {
    return Request{.offset = offset, .length = length, .type = type}.get_split_units();
  };
  EXPECT_EQ(count_split_units(512, 8 * kKiB, kWrite), 0);
  EXPECT_EQ(count_split_units(56 * kKiB, 16 * kKiB, kWrite), 0);
  EXPECT_EQ(count_split_units(60 * kKiB, 8 * kKiB, kWrite), 2);
  EXPECT_EQ(count_split_units(512, kMiB, RequestType::kRead), 1);
  EXPECT_EQ(count_split_units(60 * kKiB, 8 * kKiB, RequestType::kFlush), 0);
}

TEST(SummaryTest, MergedFilesWithLateFaultsGiveTheReportOfOneRecord) {
  std::vector<DiskRecord> disks = {create_paced_disk("a"), create_paced_disk("b")};
  add_paced_reads(disks[0], {0, 30}, 900, 5000, {12, 14});
  add_paced_reads(disks[1], {0, 30}, 900, 5000, {28, 29});
  CheckPlan plan{.duration = 30, .capacity = 2000, .idle = {0, 5}, .storm = {5, 30}};
  const std::string path = fmt::format("{}summary-{}.json.gz", testing::TempDir(), getpid());
  Summary merged{.plan = plan, .expected_disk_count = 2};
  for (const DiskRecord& disk : disks) {
    EXPECT_EQ(judge_summary(merged).get_finding("coverage").status, Status::kBroken);
    ASSERT_TRUE(write_summary(path, summarize_records(plan, {&disk, 1})));
    merge_summary(merged, read_summary(path).value());
  }
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_FALSE(read_summary(path));
  std::filesystem::remove(path);

  plan.faults = {{.time = 12, .is_failover = true}};
  apply_faults(merged, plan.faults);
  const Summary expected = summarize_records(plan, disks);
  const Verdict verdict = judge_summary(merged);
  EXPECT_EQ(format_report(merged, verdict), format_report(expected, judge_summary(expected)));
  EXPECT_NEAR(verdict.figures.at("fault_0_stall_seconds"), 2, 0.01);
  EXPECT_THAT(verdict.get_finding("P5").details, ElementsAre(testing::StartsWith("b on b")));
}

}  // namespace
}  // namespace flowdisk::check
