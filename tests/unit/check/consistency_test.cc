#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "check/space.h"
#include "check/stamp.h"
#include "unit/check/record_builder.h"

namespace flowdisk::check {
namespace {

using enum RequestType;
using testing::ElementsAre;
using testing::IsEmpty;

class ConsistencyTest : public testing::Test {
 protected:
  std::vector<std::string> list_broken() const { return list_broken_promises(judge_disk(disk)); }

  DiskRecord disk;
};

TEST_F(ConsistencyTest, AcceptsEitherValueDuringAWrite) {
  add_request(disk, kWrite, 0, 1);
  add_request(disk, kWrite, 2, 7);
  add_read(disk, 3, 4, 1);
  add_read(disk, 5, 6, 2);
  EXPECT_THAT(list_broken(), IsEmpty());
  EXPECT_EQ(judge_disk(disk).get_finding("P1").status, Status::kHeld);
}

TEST_F(ConsistencyTest, CatchesLostWrite) {
  add_request(disk, kWrite, 0, 1);
  add_read(disk, 2, 3, kZeroValue);
  EXPECT_THAT(list_broken(), ElementsAre("P1", "P2"));
}

TEST_F(ConsistencyTest, CatchesRetryThatAppliesTwice) {
  add_request(disk, kWrite, 0, 1);
  add_request(disk, kWrite, 2, 3);
  add_read(disk, 4, 5, 1);
  EXPECT_THAT(list_broken(), ElementsAre("P1", "P2"));
}

TEST_F(ConsistencyTest, CatchesResendOfAVisibleWriteThatReplacesALaterOne) {
  add_request(disk, kWrite, 0, 5).outcome = Outcome::kAbandoned;
  add_request(disk, kWrite, 3, 4);
  add_request(disk, kWrite, 6, 7).original_value = 1;
  add_read(disk, 8, 9, 3);
  EXPECT_THAT(list_broken(), IsEmpty());
  add_read(disk, 1, 2, 1);
  EXPECT_THAT(list_broken(), ElementsAre("P1", "P2"));
}

TEST_F(ConsistencyTest, CatchesDataThatSurvivesATrim) {
  add_request(disk, kWrite, 0, 1);
  add_request(disk, kTrim, 2, 3);
  add_read(disk, 4, 5, kZeroValue);
  EXPECT_THAT(list_broken(), IsEmpty());
  add_read(disk, 6, 7, 1);
  EXPECT_THAT(list_broken(), ElementsAre("P1", "P2"));
}

TEST_F(ConsistencyTest, CatchesInDoubtWriteThatDisappears) {
  add_request(disk, kWrite, 0, 1).outcome = Outcome::kAbandoned;
  add_read(disk, 2, 3, 1);
  add_read(disk, 4, 5, kZeroValue);
  EXPECT_THAT(list_broken(), ElementsAre("P2"));
}

TEST_F(ConsistencyTest, CatchesInDoubtWriteThatAppliesAfterTheNextOwnersRead) {
  add_request(disk, kWrite, 0, 1).outcome = Outcome::kAbandoned;
  add_read(disk, 2, 3, kZeroValue).owner = 1;
  add_read(disk, 4, 5, 1).owner = 1;
  EXPECT_THAT(list_broken(), ElementsAre("P2"));
}

TEST_F(ConsistencyTest, CatchesOldConnectionsWriteThatOverwritesTheNewOnes) {
  add_request(disk, kWrite, 0, 1).outcome = Outcome::kAbandoned;
  add_request(disk, kWrite, 2, 3).connection = 1;
  add_read(disk, 4, 5, 1).connection = 1;
  EXPECT_THAT(list_broken(), ElementsAre("P1", "P2"));
}

TEST_F(ConsistencyTest, CatchesWriteOfReplacedOwner) {
  add_read(disk, 0, 1, kZeroValue).owner = 1;
  add_request(disk, kWrite, 2, 3).is_deposed = true;
  EXPECT_THAT(list_broken(), ElementsAre("P2"));
}

TEST_F(ConsistencyTest, CatchesTrimOfReplacedOwner) {
  add_read(disk, 0, 1, kZeroValue).owner = 1;
  add_request(disk, kTrim, 2, 3).is_deposed = true;
  EXPECT_THAT(list_broken(), ElementsAre("P2"));
}

TEST_F(ConsistencyTest, CatchesEveryFlippedByteAndMisplacedSector) {
  const SectorStamper stamper(7, "a");
  std::vector<uint8_t> data(kSectorBytes);
  stamper.stamp_sectors(data, 0, 0);
  const auto observe_value = [&](const SectorStamper& reader, uint64_t offset) {
    std::deque<Observation> observations;
    reader.observe_sectors(data, offset, 1, observations);
    return observations.at(0).value;
  };
  EXPECT_EQ(observe_value(stamper, 0), 1U);
  EXPECT_EQ(observe_value(stamper, kSectorBytes), kCorruptValue);
  EXPECT_EQ(observe_value(SectorStamper(7, "b"), 0), kCorruptValue);
  EXPECT_EQ(observe_value(SectorStamper(8, "a"), 0), kEarlierRunValue);
  for (uint8_t& byte : data) {
    byte ^= 0x10;
    EXPECT_EQ(observe_value(stamper, 0), kCorruptValue);
    byte ^= 0x10;
  }
  add_read(disk, 0, 1, kCorruptValue);
  EXPECT_THAT(list_broken(), ElementsAre("P1", "P2"));
}

/// Tries every order of the requests. `values` holds what each request read or wrote.
bool is_linearizable(const DiskRecord& disk, const std::vector<SectorValue>& values) {
  std::vector<size_t> order(values.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    SectorValue current = kZeroValue;
    Duration time = Duration::min();
    if (std::ranges::all_of(order, [&](size_t index) {
          const Request& request = disk.requests[index];
          time = std::max(time, request.issued);
          current = request.is_mutation() ? values[index] : current;
          return time <= request.completed && current == values[index];
        })) {
      return true;
    }
  } while (std::ranges::next_permutation(order).found);
  return false;
}

TEST_F(ConsistencyTest, AgreesWithExhaustiveSearch) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> draw_seconds(0, 1);
  std::array<int, 2> verdict_counts{};
  for (int iteration = 0; iteration < 5000; ++iteration) {
    disk = {};
    const bool has_trim = iteration % 4 == 0;
    std::vector<SectorValue> values;
    for (SectorValue index = 0; index < 6; ++index) {
      const double issued = draw_seconds(random);
      const double completed = issued + draw_seconds(random);
      if (index >= 3) {
        values.push_back(random() % (has_trim ? 3 : 4));
        add_read(disk, issued, completed, values.back());
      } else {
        const bool is_trim = has_trim && index == 2;
        values.push_back(is_trim ? kZeroValue : index + 1);
        add_request(disk, is_trim ? kTrim : kWrite, issued, completed);
      }
    }
    const bool expected = is_linearizable(disk, values);
    ++verdict_counts[expected ? 1 : 0];
    // Zeros are not unique, so with a trim the checker only never raises a false alarm.
    if (expected || !has_trim) {
      ASSERT_EQ(check_consistency(disk).nonlinearizable_sector_count == 0, expected) << iteration;
    }
  }
  EXPECT_THAT(verdict_counts, testing::Each(testing::Gt(500)));
}

TEST(Space, AWriteIsAnOverwriteOnlyIfNoTrimCanHaveFollowedTheData) {
  DiskRecord disk;
  const Request& write = add_request(disk, RequestType::kWrite, 5, 6);
  EXPECT_FALSE(is_overwrite(disk, write));
  add_request(disk, RequestType::kWrite, 2, 3);
  add_request(disk, RequestType::kTrim, 0, 1);
  add_request(disk, RequestType::kTrim, 7, 8);
  EXPECT_TRUE(is_overwrite(disk, write));
  add_request(disk, RequestType::kZero, 1, 2.5).length = kSectorBytes;
  EXPECT_FALSE(is_overwrite(disk, write));
}

}  // namespace
}  // namespace flowdisk::check
