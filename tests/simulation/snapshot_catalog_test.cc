// Snapshots, clones and rollbacks with the other operations of the catalog.
#include <deque>
#include <list>

#include "manager/catalog/catalog_keys.h"
#include "manager/catalog/event_log.h"
#include "manager/peers/handover_window.h"
#include "placement/map_transitions.h"
#include "placement/pool_version.h"
#include "protocol/layer_table.h"
#include "protocol/metadata_keys.h"
#include "sim/cluster/metadata_backup.h"
#include "simulation/snapshot_pool.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// "vm" has the snapshots "a" and "b", and "clone" starts from "a". They hold 9 blocks.
class SnapshotFamily : public testing::Test {
 protected:
  SnapshotFamily() {
    pool.create_disk("vm", "aaaa");
    pool.take_snapshot("vm@a");
    pool.write_text("vm", "bb");
    pool.take_snapshot("vm@b");
    pool.write_text("vm", "v.v");
    pool.create_clone("clone", "vm@a");
    pool.write_text("clone", "...c");
  }

  SnapshotPool pool;
};

TEST_F(SnapshotFamily, DeletionFreesExactlyWhatNothingElseHolds) {
  EXPECT_EQ(pool.count_stored_blocks(), 9);
  pool.send_request("DELETE", "snapshots/vm@a");
  EXPECT_EQ(pool.count_stored_blocks(), 9);
  pool.send_request("DELETE", "snapshots/vm@b");
  EXPECT_EQ(pool.count_stored_blocks(), 8);
  EXPECT_EQ(pool.read_text("clone"), "aaac");
  pool.send_request("DELETE", "disks/clone", {{"purge", true}});
  EXPECT_EQ(pool.count_stored_blocks(), 4);
  EXPECT_EQ(pool.read_text("vm"), "vbva");
}

TEST_F(SnapshotFamily, ClonesOutliveTheirParentsUnderAnotherLeader) {
  pool.take_snapshot("clone@c");
  pool.create_clone("grandchild", "clone@c");
  EXPECT_EQ(pool.read_text("clone@c"), "aaac");
  for (const std::string name : {"vm", "clone"}) {
    pool.send_request("DELETE", "disks/" + name, {{"purge", true}});
  }
  pool.find_leader()->crash();
  pool.run_for(5s);
  EXPECT_EQ(pool.count_stored_blocks(), 5);
  EXPECT_EQ(pool.read_text("grandchild"), "aaac");
  pool.send_request("DELETE", "disks/grandchild", {{"purge", true}});
  EXPECT_EQ(pool.count_stored_blocks(), 0);
  EXPECT_EQ(pool.count_keys(kRetiredDiskPrefix) + pool.count_keys(kSnapshotPrefix), 0);
  // One for each purged disk, and none for a reader.
  EXPECT_EQ(pool.count_keys(kRevocationPrefix), 3);
}

TEST_F(SnapshotFamily, RollbackKeepsThePolicyAndTheLaterSnapshots) {
  pool.send_request("PUT", "disks/vm/policy", {{"reservation", 100}, {"limit", 900}});
  pool.send_request("POST", "disks/vm/resize", {{"size_bytes", kGiB}});
  pool.attach_export("vm");
  EXPECT_THAT(pool.get_refusal("POST", "snapshots/vm@a/rollback"), HasSubstr("detach it first"));
  pool.detach_export("vm");
  const Json disk = pool.send_request("POST", "snapshots/vm@a/rollback");
  EXPECT_EQ((Json{disk["size_bytes"], disk["limit"], disk["origin"]}), (Json{kMiB, 900, "vm@a"}));
  EXPECT_EQ(pool.get_json("status")["reserved_iops"], 100);
  EXPECT_EQ(pool.read_text("vm"), "aaaa");
  pool.write_text("vm", "r");
  pool.take_snapshot("vm@r");
  pool.send_request("POST", "snapshots/vm@b/rollback");
  EXPECT_EQ(pool.read_text("vm"), "bbaa");
  EXPECT_EQ(pool.read_text("vm@r"), "raaa");
  EXPECT_THAT(pool.list_values("snapshots?disk=vm", "name"), ElementsAre("a", "b", "r"));
  EXPECT_EQ(pool.count_stored_blocks(), 8);
  pool.send_request("DELETE", "disks/vm", {{"purge", true}});
  EXPECT_EQ(pool.count_stored_blocks(), 5);
}

TEST_F(SnapshotFamily, DeletedDiskReturnsWithItsSnapshotsAndItsOrigin) {
  pool.attach_export("vm@b");
  EXPECT_THAT(pool.get_refusal("DELETE", "disks/vm"), HasSubstr("detach it first"));
  pool.detach_export("vm@b");
  pool.send_request("DELETE", "disks/clone");
  pool.send_request("DELETE", "snapshots/vm@a");
  pool.send_request("DELETE", "disks/vm");
  pool.create_disk("vm", "n");
  EXPECT_THAT(pool.list_values("snapshots", "snapshot"), IsEmpty());
  pool.run_for(3s);
  pool.send_request("POST", "deleted-disks/vm/recover", {{"name", "old"}});
  pool.send_request("POST", "deleted-disks/clone/recover");
  EXPECT_EQ(pool.read_text("old@b"), "bbaa");
  EXPECT_EQ(pool.read_text("clone"), "aaac");
}

TEST_F(SnapshotFamily, ReadersAreFlowsUnderTheirOwnPolicy) {
  pool.send_request("POST", "policies",
                    {{"name", "backups"}, {"type", "aggregated"}, {"limit", 400}});
  std::list<CharacterClient> readers;
  for (const std::string host : {"host-0", "host-1"}) {
    const Json body{{"host", host}, {"policy", "backups"}};
    const Json attached = pool.send_request("POST", "snapshots/vm@b/attach", body);
    EXPECT_EQ(readers.emplace_back(pool, get_socket_path(attached)).read_text(), "bbaa");
  }
  std::deque<Time> window;
  size_t max_read_count = 0;
  std::function<void(CharacterClient&)> read_next = [&](CharacterClient& reader) {
    reader.start_read(0, [&] {
      window.push_back(pool.get_simulation().now());
      while (window.front() <= window.back() - 5s) {
        window.pop_front();
      }
      max_read_count = std::max(max_read_count, window.size());
      read_next(reader);
    });
  };
  std::ranges::for_each(readers, read_next);
  pool.run_for(12s);
  EXPECT_THAT(max_read_count * kCharacterBytes / kUnitBytes,
              testing::AllOf(testing::Le(5 * 400), testing::Gt(5 * 360)));
  const Json flows = pool.get_json("flows")["items"];
  ASSERT_EQ(flows.size(), 2);
  EXPECT_EQ((Json{flows[1]["name"], flows[1]["disk"]}), (Json{"vm@b@host-1", "vm@b"}));
  EXPECT_EQ(pool.get_json("status")["disk_count"], 2);
  EXPECT_THAT(pool.get_refusal("POST", "disks/vm@b@host-1/resize", {{"size_bytes", kGiB}}),
              HasSubstr("only a snapshot's name"));
  EXPECT_THAT(
      pool.get_refusal("POST", "snapshots/vm@b/attach", {{"host", "host-0"}, {"since", "a"}}),
      HasSubstr("detach it first"));
  EXPECT_THAT(pool.list_values("events?type=snapshot_attached", "client"),
              ElementsAre("admin", "admin"));
}

TEST_F(SnapshotFamily, InvalidEntryRefusesTheWholeRequest) {
  for (const auto& [name, text] :
       std::map<std::string, std::string>{{"vm@a", "already exists"},
                                          {"missing@a", "does not exist"},
                                          {"clone@y", "twice"},
                                          {"vm", "DISK@NAME"},
                                          {"vm@a@b", "NAME of"}}) {
    EXPECT_THAT(pool.get_refusal("POST", "snapshots", {{"snapshots", {"clone@x", name}}}),
                HasSubstr(text));
  }
  EXPECT_THAT(
      pool.get_refusal("POST", "disks", {{"name", "x"}, {"from", "vm@a"}, {"size_bytes", 512}}),
      HasSubstr("below the size"));
  const Json page = pool.get_json("snapshots?limit=1");
  EXPECT_THAT(pool.list_values("snapshots?after=" + page.at("next").get<std::string>(), "snapshot"),
              ElementsAre("vm@b"));
}

TEST_F(SnapshotFamily, UsedBytesCoverTheSnapshotsAndExcludeTheOrigin) {
  const auto count_blocks = [&](const std::string& name) {
    return pool.get_json("disks/" + name + "/space").at("used_bytes").get<double>() /
           kCharacterBytes;
  };
  EXPECT_EQ(count_blocks("vm"), 8);
  EXPECT_EQ(count_blocks("clone"), 1);
  pool.send_request("POST", "snapshots/vm@a/rollback");
  pool.write_text("vm", "r");
  pool.get_server(0).crash();
  pool.run_for(10s);
  EXPECT_EQ(count_blocks("vm"), 7);
}

TEST_F(SnapshotFamily, SerialSurvivesARollbackAndADeletionAndIsNotInherited) {
  pool.send_request("POST", "disks", {{"name", "a"}, {"from", "vm@a"}, {"serial", "volume-1"}});
  pool.take_snapshot("a@s");
  pool.send_request("POST", "snapshots/a@s/rollback");
  pool.send_request("DELETE", "disks/a");
  pool.send_request("POST", "deleted-disks/a/recover");
  EXPECT_EQ(pool.get_json("disks/a").at("serial"), "volume-1");
  pool.create_clone("b", "a@s");
  EXPECT_EQ(pool.get_json("disks/b").at("serial"), nullptr);
  for (const std::string& serial : {std::string(21, 'x'), std::string("a b"), std::string()}) {
    EXPECT_THAT(
        pool.get_refusal("POST", "disks", {{"name", "c"}, {"from", "vm@a"}, {"serial", serial}}),
        HasSubstr("serial must"));
  }
}

TEST_F(SnapshotFamily, HookCannotAttachAClone) {
  pool.create_clone("unused", "vm@a");
  std::optional<ApiResponse> response;
  pool.find_leader()->get_role().handle_request(
      {.method = "POST",
       .path = "/v1/disks/unused/attach",
       .body = R"({"host": "host-1"})",
       .role = Role::kHook,
       .client_name = "host-1"},
      [&](ApiResponse result) { response = std::move(result); });
  ASSERT_TRUE(pool.wait_until([&] { return response.has_value(); }));
  EXPECT_EQ(response->status, 403) << response->body;
}

/// Returns the size of what etcd, the agents and the stores keep, apart from data, events and one
/// fixed key that appears some seconds after the first detachment.
std::vector<size_t> measure_records(SnapshotPool& pool) {
  pool.run_for(5s);
  std::vector<size_t> sizes{
      pool.count_keys("") - pool.count_keys(kEventPrefix) - pool.count_keys(kClosedHandoversKey),
      pool.get_host(1).state_file.contents.size()};
  for (ServerNode* server : pool.get_servers()) {
    sizes.push_back(0);
    server->get_role().get_store()->visit_fences([&](DiskId, Session) { ++sizes.back(); });
  }
  return sizes;
}

TEST_F(SnapshotFamily, NightlyBackupsLeaveNoRecord) {
  const auto run_night = [&](int night) {
    pool.write_text("vm", "n");
    const std::string name = fmt::format("vm@{}", night);
    pool.take_snapshot(name);
    EXPECT_EQ(pool.read_text(name) + pool.read_text("vm@a"), "nbvaaaaa");
    pool.send_request("DELETE", "snapshots/" + name);
  };
  run_night(0);
  const std::vector<size_t> sizes = measure_records(pool);
  const uint64_t block_count = pool.count_stored_blocks();
  for (int night = 1; night < 365; ++night) {
    run_night(night);
  }
  EXPECT_EQ(measure_records(pool), sizes);
  EXPECT_EQ(pool.count_stored_blocks(), block_count);
}

TEST_F(SnapshotFamily, ReaderOfASilentHostIsRevokedUntilTheSnapshotEnds) {
  const std::vector<size_t> sizes = measure_records(pool);
  pool.take_snapshot("vm@c");
  std::optional<CharacterClient> reader(std::in_place, pool, pool.attach_export("vm@c", "host-1"));
  EXPECT_EQ(reader->read_text(), "vbva");
  for (ManagerNode* manager : pool.get_managers()) {
    pool.get_network().block_both_ways({"host-1", manager->get_name()});
  }
  pool.send_request("POST", "snapshots/vm@c/detach", {{"host", "host-1"}, {"force", true}});
  pool.run_for(2s);
  EXPECT_EQ(reader->read_block(0), "");
  reader.reset();
  pool.get_network().heal_all();
  pool.send_request("DELETE", "snapshots/vm@c");
  pool.run_for(10s);
  EXPECT_EQ(measure_records(pool).front(), sizes.front());
}

// The counterpart of QOS-24, in which the backup reads the guest's own export.
TEST(SnapshotReader, SpendsNoneOfTheGuestsReservationInAStorm) {
  SnapshotPool pool({.server_count = 2});
  SimDisk& guest = pool.add_disk({.name = "vm", .reservation = 1500});
  ASSERT_TRUE(guest.write_range({0, guest.get_size()}));
  pool.take_snapshot("vm@a");
  for (int index = 0; index < 4; ++index) {
    SimDisk& disk = pool.add_disk({.host = 1});
    ASSERT_TRUE(disk.write_range({0, kMiB}));
    disk.start_workload({.write_share = 0, .sizes = {{64 * kKiB}}, .range = {0, kMiB}});
  }
  const std::string socket = pool.attach_export("vm@a");
  std::list<CharacterClient> readers;
  int read_count = 0;
  std::function<void(CharacterClient&)> read_next = [&](CharacterClient& reader) {
    reader.start_read(++read_count % 256, [&] { read_next(reader); });
  };
  for (int index = 0; index < 8; ++index) {
    read_next(readers.emplace_back(pool, socket));
  }
  guest.start_workload({.queue_depth = 64, .write_share = 0});
  pool.run_for(3s);
  read_count = 0;
  EXPECT_GT(measure_rate(pool, guest, 5s), 0.95 * 1500);
  // The reader gets at least half of an equal share of the remaining 2,500 units per second.
  EXPECT_GT(read_count * kCharacterBytes / kUnitBytes, 5 * 2500 / 5 / 2);
}

TEST(SlowSnapshotEvents, DisplaceNoOtherChange) {
  constexpr size_t kDiskCount = 1000;
  SnapshotPool pool;
  Json disks = Json::array();
  for (size_t index = 0; index < kDiskCount; ++index) {
    disks.push_back({{"name", std::to_string(index)}, {"size_bytes", kMiB}});
  }
  pool.send_request("POST", "bulk/create", {{"disks", disks}});
  for (size_t night = 0; night <= kMaxChangeEventCount / kDiskCount; ++night) {
    Json names = Json::array();
    for (size_t index = 0; index < kDiskCount; ++index) {
      names.push_back(fmt::format("{}@{}", index, night));
    }
    pool.send_request("POST", "snapshots", {{"snapshots", names}});
  }
  EXPECT_EQ(pool.list_values("events?type=disk_created&limit=5000", "disk").size(), kDiskCount);
}

TEST(SnapshotsAndSerials, NeedAFinalizedUpgrade) {
  SnapshotPool pool;
  pool.create_disk("vm", "a");
  pb::ClusterMap map = advance_epoch(pool.get_map());
  map.set_pool_version(kThirdPoolVersion);
  ASSERT_TRUE(pool.get_metadata().commit_now(
      {.mutations = {{std::string(kMapKey), map.SerializeAsString()}}}));
  pool.run_for(2s);
  EXPECT_THAT(pool.get_refusal("POST", "snapshots", {{"snapshots", {"vm@a"}}}),
              HasSubstr("upgrade finalize"));
  EXPECT_THAT(
      pool.get_refusal("POST", "disks", {{"name", "x"}, {"size_bytes", kMiB}, {"serial", "x"}}),
      HasSubstr("upgrade finalize"));
  pool.send_request("POST", "upgrade/finalize");
  pool.take_snapshot("vm@a");
}

/// Two deleted disks each hold a third of the pool, and a new disk fills the rest.
class PurgerWithSnapshots : public testing::Test {
 protected:
  PurgerWithSnapshots() {
    pool.run_for(2s);
    third_bytes = pool.get_json("status").at("free_bytes").get<uint64_t>() / 6 / kCharacterBytes *
                  kCharacterBytes;
    for (const std::string name : {"first", "second"}) {
      SimDisk& disk = pool.add_disk({.name = name, .size_bytes = kGiB});
      EXPECT_TRUE(disk.write_range({0, third_bytes}));
      disk.get_client().close();
      pool.detach_export(name);
    }
    pool.take_snapshot("first@s");
  }

  /// Returns the deleted disks that remain.
  std::vector<std::string> delete_disks_and_fill_pool() {
    for (const std::string name : {"first", "second"}) {
      pool.send_request("DELETE", "disks/" + name);
      pool.run_for(2s);
    }
    SimDisk& disk = pool.add_disk({.name = "new", .size_bytes = kGiB, .limit = 100});
    EXPECT_TRUE(
        disk.write_range({0, third_bytes + third_bytes / 4 / kCharacterBytes * kCharacterBytes}));
    pool.run_for(20s);
    return pool.list_values("deleted-disks", "name");
  }

  SnapshotPool pool{{.device_bytes = 32 * kMiB}};
  uint64_t third_bytes = 0;
};

TEST_F(PurgerWithSnapshots, KeepsTheOriginOfACloneAndPurgesTheNextDisk) {
  pool.create_clone("clone", "first@s");
  EXPECT_THAT(delete_disks_and_fill_pool(), ElementsAre("first"));
}

TEST_F(PurgerWithSnapshots, CountsTheDataFromBeforeARollback) {
  pool.send_request("POST", "snapshots/first@s/rollback");
  EXPECT_THAT(delete_disks_and_fill_pool(), ElementsAre("second"));
}

TEST(SnapshotLimits, DeepestCloneIsReadableAndHasNoClones) {
  SnapshotPool pool;
  pool.create_disk("0", "ab");
  pool.take_snapshot("0@s");
  for (int depth = 1; depth < kMaxAncestorCount; ++depth) {
    pool.create_clone(std::to_string(depth), fmt::format("{}@s", depth - 1));
    pool.take_snapshot(fmt::format("{}@s", depth));
  }
  const std::string deepest = fmt::format("{}@s", kMaxAncestorCount - 1);
  EXPECT_EQ(pool.read_text(deepest), "ab..");
  EXPECT_THAT(pool.get_refusal("POST", "disks", {{"name", "x"}, {"from", deepest}}),
              HasSubstr("maximum of 63"));
}

}  // namespace
}  // namespace flowdisk::sim
