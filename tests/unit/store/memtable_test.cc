#include "store/index/memtable.h"

#include <gtest/gtest.h>

#include "sim/runtime/random.h"

namespace flowdisk::store {
namespace {

TEST(IndexMemtable, ListsExactlyThePartitionsWithAnEntryThatIsInDoubtOrLost) {
  constexpr PartitionId kPartitionCount = 8;
  sim::Random random(1);
  Memtable memtable(/*max_leaf_entry_count=*/4);
  for (int count = 0; count < 20'000; ++count) {
    const PartitionId partition = random.generate_below(kPartitionCount);
    const uint64_t sector = random.generate_below(64);
    const uint64_t sector_count = 1 + random.generate_below(random.generate_bool(0.2) ? 64 : 4);
    const auto layer = static_cast<LayerId>(random.generate_below(2));
    if (random.generate_bool(0.3)) {
      memtable.update_entries({partition, sector, sector + sector_count},
                              [](Session, Entry& entry) { entry.confirm(); });
    } else {
      const EntryKind kind = random.generate_bool(0.03)  ? EntryKind::kLost
                             : random.generate_bool(0.3) ? EntryKind::kAbsent
                                                         : EntryKind::kZero;
      const Entry entry{.sector = sector,
                        .kind = kind,
                        .is_in_doubt = random.generate_bool(0.1),
                        .location_or_length = sector_count};
      memtable.assign({partition, layer, {}, entry}, /*keeps_removal=*/random.generate_bool(0.5));
    }
    absl::btree_set<PartitionId> expected_ids;
    for (const PartitionId id : memtable.get_partition_ids()) {
      memtable.visit_entries(id, is_unresolved, [&](const RunEntry&) { expected_ids.insert(id); });
    }
    ASSERT_EQ(memtable.list_unresolved_partitions(), expected_ids) << "step " << count;
  }
}

}  // namespace
}  // namespace flowdisk::store
