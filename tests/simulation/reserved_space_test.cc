// Disks with reserved space in a pool that other disks fill.
#include <gmock/gmock.h>

#include <ranges>

#include "placement/map_transitions.h"
#include "placement/pool_version.h"
#include "protocol/metadata_keys.h"
#include "sim/cluster/metadata_backup.h"
#include "simulation/snapshot_pool.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kPaymentBytes = 8 * kMiB;
constexpr ByteRange kPaymentRange{0, kPaymentBytes};

/// A payment disk with reserved space, and a thin disk that is larger than the pool.
class SpacePool : public SnapshotPool {
 public:
  explicit SpacePool(ClusterOptions options = {.device_bytes = 32 * kMiB})
      : SnapshotPool(std::move(options)) {}

  /// Writes new data to the thin disk until the pool has refused it for 3 s. Returns its bytes.
  uint64_t fill_pool() {
    constexpr uint64_t kStepBytes = 256 * kKiB;
    uint64_t byte_count = 0;
    for (int refusal_count = 0; refusal_count < 6;) {
      // A stripe of a full server must not end the fill of the others.
      int success_count = 0;
      for (int step = 0; step < 48; ++step, fill_offset_ += kStepBytes) {
        success_count += thin.write_range({fill_offset_, kStepBytes}) ? 1 : 0;
      }
      byte_count += success_count * kStepBytes;
      refusal_count = success_count > 0 ? 0 : refusal_count + 1;
      run_for(500ms);
    }
    return byte_count;
  }

  /// Writes every sector of `disk`, in part with unaligned requests at depth 16.
  void expect_whole_disk_writable(SimDisk& disk) {
    const auto first_index = std::ssize(disk.get_record().requests);
    disk.start_workload(
        {.write_share = 1, .sizes = {{1536}, {4 * kKiB}, {100 * kKiB}}, .alignment = kSectorBytes});
    run_for(1s);
    disk.stop_workloads();
    EXPECT_TRUE(disk.write_range({0, disk.get_size()}, 5s));
    EXPECT_EQ(std::ranges::count(disk.get_record().requests | std::views::drop(first_index),
                                 check::Outcome::kError, &check::Request::outcome),
              0);
  }

  uint64_t get_status_bytes(const std::string& key) {
    run_for(2s);
    return get_json("status").at(key);
  }

  /// Returns the size of a disk that takes `share` of the free space.
  uint64_t compute_disk_bytes(double share) {
    return static_cast<uint64_t>(share * get_status_bytes("free_bytes") / 2) / kMiB * kMiB;
  }

  /// The stores of the servers that are running hold no more than their capacity.
  void expect_data_within_capacity() {
    for (const auto& server : get_servers()) {
      if (server->is_serving()) {
        EXPECT_LE(server->get_role().get_store()->get_space_usage().get_used_share(), 1.02);
      }
    }
  }

  SimDisk& payments =
      add_disk({.name = "payments", .size_bytes = kPaymentBytes, .reserve_space = true});
  SimDisk& thin = add_disk({.name = "thin", .size_bytes = 16 * kGiB});

 private:
  uint64_t fill_offset_ = 0;
};

Json describe_reserved_disk(const std::string& name, uint64_t size_bytes) {
  return {{"name", name}, {"size_bytes", size_bytes}, {"reserve_space", true}};
}

auto is_space_refusal(const std::string& subject) {
  return AllOf(HasSubstr("cannot reserve the space of " + subject), HasSubstr("has room for"));
}

/// No room above the data limit can hide a reservation that is too small.
ClusterOptions omit_rebuild_reserve() {
  ClusterOptions options{.server_count = 2, .device_bytes = 32 * kMiB};
  options.server.has_rebuild_reserve = false;
  return options;
}

/// The number of servers, and the servers on each machine.
class ReservedSpaceLoss : public testing::TestWithParam<std::pair<uint32_t, uint32_t>> {};

TEST_P(ReservedSpaceLoss, HoldsWithoutManagersAndAfterTheLossOfAMachine) {
  const auto [server_count, servers_per_machine] = GetParam();
  SpacePool pool({.server_count = server_count,
                  .servers_per_machine = servers_per_machine,
                  .device_bytes = 32 * kMiB});
  crash_managers(pool);
  // The servers and the agent have only their stores, their state file and etcd.
  for (Node* node : std::initializer_list<Node*>{&pool.get_server(0), &pool.get_host(0)}) {
    node->restart();
    ASSERT_TRUE(pool.wait_until_replicated());
  }
  EXPECT_GT(pool.fill_pool(), 0);
  for (uint32_t server = 1; server <= servers_per_machine; ++server) {
    pool.get_server(server_count - server).crash();
  }
  pool.run_for(3s);
  pool.fill_pool();
  pool.expect_whole_disk_writable(pool.payments);
  ASSERT_TRUE(pool.wait_until_replicated());
  pool.expect_data_within_capacity();
  EXPECT_TRUE(pool.payments.read_range(kPaymentRange));
  EXPECT_TRUE(pool.payments.get_client().execute_request(check::RequestType::kTrim, kPaymentRange));
  EXPECT_THAT(pool.list_safety_violations(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, ReservedSpaceLoss,
                         testing::Values(std::pair(3, 1), std::pair(4, 2), std::pair(6, 2)));

TEST(ReservedSpace, HoldsBesideADeepQueueWithoutRoomForARebuild) {
  SpacePool pool(omit_rebuild_reserve());
  pool.thin.start_workload({.rate = 32, .batch_size = 16, .write_share = 1, .sizes = {{kMiB}}});
  pool.run_for(4s);
  pool.thin.stop_workloads();
  pool.expect_whole_disk_writable(pool.payments);
}

TEST(ReservedSpace, HoldsOnAServerThatReturnsWithABlankDevice) {
  SpacePool pool({.server_count = 3, .device_bytes = 32 * kMiB});
  ASSERT_TRUE(pool.payments.write_range({0, kPaymentBytes / 2}));
  pool.fill_pool();
  const uint64_t reserved_bytes = pool.get_status_bytes("reserved_bytes");
  pool.get_server(0).crash();
  pool.get_server(0).device.wipe();
  pool.get_server(0).start();
  pool.run_for(5s);
  ASSERT_TRUE(pool.wait_until_replicated());
  pool.run_for(40s);
  EXPECT_EQ(pool.get_status_bytes("reserved_bytes"), reserved_bytes);
  pool.fill_pool();
  pool.expect_whole_disk_writable(pool.payments);
  pool.expect_data_within_capacity();
}

class ReservedSpaceZeroing : public testing::TestWithParam<check::RequestType> {};

TEST_P(ReservedSpaceZeroing, OpensNoRoomForOtherDisks) {
  SpacePool pool(omit_rebuild_reserve());
  pool.fill_pool();
  pool.thin.start_workload(
      {.rate = 100, .write_share = 1, .sizes = {{64 * kKiB}}, .range = {8 * kGiB, kGiB}});
  const Json used_bytes = pool.get_json("disks/thin/space")["used_bytes"];
  for (int cycle = 0; cycle < 3; ++cycle) {
    ASSERT_TRUE(pool.payments.write_range(kPaymentRange));
    ASSERT_TRUE(pool.payments.get_client().execute_request(GetParam(), kPaymentRange));
    pool.run_for(1s);
  }
  EXPECT_EQ(pool.get_json("disks/thin/space")["used_bytes"], used_bytes);
}

INSTANTIATE_TEST_SUITE_P(, ReservedSpaceZeroing,
                         testing::Values(check::RequestType::kTrim, check::RequestType::kZero));

TEST(ReservedSpace, ASnapshotKeepsRoomToOverwriteAllThatItHolds) {
  SpacePool pool(omit_rebuild_reserve());
  ASSERT_TRUE(pool.payments.write_range(kPaymentRange));
  EXPECT_EQ(pool.get_status_bytes("reserved_bytes"), 0);
  pool.take_snapshot("payments@a");
  pool.fill_pool();
  EXPECT_EQ(pool.get_status_bytes("reserved_bytes"), 2 * kPaymentBytes);
  pool.expect_whole_disk_writable(pool.payments);
  pool.expect_data_within_capacity();

  pool.send_request("DELETE", "snapshots/payments@a");
  pool.run_for(3s);
  EXPECT_GT(pool.fill_pool(), kPaymentBytes * 3 / 4);
  pool.expect_whole_disk_writable(pool.payments);
}

TEST(ReservedSpace, ASnapshotThatDoesNotFitIsRefusedBeforeItFreezesALayer) {
  SpacePool pool(omit_rebuild_reserve());
  ASSERT_TRUE(pool.payments.write_range(kPaymentRange));
  pool.fill_pool();
  const uint64_t used_bytes = pool.get_status_bytes("used_bytes");
  EXPECT_THAT(pool.get_refusal("POST", "snapshots", {{"snapshots", {"payments@a"}}}),
              is_space_refusal(R"(disk "payments")"));
  ASSERT_TRUE(pool.payments.write_range(kPaymentRange));
  EXPECT_EQ(
      pool.get_server(0).get_role().get_store()->get_layer_bytes(0, pool.payments.get_id(), 1), 0);
  EXPECT_NEAR(pool.get_status_bytes("used_bytes"), used_bytes, kKiB);
  EXPECT_THAT(pool.get_json("snapshots")["items"], IsEmpty());
}

TEST(ReservedSpace, ALaterSnapshotNeedsRoomOnlyForTheChanges) {
  SpacePool pool(omit_rebuild_reserve());
  ASSERT_TRUE(pool.payments.write_range(kPaymentRange));
  pool.take_snapshot("payments@a");
  ASSERT_TRUE(pool.payments.write_range({0, kMiB}));
  pool.fill_pool();
  ASSERT_TRUE(pool.thin.get_client().execute_request(check::RequestType::kTrim, {0, 2 * kMiB}));
  pool.run_for(1s);
  pool.take_snapshot("payments@b");
  pool.fill_pool();
  pool.expect_whole_disk_writable(pool.payments);
  pool.expect_data_within_capacity();
}

TEST(ReservedSpace, ARollbackInAFullPoolKeepsTheReservation) {
  SpacePool pool(omit_rebuild_reserve());
  pool.send_request("POST", "disks", describe_reserved_disk("vm", 4 * kMiB));
  pool.write_text("vm", "abcd");
  pool.take_snapshot("vm@a");
  pool.write_text("vm", "efgh");
  pool.fill_pool();
  EXPECT_EQ(pool.send_request("POST", "snapshots/vm@a/rollback")["reserve_space"], true);
  EXPECT_EQ(pool.get_status_bytes("reserved_bytes"), 2 * (kPaymentBytes + 4 * kMiB));
  pool.write_text("vm", "ij");
  EXPECT_EQ(pool.read_text("vm"), "ijcd");
  EXPECT_THAT(
      pool.get_refusal("POST", "disks", {{"name", "c"}, {"from", "vm@a"}, {"reserve_space", true}}),
      is_space_refusal(R"(disk "c")"));
}

TEST(ReservedSpace, ARollbackToALargerSnapshotNeedsRoomForTheGrowth) {
  SpacePool pool(omit_rebuild_reserve());
  pool.send_request("POST", "disks", describe_reserved_disk("vm", 4 * kMiB));
  pool.take_snapshot("vm@small");
  pool.send_request("POST", "disks/vm/resize", {{"size_bytes", 6 * kMiB}});
  pool.take_snapshot("vm@large");
  pool.send_request("POST", "snapshots/vm@small/rollback");
  pool.send_request("POST", "disks", describe_reserved_disk("spare", 3 * kMiB));
  pool.fill_pool();
  EXPECT_THAT(pool.get_refusal("POST", "snapshots/vm@large/rollback"),
              is_space_refusal(R"(disk "vm")"));
  pool.send_request("DELETE", "disks/spare");
  pool.send_request("POST", "snapshots/vm@large/rollback");
  EXPECT_EQ(pool.get_status_bytes("reserved_bytes"), 2 * (kPaymentBytes + 6 * kMiB));
}

TEST(ReservedSpace, AdmissionCoversCreationGrowthAndRecovery) {
  SpacePool pool;
  EXPECT_EQ(pool.get_status_bytes("reserved_bytes"), 2 * kPaymentBytes);
  const uint64_t size_bytes = pool.compute_disk_bytes(0.6);
  const Json first = describe_reserved_disk("a", size_bytes);
  const Json second = describe_reserved_disk("b", size_bytes);
  EXPECT_THAT(pool.get_refusal("POST", "bulk/create", {{"disks", {first, second}}}),
              is_space_refusal("2 disks"));
  pool.send_request("POST", "disks", first);
  EXPECT_THAT(pool.get_refusal("POST", "disks", second), is_space_refusal(R"(disk "b")"));
  EXPECT_THAT(pool.get_refusal("POST", "disks/a/resize", {{"size_bytes", 2 * size_bytes}}),
              is_space_refusal(R"(disk "a")"));
  EXPECT_THAT(pool.get_refusal("PUT", "disks/thin/space", {{"reserve_space", true}}),
              is_space_refusal(R"(disk "thin")"));
  pool.send_request("POST", "disks/a/resize", {{"size_bytes", size_bytes + kMiB}});

  pool.send_request("DELETE", "disks/a");
  pool.send_request("POST", "disks", second);
  EXPECT_THAT(pool.get_refusal("POST", "deleted-disks/a/recover"), is_space_refusal(R"(disk "a")"));
  pool.send_request("PUT", "disks/b/space", {{"reserve_space", false}});
  EXPECT_EQ(pool.send_request("POST", "deleted-disks/a/recover")["reserve_space"], true);
  pool.send_request("DELETE", "disks/a");
  EXPECT_EQ(pool.send_request("POST", "deleted-disks/a/recover",
                              {{"release_space", true}})["reserve_space"],
            false);
  pool.send_request("DELETE", "disks/b", {{"purge", true}});
  EXPECT_EQ(pool.get_status_bytes("reserved_bytes"), 2 * kPaymentBytes);
}

TEST(ReservedSpace, ARefusedReservationOfManyDisksLeavesNoHold) {
  SpacePool pool;
  const uint64_t free_bytes = pool.get_status_bytes("free_bytes");
  Json disks;
  for (int index = 0; index < 1000; ++index) {
    disks.push_back(describe_reserved_disk(fmt::format("vm-{}", index), 64 * kKiB));
  }
  EXPECT_THAT(pool.get_refusal("POST", "bulk/create", {{"disks", disks}}),
              is_space_refusal("1000 disks"));
  EXPECT_EQ(pool.get_status_bytes("free_bytes"), free_bytes);
}

TEST(ReservedSpace, NewDataCannotTakeTheRoomBeforeTheReservationIsStored) {
  SpacePool pool(omit_rebuild_reserve());
  const uint64_t size_bytes = pool.compute_disk_bytes(0.6);
  // The servers hold the room, and the manager never learns of that.
  pool.get_manager(0).frame_filter = [](const Identity&, const Frame& frame) {
    pb::ControlMessage message;
    return frame.parse(message) && message.has_space_hold_reply() ? kDropFrame : kDeliverFrame;
  };
  const uint64_t free_bytes = pool.get_status_bytes("free_bytes");
  pool.start_request("disks", describe_reserved_disk("a", size_bytes));
  pool.run_for(100ms);
  pool.get_manager(0).crash();
  EXPECT_LT(pool.fill_pool(), free_bytes / 2 - size_bytes + kMiB);
  pool.run_for(60s);
  EXPECT_GT(pool.fill_pool(), size_bytes - kMiB);
}

TEST(ReservedSpace, AdmissionNamesAServerThatDoesNotAnswer) {
  SpacePool pool;
  pool.get_server(1).frame_filter = [](const Identity& peer, const Frame& frame) {
    pb::ControlMessage message;
    return peer.role == Role::kManager && frame.parse(message) && message.has_space_hold_request()
               ? kDropFrame
               : kDeliverFrame;
  };
  EXPECT_THAT(pool.get_refusal("POST", "disks", describe_reserved_disk("a", kMiB)),
              HasSubstr("have not answered within 2 s: server-1"));
  EXPECT_EQ(pool.get_status_bytes("reserved_bytes"), 2 * kPaymentBytes);
}

TEST(ReservedSpace, AWrittenDiskNeedsOnlyItsRestAndAReleaseFreesIt) {
  SpacePool pool(omit_rebuild_reserve());
  SimDisk& ledger = pool.add_disk({.name = "ledger", .size_bytes = 4 * kMiB});
  ASSERT_TRUE(ledger.write_range({0, ledger.get_size()}));
  pool.fill_pool();
  pool.send_request("PUT", "disks/ledger/space", {{"reserve_space", true}});
  ASSERT_TRUE(ledger.get_client().execute_request(check::RequestType::kTrim, {0, 4 * kMiB}));
  EXPECT_EQ(pool.fill_pool(), 0);
  pool.expect_whole_disk_writable(ledger);

  pool.send_request("PUT", "disks/payments/space", {{"reserve_space", false}});
  EXPECT_GT(pool.fill_pool(), kPaymentBytes * 3 / 4);
  EXPECT_FALSE(pool.payments.write_range(kPaymentRange));
}

TEST(ReservedSpace, AChangeIsRefusedWhileTheHostCannotLearnOfIt) {
  SpacePool pool;
  pool.get_host(0).set_paused(true);
  pool.run_for(5s);
  EXPECT_THAT(pool.get_refusal("PUT", "disks/payments/space", {{"reserve_space", false}}),
              HasSubstr("is not connected"));
}

TEST(ReservedSpace, NeedsAFinalizedUpgrade) {
  SnapshotPool pool;
  pool.create_disk("vm", "a");
  pb::ClusterMap map = advance_epoch(pool.get_map());
  map.set_pool_version(kThirdPoolVersion);
  ASSERT_TRUE(pool.get_metadata().commit_now(
      {.mutations = {{std::string(kMapKey), map.SerializeAsString()}}}));
  pool.run_for(2s);
  EXPECT_THAT(pool.get_refusal("POST", "disks", describe_reserved_disk("a", kMiB)),
              HasSubstr("upgrade finalize"));
  EXPECT_THAT(pool.get_refusal("PUT", "disks/vm/space", {{"reserve_space", true}}),
              HasSubstr("upgrade finalize"));
}

TEST(ReservedSpace, AMetadataRestoreKeepsThoseOfTheBackupAndOfTheAttachedDisks) {
  SpacePool pool;
  pool.send_request("POST", "disks", describe_reserved_disk("released", kMiB));
  SimDisk& ledger = pool.add_disk({.name = "ledger", .size_bytes = 2 * kMiB});
  const std::vector<MetadataEntry> backup = read_metadata(pool);
  pool.send_request("PUT", "disks/released/space", {{"reserve_space", false}});
  pool.send_request("POST", "disks", describe_reserved_disk("forgotten", 5 * kMiB));
  pool.send_request("PUT", "disks/ledger/space", {{"reserve_space", true}});
  SimDisk& later = pool.add_disk({.size_bytes = 4 * kMiB, .reserve_space = true});
  const pb::ClusterMap map = pool.get_map();
  crash_managers(pool);
  erase_metadata(pool);
  ASSERT_TRUE(restore_metadata(pool, backup, map));
  pool.get_manager(0).start();
  pool.run_for(6s);
  EXPECT_EQ(pool.get_status_bytes("reserved_bytes"),
            2 * (kPaymentBytes + kMiB + ledger.get_size() + later.get_size()));
}

}  // namespace
}  // namespace flowdisk::sim
