#include "sim/cluster/prefill.h"

namespace flowdisk::sim {
namespace {

/// Bounds the data that waits for a commit.
constexpr uint64_t kBatchBytes = 4 * kMiB;

BlockStore& get_mutable_store(ServerNode& server) {
  return *const_cast<BlockStore*>(server.get_role().get_store());
}

void put_extent(SimCluster& cluster, BlockStore& store, GroupId group, const Extent& extent,
                const Buffer& data) {
  const KeyRange range = create_key_range(group, extent.disk, extent.range);
  std::optional<Result<RangePin>> pin = store.try_pin_range(range, 1);
  if (!pin) {
    store.load_range(range, 1, [&](Result<RangePin> loaded) { pin = std::move(loaded); });
  }
  const auto is_ready = [&] { return pin && store.can_accept(ExtentKind::kData); };
  FLOWDISK_CHECK((is_ready() || cluster.get_simulation().run_until(is_ready)) && pin->has_value());
  store.raise_fence(extent.disk, extent.version.session);
  store.put(group, extent, data);
}

void wait_until_durable(SimCluster& cluster) {
  size_t pending_count = cluster.get_servers().size();
  for (ServerNode* server : cluster.get_servers()) {
    get_mutable_store(*server).wait_until_durable([&] { --pending_count; });
  }
  FLOWDISK_CHECK(cluster.get_simulation().run_until([&] { return pending_count == 0; }));
}

}  // namespace

void prefill_disk(SimCluster& cluster, const SimDisk& disk, const PrefillOptions& options) {
  FLOWDISK_CHECK(options.extent_count * options.stride_bytes <= disk.get_size());
  const Striping striping(cluster.get_map(), disk.get_placement());
  const Buffer zeros = Buffer::allocate_zeroed(options.extent_bytes);
  for (uint64_t index = 0; index < options.extent_count; ++index) {
    const auto [group, range] =
        striping.locate_fragment({index * options.stride_bytes, options.extent_bytes});
    const pb::Group state = cluster.get_map().groups(static_cast<int>(group));
    for (const pb::Member& member : state.members()) {
      // The session is older than that of any host.
      put_extent(cluster, get_mutable_store(cluster.get_server(member.server())), group,
                 {disk.get_id(), range, {{.nonce = 1}, index + 1}}, zeros);
    }
    if ((index + 1) * options.extent_bytes % kBatchBytes == 0) {
      wait_until_durable(cluster);
    }
  }
  wait_until_durable(cluster);
}

}  // namespace flowdisk::sim
