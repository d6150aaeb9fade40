// A server refuses the store of another server or pool, and writes nothing to it.
#include "server/membership/store_owner.h"

#include <gmock/gmock.h>

#include "sim/cluster/stored_data.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr ByteRange kWholeDisk{0, 3 * kMiB};

class StoreOwner : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(disk.write_range(kWholeDisk));
    for (ServerNode* server : cluster.get_servers()) {
      server->crash(CrashKind::kPowerLoss);
      images.push_back(server->device.get_durable_image());
    }
  }

  void expect_complete_recovery() {
    cluster.get_metadata().set_available(true);
    for (size_t index = 0; index < images.size(); ++index) {
      ServerNode& server = cluster.get_server(index);
      if (!server.is_serving()) {
        server.crash();
        server.device.restore_image(images[index]);
        server.start();
      }
    }
    ASSERT_TRUE(cluster.wait_until_replicated());
    EXPECT_TRUE(disk.read_range(kWholeDisk));
    expect_intact_copies(cluster);
  }

  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.size_bytes = kWholeDisk.length});
  std::vector<DeviceImage> images;
};

TEST_P(StoreOwner, RotatedDevicesAreRefusedUnchanged) {
  cluster.get_metadata().set_available(GetParam());
  for (size_t index = 0; index < 3; ++index) {
    ServerNode& server = cluster.get_server(index);
    server.device.restore_image(images[(index + 1) % 3]);
    const uint64_t write_count = server.device.get_counters().write_count;
    server.start();
    cluster.run_for(5s);
    EXPECT_THAT(
        server.get_fatal_errors(),
        ElementsAre(
            Field(&Error::message,
                  AllOf(HasSubstr(fmt::format("device of server 'server-{}'", index)),
                        HasSubstr(fmt::format("store of server 'server-{}'", (index + 1) % 3))))));
    EXPECT_EQ(server.device.get_counters().write_count, write_count);
  }
  expect_complete_recovery();
}

INSTANTIATE_TEST_SUITE_P(WithEtcd, StoreOwner, testing::Bool());

// Otherwise the log would ask the operator to erase the other server's store.
TEST_F(StoreOwner, ADamagedStoreOfAnotherServerIsReportedAsSuch) {
  ServerNode& server = cluster.get_server(0);
  server.device.restore_image(images[1]);
  set_commit_unreadable(server.device, find_first_commit(server.device));
  server.start();
  cluster.run_for(5s);
  EXPECT_THAT(server.get_fatal_errors(),
              ElementsAre(Field(&Error::message, HasSubstr("store of server 'server-1'"))));
}

TEST_F(StoreOwner, AStoreOfAnotherPoolIsLeftUnchanged) {
  DeviceImage foreign_image;
  {
    SimCluster other_pool({.seed = 2});
    other_pool.run_for(2s);
    foreign_image = other_pool.get_server(0).device.get_durable_image();
  }
  ServerNode& server = cluster.get_server(0);
  server.device.restore_image(foreign_image);
  const uint64_t write_count = server.device.get_counters().write_count;
  server.start();
  cluster.run_for(20s);
  EXPECT_FALSE(server.is_serving());
  EXPECT_EQ(server.device.get_counters().write_count, write_count);
  EXPECT_THAT(server.get_fatal_errors(), IsEmpty());
  expect_complete_recovery();
}

pb::ClusterMap create_map_with_store(ServerId server, uint64_t store_id) {
  pb::ClusterMap map = create_cluster_map(7, {}, {{"a", {"a:1"}}, {"b", {"b:1"}}}).value();
  map.mutable_servers(server)->set_store_id(store_id);
  return map;
}

TEST(StoreOwnerCheck, AStoreWithoutALabelBelongsToTheServerThatJoinedWithIt) {
  const pb::ClusterMap map = create_map_with_store(0, 11);
  EXPECT_TRUE(check_store_server("a", 11, {}, map));
  EXPECT_FALSE(check_store_server("b", 11, {}, map));
  EXPECT_TRUE(check_store_server("b", 13, {}, map));
}

TEST(StoreOwnerCheck, AStoreThatTwoServersHaveUsedBelongsToTheLaterOne) {
  pb::ClusterMap map = create_map_with_store(0, 11);
  map.mutable_servers(1)->set_store_id(11);
  map.mutable_servers(1)->set_durable_position(5);
  EXPECT_FALSE(check_store_server("a", 11, map.SerializeAsString(), std::nullopt));
  EXPECT_TRUE(check_store_server("b", 11, map.SerializeAsString(), std::nullopt));
}

TEST(StoreOwnerCheck, ARemovedServersStoreIsRefused) {
  pb::ClusterMap map = create_map_with_store(0, 11);
  const std::string label = map.SerializeAsString();
  map.mutable_servers(0)->set_mode(pb::ServerEntry::REMOVED);
  EXPECT_THAT(check_store_server("a", 11, label, map).error().message, HasSubstr("was removed"));
}

}  // namespace
}  // namespace flowdisk::sim
