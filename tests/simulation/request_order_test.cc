// Overlapping requests around the end of a connection.
#include "simulation/host_support.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using enum check::RequestType;
using testing::IsEmpty;

TEST(RequestOrder, ResentWriteDoesNotReplaceALaterWrite) {
  SimCluster cluster;
  DiskClient& client = cluster.add_disk({}).get_client();
  ASSERT_TRUE(client.execute_request(kWrite, {0, kMiB}));
  client.set_queue_depth(64);
  cluster.get_server(0).set_paused(true);
  // Of some writes, only the second sector needs the paused server.
  for (const auto& [type, sector_count] : {std::pair(kWrite, 2), {kRead, 1}, {kWrite, 1}}) {
    for (uint64_t stripe = 1; stripe < 12; ++stripe) {
      client.submit_request(
          type, {stripe * kMaxFragmentBytes - kSectorBytes, sector_count * kSectorBytes});
    }
    cluster.run_for(50ms);
  }
  cluster.get_host(0).restart();
  cluster.get_server(0).set_paused(false);
  ASSERT_TRUE(cluster.wait_until([&] { return client.is_idle(); }));
  ASSERT_TRUE(client.execute_request(kRead, {0, kMiB}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(RequestOrder, ResendsInTheOppositeOrderDoNotUndoALaterWrite) {
  SimCluster cluster;
  DiskClient& client = cluster.add_disk({}).get_client();
  ASSERT_TRUE(client.execute_request(kWrite, {0, kMiB}));
  client.set_queue_depth(64);
  client.set_resends_reversed(true);
  cluster.get_server(0).set_paused(true);
  for (uint64_t stripe = 1; stripe < 12; ++stripe) {
    const uint64_t offset = stripe * kMaxFragmentBytes - kSectorBytes;
    // Of some writes, only the second sector needs the paused server.
    client.submit_request(kWrite, {offset, 2 * kSectorBytes});
    cluster.run_for(10ms);
    client.submit_request(kRead, {offset, kSectorBytes}, [&client, offset](const auto& /*reply*/) {
      client.submit_request(kWrite, {offset, kSectorBytes});
    });
  }
  cluster.run_for(50ms);
  cluster.get_host(0).restart();
  cluster.get_server(0).set_paused(false);
  ASSERT_TRUE(cluster.wait_until([&] { return client.is_idle(); }));
  ASSERT_TRUE(client.execute_request(kRead, {0, kMiB}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(RequestOrder, ReadDoesNotOvertakeTheWriteOfACrashedClient) {
  SingleGroupCluster cluster;
  for (const ServerId server : {0, 1}) {
    SingleGroupCluster::delay_messages(cluster.get_server(server), &Message::is_write, 100ms);
  }
  cluster.start_write();
  DiskClient& crashed_client = cluster.disk.get_client();
  crashed_client.close();
  cluster.disk.connect_client("host-0", crashed_client.get_socket_path());
  EXPECT_TRUE(cluster.read_block());
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
