// NBD connections that the socket holder keeps across crashes of their agent.
#include "sim/seeds/seed_run.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using enum check::RequestType;
using testing::IsEmpty;

/// Crashes the agent under overlapping writes and a reader on another connection. Returns the
/// number of connections that the clients have opened.
uint32_t crash_agent_under_load(SimCluster& cluster) {
  Random random(1);
  SimDisk& disk = cluster.add_disk({});
  DiskClient& writer = disk.get_client();
  writer.set_resends_reversed(true);
  EXPECT_TRUE(writer.execute_request(kWrite, {0, 64 * kKiB}));
  DiskClient& reader = disk.connect_reader(writer.get_socket_path());
  for (int round = 0; round < 40; ++round) {
    for (int count = 0; count < 8; ++count) {
      const ByteRange range{random.generate_below(4) * kSectorBytes,
                            random.generate_between(1, 64) * kSectorBytes};
      writer.submit_request(count % 4 == 3 ? kRead : kWrite, range);
      reader.submit_request(kRead, range);
    }
    cluster.run_for(random.generate_duration({0ms, round % 2 == 0 ? 10ms : 400ms}));
    cluster.get_host(0).restart();
  }
  EXPECT_TRUE(cluster.wait_until([&] { return writer.is_idle() && reader.is_idle(); }));
  EXPECT_TRUE(reader.execute_request(kRead, {0, 64 * kKiB}));
  return disk.get_history().connection_count;
}

TEST(NbdRestart, ClientsNeverReconnectAndEachWriteAppliesOnce) {
  SimCluster cluster({.network = {.retains_streams = true}});
  EXPECT_EQ(crash_agent_under_load(cluster), 2);
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(NbdRestart, SeedsWithASocketHolderPass) {
  for (uint64_t seed = kFirstRetentionSeed + 1; seed < kFirstRetentionSeed + 20; seed += 2) {
    EXPECT_THAT(run_seed(seed).violations, IsEmpty()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace flowdisk::sim
