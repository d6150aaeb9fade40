#include "unit/store/store_fixture.h"

namespace flowdisk {
namespace {

class StoredRevocationTest : public StoreFixture {
 protected:
  static constexpr uint64_t kSequence = (uint64_t{3} << 32) + 5 * kRevocationSequenceStep;

  void restart_after_checkpoint() {
    store->request_checkpoint();
    finish_maintenance();
    ASSERT_TRUE(reopen());
  }

  int count_fences() const {
    int count = 0;
    store->visit_fences([&](DiskId, Session) { ++count; });
    return count;
  }
};

TEST_F(StoredRevocationTest, EachFieldOnlyRisesAndOutlastsItsDisk) {
  store->raise_fence(kDisk, kSession);
  store->raise_revocation(kDisk, {7, 1, 2});
  store->raise_revocation(kDisk, {6, 100'000, 4});
  store->raise_revocation_sequence(kSequence);
  store->drop_disk(kDisk);
  wait_until_durable();
  ASSERT_TRUE(reopen());
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(store->get_revocation(kDisk),
              (StoredRevocation{7, StoredRevocation::kMaxDeletionCount, 4}));
    EXPECT_EQ(store->get_revocation_sequence(), kSequence);
    EXPECT_EQ(count_fences(), 0);
    restart_after_checkpoint();
  }
}

TEST_F(StoredRevocationTest, ACheckpointOfManyStepsRestatesAll) {
  for (uint32_t disk = 1; disk <= 10'000; ++disk) {
    store->raise_revocation(disk, {disk, 0, disk % 3});
  }
  restart_after_checkpoint();
  for (uint32_t disk = 1; disk <= 10'000; ++disk) {
    ASSERT_EQ(store->get_revocation(disk), (StoredRevocation{disk, 0, disk % 3}));
  }
}

TEST_F(StoredRevocationTest, TheFencesOfRelease021KeepTheirMeaningThroughAMigration) {
  crash();
  device.wipe();
  migrates = false;
  create_store();
  store->raise_fence(~kDisk, {7, 0xffff0002, 0xffffffff});
  store->raise_fence(~(kDisk ^ DiskId{1} << 62), {4, 0xffff0000, 0xffffffff});
  store->raise_fence(~DiskId{0}, {3, 0xffff0005, 0xffffffff});
  for (int count = 0; count < 2; ++count) {
    restart_after_checkpoint();
    EXPECT_EQ(store->get_revocation(kDisk), (StoredRevocation{7, 2, 4}));
    EXPECT_EQ(store->get_revocation_sequence(), kSequence);
    EXPECT_EQ(store->get_index_status().format_version, 1U + count);
    store->permit_migration();
    simulation.run_for(10ms);
  }
}

}  // namespace
}  // namespace flowdisk
