// Data that a rollback or a snapshot's deletion has left unreadable, while the servers still need
// many seconds to erase it.
#include <gmock/gmock.h>

#include "simulation/snapshot_pool.h"

namespace flowdisk::sim {
namespace {

using testing::ElementsAre;

class DiscardedData : public testing::Test {
 protected:
  DiscardedData() {
    SimDisk& deleted = pool.add_disk({.name = "deleted", .size_bytes = kMiB});
    EXPECT_TRUE(deleted.write_range({0, kMiB}));
    detach_disk(deleted);
    pool.send_request("DELETE", "disks/deleted");
  }

  uint64_t get_status_bytes(const std::string& key) { return pool.get_json("status").at(key); }

  /// Returns a disk of `share` of the free space, with the empty snapshot "vm@empty".
  SimDisk& add_vm(double share, bool reserves_space) {
    pool.run_for(3s);
    const uint64_t size_bytes =
        static_cast<uint64_t>(share * get_status_bytes("free_bytes") / 2) / kMiB * kMiB;
    SimDisk& disk =
        pool.add_disk({.name = "vm", .size_bytes = size_bytes, .reserve_space = reserves_space});
    pool.take_snapshot("vm@empty");
    return disk;
  }

  /// Writes all of `disk`, in so many extents that their erasure needs hundreds of commits.
  void write_small_extents(SimDisk& disk) {
    EXPECT_TRUE(disk.write_range({0, disk.get_size()}));
    disk.start_workload({.queue_depth = 128,
                         .write_share = 1,
                         .sizes = {{kSectorBytes}},
                         .alignment = 2 * kSectorBytes});
    pool.run_for(15s);
    disk.stop_workloads();
    pool.run_for(2s);
  }

  /// Takes it at once, as a fast writer would.
  void reserve_free_space(const std::string& name) {
    const uint64_t size_bytes = get_status_bytes("free_bytes") / 2 / kMiB * kMiB;
    pool.send_request("POST", "disks",
                      {{"name", name}, {"size_bytes", size_bytes}, {"reserve_space", true}});
  }

  void set_device_speed(double speed) {
    for (ServerNode* server : pool.get_servers()) {
      server->get_role().set_model_speed(speed);
    }
  }

  void detach_disk(SimDisk& disk) {
    disk.get_client().close();
    pool.detach_export(disk.get_name());
  }

  std::vector<std::string> list_deleted_disks() {
    return pool.list_values("deleted-disks", "name");
  }

  SnapshotPool pool{{.server_count = 2,
                     .host_count = 1,
                     .device_bytes = 64 * kMiB,
                     .server = {.device_model = DeviceModelConfig{.units_per_second = 20'000,
                                                                  .write_latency = 40ms}}}};
};

TEST_F(DiscardedData, RollbackOfReservedSpaceTakesNoRoomAndPurgesNothing) {
  SimDisk& vm = add_vm(0.7, true);
  write_small_extents(vm);
  detach_disk(vm);
  const uint64_t free_bytes = get_status_bytes("free_bytes");
  // The second rollback passes on the room that the first has not freed yet.
  for (int count = 0; count < 2; ++count) {
    pool.send_request("POST", "snapshots/vm@empty/rollback");
  }
  pool.run_for(4s);
  ASSERT_GT(get_status_bytes("used_bytes"), vm.get_size());
  for (int step = 0; step < 120; ++step) {
    // The forecast of the needed space follows the erasure by up to a second.
    ASSERT_GE(get_status_bytes("free_bytes"), free_bytes - vm.get_size() / 4) << step;
    pool.run_for(500ms);
  }
  EXPECT_EQ(get_status_bytes("reserved_bytes"), 2 * vm.get_size());
  EXPECT_THAT(list_deleted_disks(), ElementsAre("deleted"));
}

TEST_F(DiscardedData, OnlyReachableDataCausesAPurge) {
  SimDisk& vm = add_vm(0.7, false);
  write_small_extents(vm);
  detach_disk(vm);
  set_device_speed(0.2);
  pool.send_request("POST", "snapshots/vm@empty/rollback");
  pool.run_for(1500ms);
  reserve_free_space("first");
  pool.run_for(90s);
  EXPECT_THAT(list_deleted_disks(), ElementsAre("deleted"));
  reserve_free_space("second");
  pool.run_for(10s);
  EXPECT_THAT(list_deleted_disks(), ElementsAre());
}

TEST_F(DiscardedData, SlowErasureOfOverTenMinutesPurgesNothing) {
  SimDisk& vm = add_vm(0.7, false);
  write_small_extents(vm);
  detach_disk(vm);
  pool.send_request("POST", "snapshots/vm@empty/rollback");
  reserve_free_space("rest");
  set_device_speed(0.001);
  pool.run_for(11min);
  const uint64_t taken_bytes = get_status_bytes("used_bytes") + get_status_bytes("reserved_bytes");
  ASSERT_GT(taken_bytes, 9 * get_status_bytes("free_bytes"));
  EXPECT_THAT(list_deleted_disks(), ElementsAre("deleted"));
}

}  // namespace
}  // namespace flowdisk::sim
