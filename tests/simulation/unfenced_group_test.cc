// A session cannot fence a group whose servers are all down.
#include "placement/merge.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

TEST(UnfencedGroup, ItsReadBlocksNoWriteToAnAvailableGroup) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({});
  DiskClient& client = disk.get_client();
  const ByteRange range{0, cluster.get_map().groups_size() * uint64_t{kMaxFragmentBytes}};
  ASSERT_TRUE(disk.write_range(range));
  cluster.run_for(2s);
  cluster.get_server(2).crash();
  cluster.get_server(3).crash();
  cluster.run_for(6s);
  cluster.get_host(0).restart();
  cluster.run_for(1s);
  const pb::ClusterMap map = cluster.get_map();
  const auto available_count = std::ranges::count_if(
      map.groups(), [&](const pb::Group& group) { return has_live_data(map, group); });
  ASSERT_LT(available_count, map.groups_size());
  client.set_queue_depth(map.groups_size() + 1);
  client.submit_request(check::RequestType::kRead, range);
  const auto success_count = std::make_shared<int>();
  for (uint64_t offset = 0; offset < range.end(); offset += kMaxFragmentBytes) {
    client.submit_request(check::RequestType::kWrite, {offset, kSectorBytes},
                          [success_count](const check::Request& reply) {
                            *success_count += reply.outcome == check::Outcome::kSuccess ? 1 : 0;
                          });
  }
  cluster.run_for(10s);
  EXPECT_EQ(*success_count, available_count);
}

}  // namespace
}  // namespace flowdisk::sim
