// The servers learn a disk's size from the manager, which must delay no write within the disk.
#include "simulation/snapshot_pool.h"

namespace flowdisk::sim {
namespace {

class DiskSize : public testing::Test {
 protected:
  DiskSize() {
    pool.create_disk("vm", "aaaa");
    pool.take_snapshot("vm@a");
    // A clone has the placement of its origin.
    pool.create_clone("clone", "vm@a");
    socket_path = pool.attach_export("clone");
    CharacterClient(pool, socket_path).write_text("cccc");
    pool.run_for(2s);
  }

  /// Returns the time that the writes of the last `kCharacterCount` blocks take.
  double measure_writes(size_t block_count) {
    BlockClient client(pool, socket_path);
    const double start_seconds = pool.get_seconds();
    for (size_t index = block_count - kCharacterCount; index < block_count; ++index) {
      EXPECT_TRUE(client.write_block(index, 'w'));
    }
    return pool.get_seconds() - start_seconds;
  }

  /// Returns the number of those writes' replies that ask for a retry.
  int count_refusals(size_t block_count) {
    int refusal_count = 0;
    pool.get_host(0).frame_filter = [&](const Identity&, const Frame& frame) {
      refusal_count += frame.type == MessageType::kIoReply &&
                       frame.decode<IoReply>()->status == IoStatus::kRetryLater;
      return kDeliverFrame;
    };
    measure_writes(block_count);
    pool.get_host(0).frame_filter = nullptr;
    return refusal_count;
  }

  /// Returns the new number of blocks.
  size_t grow_disk() {
    const uint64_t size_bytes =
        pool.get_json("disks/clone").at("size_bytes").get<uint64_t>() + 4 * kMiB;
    pool.send_request("POST", "disks/clone/resize", {{"size_bytes", size_bytes}});
    pool.run_for(50ms);
    return size_bytes / kCharacterBytes;
  }

  SnapshotPool pool{{.server_count = 2}};
  std::string socket_path;
};

TEST_F(DiskSize, NewRangeIsWritableAtOnce) {
  for (int resize_count = 0; resize_count < 3; ++resize_count) {
    EXPECT_LT(measure_writes(grow_disk()), 0.3);
  }
  EXPECT_GT(count_refusals(grow_disk()), 0);
}

TEST_F(DiskSize, NewRangeIsWritableWithoutAManager) {
  const size_t block_count = grow_disk();
  crash_managers(pool);
  EXPECT_EQ(count_refusals(kCharacterCount), 0);
  EXPECT_LT(measure_writes(block_count), 2.5);
  EXPECT_EQ(count_refusals(block_count), 0);
}

TEST_F(DiskSize, NewRangeIsWritableUnderAManagerThatIgnoresTheRequest) {
  pool.get_manager(0).frame_filter = [](const Identity&, const Frame& frame) {
    pb::ControlMessage message;
    return frame.parse(message) && message.has_disk_size_request() ? kDropFrame : kDeliverFrame;
  };
  EXPECT_LT(measure_writes(grow_disk()), 2.5);
  EXPECT_EQ(count_refusals(grow_disk()), 0);
}

}  // namespace
}  // namespace flowdisk::sim
