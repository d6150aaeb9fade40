#include "manager/catalog/catalog_keys.h"
#include "placement/pool_version.h"
#include "protocol/catalog.pb.h"
#include "protocol/metadata_keys.h"
#include "unit/manager/control_plane.h"

namespace flowdisk::sim {
namespace {

class Finalization : public ControlPlaneTest {
 protected:
  template <typename Record>
  Record read_record(std::string_view key) {
    Record record;
    EXPECT_TRUE(record.ParseFromString(cluster.get_metadata().find_entry(std::string(key))->value));
    return record;
  }
};

TEST_F(Finalization, ExcludesEarlierManagersNoLaterThanTheMap) {
  for (ManagerNode* manager : cluster.get_managers()) {
    manager->crash();
  }
  cluster.run_for(100ms);
  auto map = read_record<pb::ClusterMap>(kMapKey);
  map.set_epoch(map.epoch() + 1);
  map.set_pool_version(kThirdPoolVersion);
  map.set_format_version(1);
  auto leader = read_record<pb::LeaderRecord>(kLeaderKey);
  leader.set_format_version(kCatalogFormatVersion);
  ASSERT_TRUE(cluster.get_metadata().commit_now(
      {.mutations = {{std::string(kMapKey), map.SerializeAsString()},
                     {std::string(kLeaderKey), leader.SerializeAsString()}}}));
  cluster.get_manager(0).start();
  ASSERT_EQ(get_json("/v1/status")["upgrade_finalized"], false);
  ASSERT_EQ(read_record<pb::LeaderRecord>(kLeaderKey).format_version(), kCatalogFormatVersion);
  uint32_t format_version = 0;
  cluster.on_map_change = [&](const pb::ClusterMap&) {
    if (format_version == 0 && is_upgrade_finalized(cluster.get_map())) {
      format_version = read_record<pb::LeaderRecord>(kLeaderKey).format_version();
    }
  };
  send_request("POST", "/v1/upgrade/finalize", {{"force", true}});
  EXPECT_EQ(format_version, kMaxCatalogFormatVersion);
}

}  // namespace
}  // namespace flowdisk::sim
