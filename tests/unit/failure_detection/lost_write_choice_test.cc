#include "server/repair/lost_write_choice.h"

#include <gtest/gtest.h>

namespace flowdisk {
namespace {

Extent make_extent(uint32_t counter, ExtentKind kind, bool is_in_doubt) {
  return {.range = {0, kUnitBytes},
          .version = {{.attach_epoch = 1, .counter = counter}, 1},
          .kind = kind,
          .is_in_doubt = is_in_doubt,
          .has_history = is_in_doubt};
}

/// Servers 0 and 1 merge, and server 2 is their arbiter. A power loss has torn a write on servers 1
/// and 2. Beneath it, server 2 has an earlier owner's write that reached no other server.
class TornWriteInAMerge : public testing::Test {
 protected:
  TornWriteInAMerge() {
    torn.is_torn = true;
    stacks = {{.server = 0, .extents = {confirmed}},
              {.server = 1, .extents = {torn}},
              {.server = 2,
               .extents = {torn, make_extent(2, ExtentKind::kData, true), confirmed},
               .is_witness = true}};
  }

  Extent choose_extent() const {
    const std::vector<Holding> holdings{{0, 0, 16}, {1, 8}, {2, 0, 51}, {0, 25}};
    return choose_replacement(stacks, 1, /*has_complete_witnesses=*/true, holdings).extent;
  }

  const Extent confirmed = make_extent(1, ExtentKind::kData, false);
  Extent torn = make_extent(3, ExtentKind::kLost, true);
  std::vector<VersionStack> stacks;
};

TEST_F(TornWriteInAMerge, GivesWayToTheAcknowledgedVersion) {
  EXPECT_EQ(choose_extent().version, confirmed.version);
  EXPECT_EQ(choose_extent().kind, ExtentKind::kData);
}

TEST_F(TornWriteInAMerge, IsRepairedFromAnIntactCopy) {
  stacks[2].extents[0] = make_extent(3, ExtentKind::kData, true);
  EXPECT_EQ(choose_extent().version, torn.version);
  EXPECT_EQ(choose_extent().kind, ExtentKind::kData);
}

TEST_F(TornWriteInAMerge, StaysLostIfAWatermarkHasConfirmedIt) {
  stacks[2].extents = {make_extent(3, ExtentKind::kLost, false)};
  EXPECT_EQ(choose_extent().kind, ExtentKind::kLost);
}

}  // namespace
}  // namespace flowdisk
