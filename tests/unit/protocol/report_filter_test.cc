#include "protocol/report_filter.h"

#include <gtest/gtest.h>

namespace flowdisk {
namespace {

/// A host that has reported a steady rate, and whose latest report was admitted.
class ReportFilterTest : public testing::Test {
 protected:
  ReportFilterTest() {
    report.add_server_completed_units(0);
    report.add_flows()->set_disk(1);
    while (!offer_report(1000) || !offered.is_steady()) {
    }
  }

  /// Ends a period of 250 ms. Returns true if its report is admitted.
  bool offer_report(uint64_t completed_units) {
    report.set_time_us(report.time_us() + 250'000);
    report.set_server_completed_units(0, report.server_completed_units(0) + completed_units);
    offered = report;
    return filter.admit_report(offered);
  }

  ReportFilter filter;
  pb::DemandReport report;
  pb::DemandReport offered;
};

TEST_F(ReportFilterTest, AdmitsEveryThirdSteadyReportWithTheOmittedFlows) {
  report.add_flows()->set_disk(2);
  EXPECT_FALSE(offer_report(1200));
  report.mutable_flows()->RemoveLast();
  EXPECT_FALSE(offer_report(800));
  EXPECT_TRUE(offer_report(1000));
  EXPECT_EQ(offered.flows_size(), 2);
}

TEST_F(ReportFilterTest, AdmitsAChangeOfRateAtOnce) {
  EXPECT_TRUE(offer_report(400));
  EXPECT_FALSE(offered.is_steady());
}

TEST_F(ReportFilterTest, AdmitsAMissAtOnce) {
  report.mutable_flows(0)->set_unmet_cause(pb::CAUSE_FAILOVER);
  EXPECT_TRUE(offer_report(1000));
}

}  // namespace
}  // namespace flowdisk
