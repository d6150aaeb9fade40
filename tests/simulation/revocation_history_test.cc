// A server's start does not read the revocations that its store has (GROW-3).
#include <gmock/gmock.h>

#include "manager/catalog/catalog_keys.h"
#include "protocol/metadata_keys.h"
#include "server/requests/revocation_table.h"
#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

class RevocationHistory : public testing::Test {
 protected:
  /// The disk's id is `sequence`.
  void add_purge(uint64_t sequence) {
    pb::Revocation revocation;
    revocation.set_disk(sequence);
    revocation.set_is_deleted(true);
    ASSERT_TRUE(cluster.get_metadata().commit_now(
        {.mutations = {{make_key(kRevocationPrefix, sequence), revocation.SerializeAsString()}}}));
    purged_disks.push_back(sequence);
  }

  void add_purges(uint32_t leader_epoch, uint32_t count, uint32_t stride) {
    for (uint32_t index = 1; index <= count; ++index) {
      add_purge(make_revision(leader_epoch, index * stride));
    }
  }

  /// Returns the seconds from a start until the server serves.
  double measure_restart(ServerId id = 0) {
    ServerNode& node = cluster.get_server(id);
    node.crash();
    EXPECT_TRUE(cluster.wait_until([&] { return !cluster.get_map().servers(id).is_up(); }));
    cluster.run_for(5s);
    const double start_seconds = cluster.get_seconds();
    node.start();
    EXPECT_TRUE(cluster.wait_until([&] { return node.is_serving(); }));
    return cluster.get_seconds() - start_seconds;
  }

  size_t count_missing_purges() {
    return std::ranges::count_if(purged_disks, [&](DiskId disk) {
      return server.get_role().get_store()->get_revocation(disk) == StoredRevocation{};
    });
  }

  SimCluster cluster{{.server_count = 3, .metadata = {.latency = {50ms, 50ms}}}};
  ServerNode& server = cluster.get_server(0);
  std::vector<DiskId> purged_disks;
};

TEST_F(RevocationHistory, DoesNotDelayAStart) {
  // A second eviction of the same server would add a rejoin delay.
  const double initial_seconds = measure_restart(1);
  add_purges(2, 60'000, 64);
  cluster.run_for(15s);
  // All 59 pages would take 6 s.
  EXPECT_LT(measure_restart(), initial_seconds + 1);
  EXPECT_EQ(count_missing_purges(), 0U);
}

TEST_F(RevocationHistory, IsReadWholeAcrossGapsAndRestarts) {
  add_purges(2, 3000, 1);
  cluster.run_for(3s);
  server.crash();
  add_purge(make_revision(2, 3001));
  add_purges(3, 1024, 1000);
  add_purges(900, 2500, 2);
  measure_restart();
  cluster.run_for(3s);
  EXPECT_EQ(count_missing_purges(), 0U);
}

TEST_F(RevocationHistory, IsReadAgainAfterAMetadataRestore) {
  add_purges(5, 10, 1);
  cluster.run_for(3s);
  server.crash();
  // The restored backup has a revocation that the server has missed.
  add_purge(make_revision(4, 1));
  pb::ClusterMap map = cluster.get_map();
  map.set_epoch(map.epoch() + 1);
  map.set_restore_epoch(6);
  ASSERT_TRUE(cluster.get_metadata().commit_now(
      {.mutations = {{std::string(kMapKey), map.SerializeAsString()}}}));
  measure_restart();
  cluster.run_for(3s);
  EXPECT_EQ(count_missing_purges(), 0U);
}

}  // namespace
}  // namespace flowdisk::sim
