#include "qos/device_scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

namespace flowdisk {
namespace {

class DeviceSchedulerTest : public testing::Test {
 protected:
  QueuedJob* push_jobs(const JobTag& tag, int count = 1) {
    for (int index = 0; index < count; ++index) {
      jobs.emplace_back().tag = tag;
      scheduler.push(jobs.back(), now);
    }
    return &jobs.back();
  }

  /// Serves 10,000 units per second and queues each served job again. Returns the units by flow.
  std::map<DiskId, double> serve_jobs(Duration duration) {
    std::map<DiskId, double> units;
    for (const Time end = now + duration; now < end;) {
      QueuedJob& job = *scheduler.pop(now, true).job;
      units[job.tag.flow] += job.tag.units;
      now += job.tag.units * 100us;
      scheduler.push(job, now);
    }
    return units;
  }

  Time now{1h};
  std::deque<QueuedJob> jobs;
  DeviceScheduler scheduler;
};

TEST_F(DeviceSchedulerTest, ServesDueJobsByDeadlineBeforeSurplus) {
  const QueuedJob* surplus = push_jobs({.flow = 1});
  const QueuedJob* later = push_jobs({.flow = 2, .deadline = now});
  const QueuedJob* earlier = push_jobs({.flow = 3, .deadline = now - 1ms});
  EXPECT_EQ(scheduler.pop(now, true).job, earlier);
  EXPECT_EQ(scheduler.pop(now, true).job, later);
  EXPECT_EQ(scheduler.pop(now, false).job, nullptr);
  EXPECT_EQ(scheduler.pop(now, true).job, surplus);
  EXPECT_EQ(scheduler.get_queued_units(), 0);
}

TEST_F(DeviceSchedulerTest, AJobThatBecomesDueOvertakesItsOwnFlow) {
  const QueuedJob* first = push_jobs({.flow = 1});
  const QueuedJob* second = push_jobs({.flow = 1, .deadline = now + 1ms});
  EXPECT_EQ(scheduler.pop(now + 1ms, true).job, second);
  EXPECT_EQ(scheduler.pop(now + 1ms, true).job, first);
  EXPECT_EQ(scheduler.pop(now + 1ms, true).job, nullptr);
}

TEST_F(DeviceSchedulerTest, SharesSurplusByWeightWhateverTheSizeOrDepth) {
  push_jobs({.flow = 1, .units = 1}, 2);
  push_jobs({.flow = 2, .units = 8}, 100);
  push_jobs({.flow = 3, .weight = 2, .units = 3}, 2);
  auto units = serve_jobs(1s);
  EXPECT_NEAR(units[1], 2500, 16);
  EXPECT_NEAR(units[2], 2500, 16);
  EXPECT_NEAR(units[3], 5000, 16);
}

TEST_F(DeviceSchedulerTest, AHigherWeightAppliesToTheRemainingChargeOfAFlow) {
  // Flow 1 spends its credit of 16 units. The charge for the next equals 100 units of flow 2.
  push_jobs({.flow = 1, .weight = 1}, 2);
  serve_jobs(1700us);
  push_jobs({.flow = 2, .weight = 100}, 2);
  push_jobs({.flow = 1, .weight = 100});
  // Of these 30 units, flow 2 takes its credit of 16 first.
  EXPECT_NEAR(serve_jobs(3ms)[1], 7, 2);
}

TEST_F(DeviceSchedulerTest, KeepsAFloorAndReportsTheLagInOverload) {
  push_jobs({.flow = 1, .deadline = now}, 4);
  push_jobs({.flow = 2, .units = 8});
  EXPECT_NEAR(serve_jobs(1s)[2], 700, 16);
  EXPECT_GT(scheduler.get_deadline_lag(), 850ms);
}

TEST_F(DeviceSchedulerTest, TheFloorYieldsToLateJobsWithSkew) {
  push_jobs({.flow = 1, .deadline = now - 50ms, .hints = {.skew_level = 1}}, 4);
  push_jobs({.flow = 2, .units = 8});
  EXPECT_NEAR(serve_jobs(1s)[2], 100, 16);
}

TEST_F(DeviceSchedulerTest, ServesOverdueJobsInTheOrderOfTheirReportsWhateverTheWeight) {
  push_jobs({.flow = 1, .weight = 60'000}, 2);
  push_jobs({.flow = 2, .group = 1}, 2);
  serve_jobs(500ms);
  const QueuedJob* second = push_jobs({.flow = 2, .group = 2});
  const QueuedJob* first = push_jobs({.flow = 2, .group = 3});
  scheduler.mark_overdue(2, 3, now);
  scheduler.mark_overdue(2, 2, now);
  scheduler.mark_overdue(2, 3, now);
  const QueuedJob* third = push_jobs({.flow = 2, .is_overdue = true});
  const QueuedJob* due = push_jobs({.flow = 3, .deadline = now});
  EXPECT_EQ(scheduler.pop(now, true).job, due);
  for (const QueuedJob* expected : {first, second, third}) {
    EXPECT_EQ(scheduler.pop(now, true).job, expected);
    EXPECT_NE(scheduler.pop(now, true).job, nullptr);
  }
}

TEST_F(DeviceSchedulerTest, OverdueJobsLeaveAShareToOtherFlowsAndToRebuild) {
  push_jobs({.job_class = JobClass::kRebuild, .units = 8});
  push_jobs({.flow = 1, .units = 8, .is_overdue = true}, 100);
  push_jobs({.flow = 2, .weight = 10'000}, 2);
  auto units = serve_jobs(1s);
  EXPECT_NEAR(units[0], 5000, 16);
  EXPECT_NEAR(units[1], 2500, 50);
  EXPECT_NEAR(units[2], 2500, 50);
}

TEST_F(DeviceSchedulerTest, TheFloorOfOverdueJobsGrowsToHalfWithTheLag) {
  push_jobs({.flow = 1, .units = 8, .is_overdue = true}, 100);
  push_jobs({.flow = 2, .deadline = now}, 4);
  EXPECT_NEAR(serve_jobs(1s)[1], 700, 16);
  serve_jobs(1s);
  EXPECT_NEAR(serve_jobs(1s)[1], 5000, 16);
}

TEST_F(DeviceSchedulerTest, DueJobsThatAreAheadLeaveHalfToTheSurplus) {
  push_jobs({.flow = 1, .deadline = now, .is_ahead = true}, 4);
  push_jobs({.flow = 2, .units = 8});
  EXPECT_NEAR(serve_jobs(1s)[2], 5000, 16);
}

TEST_F(DeviceSchedulerTest, ClassesShareTheSurplusByTheirWeights) {
  push_jobs({.flow = 1});
  push_jobs({.job_class = JobClass::kCatchUp, .flow = 2});
  push_jobs({.job_class = JobClass::kRebalance, .flow = 3});
  push_jobs({.job_class = JobClass::kScrub, .flow = 4});
  auto units = serve_jobs(2270ms);
  EXPECT_NEAR(units[1], 10'000, 16);
  EXPECT_NEAR(units[2], 10'000, 16);
  EXPECT_NEAR(units[3], 2500, 16);
  EXPECT_NEAR(units[4], 200, 16);
}

TEST_F(DeviceSchedulerTest, OverdueJobsTakeNothingFromReservationsThatFit) {
  push_jobs({.flow = 1, .units = 8, .is_overdue = true}, 100);
  int due_count = 0;
  for (const Time end = now + 1s; now < end; now += 100us) {
    if (!scheduler.get_next_deadline()) {
      push_jobs({.flow = 2, .deadline = now - 400ms});
    }
    const JobTag& tag = scheduler.pop(now, true).job->tag;
    due_count += tag.flow == 2 ? 1 : 0;
    now += (tag.units - 1) * 100us;
  }
  EXPECT_GE(due_count, 9270);
  EXPECT_LE(due_count, 9350);
}

TEST_F(DeviceSchedulerTest, RebuildGetsHalfOfTheSurplusWhateverTheFlowCount) {
  push_jobs({.job_class = JobClass::kRebuild, .units = 8});
  for (DiskId flow = 1; flow <= 100; ++flow) {
    push_jobs({.flow = flow, .weight = 100});
  }
  EXPECT_NEAR(serve_jobs(1s)[0], 5000, 100);
}

TEST_F(DeviceSchedulerTest, RebuildGetsHalfOfTheFloorBesideEveryOtherKindOfJob) {
  scheduler.set_guaranteed_rates({.light = 700, .rebuild = 350, .overdue = 350});
  push_jobs({.job_class = JobClass::kRebuild, .units = 8});
  push_jobs({.flow = 1, .deadline = now}, 4);
  push_jobs({.flow = 2, .is_light = true}, 4);
  push_jobs({.flow = 3, .units = 8, .is_overdue = true}, 4);
  push_jobs({.job_class = JobClass::kCatchUp, .flow = 4}, 4);
  push_jobs({.job_class = JobClass::kRebalance, .flow = 5}, 4);
  auto units = serve_jobs(1s);
  EXPECT_NEAR(units[0], 350, 32);
  EXPECT_NEAR(units[2], 700, 128);
  EXPECT_NEAR(units[3], 350, 32);
}

TEST_F(DeviceSchedulerTest, OverdueJobsGetTheCriticalRateOnlyOnceTheyNeedIt) {
  scheduler.set_guaranteed_rates({.overdue = 350, .critical = 5000});
  push_jobs({.flow = 1, .deadline = now}, 4);
  push_jobs({.flow = 2, .units = 8, .is_overdue = true}, 250);
  EXPECT_NEAR(serve_jobs(550ms)[2], 0.55 * 700, 32);
  serve_jobs(150ms);
  EXPECT_NEAR(serve_jobs(200ms)[2], 0.2 * 5000, 100);
}

TEST_F(DeviceSchedulerTest, LightJobsPassDueJobsAndUseUpTheFloor) {
  scheduler.set_guaranteed_rates({.light = 700, .rebuild = 350, .overdue = 350});
  push_jobs({.flow = 1, .deadline = now - 1s}, 4);
  push_jobs({.flow = 2, .units = 8});
  const QueuedJob* light = push_jobs({.flow = 3, .is_light = true});
  EXPECT_EQ(scheduler.pop(now, false).job, light);
  for (DiskId flow = 3; flow < 1000; ++flow) {
    push_jobs({.flow = flow, .is_light = true});
  }
  serve_jobs(1s);
  EXPECT_GE(serve_jobs(5s)[1], 5 * 9270);
}

TEST_F(DeviceSchedulerTest, TheLightJobOfTheIdlestDiskGoesFirst) {
  scheduler.set_guaranteed_rates({.light = 700});
  push_jobs({.flow = 1, .units = 8, .is_light = true, .hints = {.usage_level = 5}}, 100);
  EXPECT_FALSE(scheduler.try_admit_light_job({.is_light = true, .hints = {.usage_level = 5}}, now));
  EXPECT_TRUE(scheduler.try_admit_light_job({.is_light = true, .hints = {.usage_level = 2}}, now));
  const QueuedJob* idle = push_jobs({.flow = 2, .is_light = true, .hints = {.usage_level = 2}});
  EXPECT_EQ(scheduler.pop(now, false).job, idle);
}

TEST_F(DeviceSchedulerTest, DueJobsWithSkewYieldToLateOnesForABoundedTimeAndCauseNoLag) {
  const QueuedJob* surplus = push_jobs({.flow = 1});
  const QueuedJob* doubled =
      push_jobs({.flow = 2, .deadline = now - 600ms, .hints = {.skew_level = 2}});
  const QueuedJob* skewed =
      push_jobs({.flow = 3, .deadline = now - 500ms, .hints = {.skew_level = 1}});
  const QueuedJob* even = push_jobs({.flow = 4, .deadline = now - 50ms});
  const QueuedJob* punctual = push_jobs({.flow = 6, .deadline = now});
  const QueuedJob* old =
      push_jobs({.flow = 5, .deadline = now - 1051ms, .hints = {.skew_level = 1}});
  for (const QueuedJob* expected : {old, even, skewed, doubled, punctual, surplus}) {
    EXPECT_EQ(scheduler.pop(now, true).job, expected);
  }
  push_jobs({.flow = 3, .deadline = now, .hints = {.skew_level = 1}});
  serve_jobs(900ms);
  EXPECT_EQ(scheduler.get_deadline_lag(), 0s);
}

TEST_F(DeviceSchedulerTest, ServesLightAndOverdueReadsWhileWritesWaitForLogSpace) {
  scheduler.set_guaranteed_rates({.light = 500, .rebuild = 500, .overdue = 1000});
  scheduler.set_maintenance_share(DeviceScheduler::MaintenanceShare::kAll);
  push_jobs({.job_class = JobClass::kMaintenance});
  push_jobs({.flow = 1, .is_write = true, .is_light = true});
  push_jobs({.flow = 1, .is_write = true, .is_overdue = true});
  push_jobs({.job_class = JobClass::kRebuild, .flow = 1, .is_write = true});
  push_jobs({.flow = 2, .is_light = true});
  push_jobs({.flow = 3, .is_overdue = true});
  serve_jobs(1s);
  auto units = serve_jobs(1s);
  EXPECT_EQ(units[1], 0);
  EXPECT_NEAR(units[2], 500, 2);
  EXPECT_NEAR(units[3], 1000, 2);
}

TEST_F(DeviceSchedulerTest, NewFlowsDelayAnOldFlowByTheirCreditAtMost) {
  push_jobs({.flow = 1}, 2);
  serve_jobs(5s);
  for (DiskId flow = 2; flow <= 100; ++flow) {
    push_jobs({.flow = flow}, 2);
  }
  EXPECT_GT(serve_jobs(600ms)[1], 0);
}

}  // namespace
}  // namespace flowdisk
