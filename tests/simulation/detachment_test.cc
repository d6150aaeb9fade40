// A detachment that is not forced never ends an export that a client uses.
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;
using testing::HasSubstr;

class Detachment : public testing::Test {
 protected:
  Detachment() { EXPECT_TRUE(write_sector()); }

  bool write_sector() {
    return disk.get_client().execute_request(RequestType::kWrite, {0, kSectorBytes});
  }

  /// Returns the message of the refusal, or "detached".
  std::string try_detachment(const nlohmann::json& body = {}) {
    const ApiResult result = cluster.call_api("POST", "/v1/disks/vm/detach", body);
    EXPECT_THAT(result.status, testing::AnyOf(200, 409));
    return result.body.value("/error/message"_json_pointer, "detached");
  }

  nlohmann::json list_exports() {
    cluster.run_for(100ms);
    return call_api_checked(cluster, "GET", "/v1/disks/vm").at("exports");
  }

  bool is_export_usable() {
    return cluster.get_host(0).get_role().list_exports().exports(0).is_usable();
  }

  SimCluster cluster{{.manager_count = 2}};
  SimDisk& disk = cluster.add_disk({.name = "vm"});
};

TEST_F(Detachment, IsRefusedUntilTheClientHasClosed) {
  EXPECT_THAT(try_detachment(), HasSubstr("1 connected client on host \"host-0\""));
  EXPECT_TRUE(write_sector());
  disk.get_client().close();
  EXPECT_EQ(try_detachment(), "detached");
  EXPECT_TRUE(list_exports().empty());
}

TEST_F(Detachment, IsRefusedForAClientThatConnectedWithoutAManager) {
  const std::string socket_path = disk.get_client().get_socket_path();
  disk.get_client().close();
  EXPECT_EQ(list_exports()[0]["client_count"], 0);
  cluster.find_leader()->crash();
  disk.connect_client("host-0", socket_path);
  EXPECT_THAT(try_detachment(), HasSubstr("1 connected client"));
}

TEST_F(Detachment, NeedsForceWhileTheHostIsSilent) {
  disk.get_client().close();
  EXPECT_EQ(list_exports()[0]["client_count"], 0);
  cluster.get_host(0).set_paused(true);
  EXPECT_THAT(try_detachment(), HasSubstr("\"host-0\", which does not answer"));
  EXPECT_TRUE(list_exports()[0]["client_count"].is_null());
  EXPECT_EQ(try_detachment({{"force", true}}), "detached");
}

TEST_F(Detachment, WaitsForTheClientOfARestartedAgentForALimitedTime) {
  cluster.run_for(1s);
  cluster.get_host(0).crash();
  disk.get_client().close();
  cluster.get_host(0).start();
  EXPECT_THAT(try_detachment(), HasSubstr("1 connected client"));
  cluster.run_for(20s);
  EXPECT_EQ(try_detachment(), "detached");
}

TEST_F(Detachment, AcceptsNoClientUntilItsCommitIsDecided) {
  const std::string socket_path = disk.get_client().get_socket_path();
  disk.get_client().close();
  // The quorum is lost while the leader waits for the host's report.
  cluster.get_host(0).set_paused(true);
  cluster.call_api("POST", "/v1/disks/vm/detach", {}, 200ms);
  cluster.get_metadata().set_available(false);
  cluster.get_host(0).set_paused(false);
  cluster.run_for(500ms);
  EXPECT_FALSE(is_export_usable());
  disk.connect_client("host-0", socket_path);
  cluster.run_for(10s);
  EXPECT_FALSE(disk.get_client().is_connected());
  // The leader has stepped down, and its transaction never applies.
  cluster.get_metadata().set_available(true);
  EXPECT_TRUE(write_sector());
}

TEST_F(Detachment, LeavesTheExportUsableIfEtcdHasNoQuorum) {
  const std::string socket_path = disk.get_client().get_socket_path();
  disk.get_client().close();
  cluster.get_metadata().set_available(false);
  cluster.call_api("POST", "/v1/disks/vm/detach", {}, 500ms);
  cluster.run_for(10s);
  EXPECT_TRUE(is_export_usable());
  disk.connect_client("host-0", socket_path);
  EXPECT_TRUE(write_sector());
  cluster.get_metadata().set_available(true);
  cluster.run_for(10s);
  EXPECT_TRUE(write_sector());
}

TEST_F(Detachment, ConsidersOnlyTheSelectedExportOfAMigration) {
  const std::string standby_socket = start_migration(cluster, "vm", 1);
  const nlohmann::json exports = list_exports();
  ASSERT_EQ(exports.size(), 2U);
  EXPECT_EQ(exports[0]["client_count"], 1);
  EXPECT_EQ(exports[1]["client_count"], 0);
  EXPECT_EQ(get_socket_path(exports[1]), standby_socket);
  EXPECT_THAT(try_detachment({{"host", "host-0"}}), HasSubstr("1 connected client"));
  EXPECT_EQ(try_detachment({{"host", "host-1"}}), "detached");
  EXPECT_TRUE(write_sector());
}

}  // namespace
}  // namespace flowdisk::sim
