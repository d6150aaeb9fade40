#include "store/index/memtable.h"

#include <gtest/gtest.h>

#include <map>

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

// The sectors span 4 periods of a leaf's block mask.
TEST(IndexMemtable, ReturnsTheLatestSequenceOfEachSectorAndLayer) {
  using Sequences = std::map<std::pair<LayerId, uint64_t>, uint64_t>;
  constexpr uint64_t kSectorCount = 4096;
  constexpr LayerId kLayerCount = 5;
  sim::Random random(1);
  const auto generate_length = [&] {
    return 1 + random.generate_below(random.generate_bool(0.05) ? kSectorCount / 2 : 24);
  };
  Memtable memtable(/*max_leaf_entry_count=*/4);
  Sequences model;
  for (uint64_t sequence = 1; sequence <= 4000; ++sequence) {
    const auto layer = static_cast<LayerId>(random.generate_below(kLayerCount));
    const Entry entry{.sector = random.generate_below(kSectorCount),
                      .kind = random.generate_bool(0.3) ? EntryKind::kAbsent : EntryKind::kZero,
                      .sequence = sequence,
                      .location_or_length = generate_length()};
    std::vector<Entry> following;
    uint64_t end = entry.get_end();
    while (entry.kind == EntryKind::kZero && following.size() < Memtable::kMaxFollowingCount &&
           random.generate_bool(0.7)) {
      following.push_back(entry.clip(entry.sector, entry.sector + kMaxBlockSectors));
      following.back().sector = end;
      end = following.back().get_end();
    }
    memtable.assign({1, layer, {}, entry}, following, /*keeps_removal=*/false,
                    [](const Entry&, bool) {});
    for (uint64_t sector = entry.sector; sector < end; ++sector) {
      if (entry.kind == EntryKind::kAbsent) {
        model.erase({layer, sector});
      } else {
        model[{layer, sector}] = sequence;
      }
    }

    RunQuery query{1, random.generate_below(kSectorCount)};
    query.end = query.begin + generate_length();
    query.layers.first = random.generate_below(kLayerCount);
    query.layers.last = query.layers.first + random.generate_below(kLayerCount);
    Sequences expected;
    for (LayerId other = query.layers.first; other <= query.layers.last; ++other) {
      expected.insert(model.lower_bound({other, query.begin}),
                      model.lower_bound({other, query.end}));
    }
    RunEntries entries;
    memtable.collect_entries(query, entries);
    Sequences actual;
    for (const RunEntry& source : entries) {
      ASSERT_TRUE(query.overlaps(source)) << "sequence " << sequence;
      const Entry part = source.entry.clip(query.begin, query.end);
      for (uint64_t sector = part.sector; sector < part.get_end(); ++sector) {
        ASSERT_TRUE(actual.try_emplace({source.layer, sector}, uint64_t{part.sequence}).second);
      }
    }
    ASSERT_EQ(actual, expected) << "sequence " << sequence;
  }
  const uint64_t leaf_count = memtable.get_leaf_count();
  ASSERT_GT(leaf_count, 1U);
  EXPECT_FALSE(memtable.free_leaves(leaf_count - 1));
  EXPECT_TRUE(memtable.free_leaves(1));
}

}  // namespace
}  // namespace flowdisk::store
