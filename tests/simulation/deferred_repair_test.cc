// A write in doubt whose sectors no member can read when the next owner starts.
#include <gmock/gmock.h>

#include "sim/cluster/stored_data.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

constexpr ByteRange kBlock = SingleGroupCluster::kBlock;

class UnreadableWriteInDoubt : public testing::Test {
 protected:
  /// Affects `kBlock`, with its retained versions.
  void set_unreadable(std::initializer_list<ServerId> servers) {
    for (const ServerId server : servers) {
      SimDevice& device = cluster.get_server(server).device;
      for (const StoredSector& sector : list_stored_sectors(device)) {
        if (sector.disk_offset < kBlock.end()) {
          pages.emplace_back(&device, sector.device_offset);
          device.set_unreadable(sector.device_offset);
        }
      }
    }
  }

  void end_errors() {
    for (const auto& [device, offset] : std::exchange(pages, {})) {
      device->set_unreadable(offset, false);
    }
  }

  /// The copies then differ, and the new owner's repair has failed on both.
  void start_with_different_copies() {
    cluster.leave_write_in_doubt(0);
    cluster.get_server(1).frame_filter = nullptr;
    set_unreadable({0, 1});
    cluster.move_disk();
    cluster.run_for(20s);
    EXPECT_FALSE(cluster.read_block());
    EXPECT_EQ(cluster.disk.get_record().requests.back().error_number, EIO);
  }

  void TearDown() override {
    end_errors();
    EXPECT_THAT(cluster.heal_and_list_violations(), testing::IsEmpty());
  }

  SingleGroupCluster cluster;
  std::vector<std::pair<SimDevice*, uint64_t>> pages;
};

TEST_F(UnreadableWriteInDoubt, HasOneValueOnceItIsReadable) {
  start_with_different_copies();
  end_errors();
  for (int count = 0; count < 16; ++count) {
    cluster.disk.get_client().submit_request(check::RequestType::kRead, kBlock);
  }
  EXPECT_TRUE(cluster.read_block());
  cluster.crash_and_evict(0);
  EXPECT_TRUE(cluster.read_block());
}

TEST_F(UnreadableWriteInDoubt, IsRepairedWithoutAClientRead) {
  start_with_different_copies();
  end_errors();
  cluster.run_for(5s);
  EXPECT_EQ(read_every_copy(cluster, cluster.disk), 0U);
  EXPECT_EQ(read_every_copy(cluster, cluster.disk), 0U);
}

TEST_F(UnreadableWriteInDoubt, NeverReplacesAConcurrentWrite) {
  start_with_different_copies();
  end_errors();
  for (uint64_t offset = 0; offset < kBlock.end(); offset += kSectorBytes) {
    cluster.disk.get_client().submit_request(check::RequestType::kRead, {offset, kSectorBytes});
    cluster.run_for(offset / kSectorBytes * 50us);
    EXPECT_TRUE(cluster.disk.write_range({offset, kSectorBytes}));
  }
}

TEST_F(UnreadableWriteInDoubt, HoldsUpOnlyItsOwnReadsWhileThePartnerIsDown) {
  constexpr ByteRange kOtherBlock{2 * kUnitBytes, kUnitBytes};
  SingleGroupCluster::delay_messages(cluster.get_server(1), &Message::is_write);
  cluster.start_write(kOtherBlock);
  cluster.leave_write_in_doubt(0);
  set_unreadable({0});
  cluster.crash_and_evict(1);
  cluster.move_disk();
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 10s));
  EXPECT_TRUE(cluster.disk.write_range(kBlock, 10s));
  EXPECT_TRUE(cluster.read_block());
}

}  // namespace
}  // namespace flowdisk::sim
