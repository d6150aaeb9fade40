#include "check/snapshots.h"

#include <gtest/gtest.h>

#include "unit/check/record_builder.h"

namespace flowdisk::check {
namespace {

/// The disk has a write before, during and after the snapshot's command.
bool is_accepted(SectorValue value) {
  std::vector<DiskRecord> records{{.info = {.name = "vm"}}, {.info = {.name = "vm@a"}}};
  for (const double time : {1, 3, 5}) {
    add_request(records[0], RequestType::kWrite, time, time + 0.1);
  }
  add_read(records[1], 8, 9, value);
  return check_snapshots(records, {{"vm@a", {2, 4}}}).at(1).nonlinearizable_sector_count == 0;
}

TEST(SnapshotCheck, AcceptsOnlyTheContentsDuringTheCommand) {
  EXPECT_FALSE(is_accepted(kZeroValue));
  EXPECT_TRUE(is_accepted(1));
  EXPECT_TRUE(is_accepted(2));
  EXPECT_FALSE(is_accepted(3));
  EXPECT_FALSE(is_accepted(kCorruptValue));
}

}  // namespace
}  // namespace flowdisk::check
