// The detachment of a snapshot revokes the host's token.
#include "manager/catalog/catalog_keys.h"
#include "protocol/metadata_keys.h"
#include "sim/cluster/metadata_backup.h"
#include "simulation/snapshot_pool.h"

namespace flowdisk::sim {
namespace {

class ReaderRevocation : public testing::Test {
 protected:
  ReaderRevocation() {
    pool.create_disk("vm", "aaaa");
    pool.take_snapshot("vm@a");
  }

  /// Host 1 reports that it has no client, and then ignores the detachment.
  void expect_no_read_after_detachment() {
    const std::string socket_path = pool.attach_export("vm@a", "host-1");
    EXPECT_EQ(CharacterClient(pool, socket_path).read_text(), "aaaa");
    pool.run_for(2s);
    pool.get_host(1).frame_filter = [](const Identity&, const Frame& frame) {
      pb::ControlMessage message;
      return frame.type == MessageType::kControl && frame.parse(message) &&
                     message.has_attachment_update()
                 ? kDropFrame
                 : kDeliverFrame;
    };
    pool.detach_export("vm@a", "host-1");
    pool.run_for(2s);
    EXPECT_EQ(CharacterClient(pool, socket_path).read_block(0), "");
    pool.get_host(1).frame_filter = nullptr;
    pool.get_host(1).restart();
    pool.run_for(2s);
  }

  size_t count_records() {
    return pool.count_keys(kRetiredDiskPrefix) + pool.count_keys(kRevocationPrefix);
  }

  SnapshotPool pool;
};

TEST_F(ReaderRevocation, EndsEachAttachmentOfOneHost) {
  CharacterClient other_reader(pool, pool.attach_export("vm@a", "host-0"));
  for (int attachment_count = 0; attachment_count < 3; ++attachment_count) {
    expect_no_read_after_detachment();
    EXPECT_EQ(other_reader.read_text(), "aaaa");
  }
}

TEST_F(ReaderRevocation, KeepsOneRecordUntilTheSnapshotEnds) {
  const size_t record_count = count_records();
  for (int attachment_count = 0; attachment_count < 20; ++attachment_count) {
    EXPECT_EQ(pool.read_text("vm@a"), "aaaa");
    EXPECT_EQ(count_records(), record_count + 2);
  }
  pool.send_request("DELETE", "snapshots/vm@a");
  pool.run_for(5s);
  EXPECT_EQ(count_records(), record_count);
}

TEST_F(ReaderRevocation, RefusesNoAttachmentAfterAMetadataRestore) {
  EXPECT_EQ(pool.read_text("vm@a"), "aaaa");
  pool.attach_export("vm@a");
  const std::vector<MetadataEntry> backup = read_metadata(pool);
  for (int attachment_count = 0; attachment_count < 10; ++attachment_count) {
    EXPECT_EQ(pool.read_text("vm@a"), "aaaa");
  }
  pool.run_for(3s);
  // The agent forgets the attachments that it has released.
  pool.get_host(0).state_file = {};
  pool.get_host(0).restart();
  const pb::ClusterMap map = pool.get_map();
  erase_metadata(pool);
  ASSERT_TRUE(restore_metadata(pool, backup, map));
  pool.run_for(15s);
  for (int attachment_count = 0; attachment_count < 3; ++attachment_count) {
    EXPECT_EQ(pool.read_text("vm@a"), "aaaa");
    pool.run_for(2s);
  }
  expect_no_read_after_detachment();
}

}  // namespace
}  // namespace flowdisk::sim
