#include "sim/cluster/stored_data.h"

#include "placement/striping.h"

namespace flowdisk::sim {
namespace {

bool read_copy(SimCluster& cluster, SimDisk& disk, const ServerNode& server, uint64_t disk_offset,
               const Striping::Location& location) {
  if (!server.is_serving()) {
    return false;
  }
  Simulation& simulation = cluster.get_simulation();
  const auto result = std::make_shared<std::optional<Result<Buffer>>>();
  const_cast<BlockStore*>(server.get_role().get_store())
      ->read(location.group, disk.get_id(), location.range,
             [result](Result<Buffer> data) { *result = std::move(data); });
  if (!simulation.run_until([&] { return result->has_value(); }) || !result->value()) {
    return false;
  }
  const Buffer& data = *result->value();
  DiskHistory& history = disk.get_history();
  const uint32_t index =
      history.add_request(check::RequestType::kRead, {disk_offset, location.range.length});
  check::Request& request = history.record.requests[index];
  request.issued = simulation.get_elapsed();
  // No limit applies to this read.
  request.length = 0;
  history.complete_request(
      index, check::Outcome::kSuccess,
      (data.empty() ? Buffer::allocate_zeroed(location.range.length) : data).span());
  return true;
}

}  // namespace

std::vector<StoredSector> list_stored_sectors(const SimDevice& device) {
  std::vector<StoredSector> sectors;
  for (const uint64_t page_offset : device.list_page_offsets()) {
    const Buffer& page = device.get_durable_image().at(page_offset / kStorageAlignment);
    for (size_t offset = 0; offset < page.size(); offset += kSectorBytes) {
      if (const auto header = decode_stamp_header(page.data() + offset)) {
        sectors.push_back({page_offset + offset, header->sector * kSectorBytes});
      }
    }
  }
  return sectors;
}

void corrupt_sector(SimDevice& device, const StoredSector& sector) {
  device.flip_bit(sector.device_offset);
}

uint64_t read_every_copy(SimCluster& cluster, SimDisk& disk) {
  const PoolLayout& layout = cluster.get_options().layout;
  const Striping striping(disk.get_id(), layout.group_count, layout.stripe_bytes);
  uint64_t unreadable_count = 0;
  for (uint64_t offset = 0; offset < disk.get_size();) {
    const auto location = striping.locate_fragment({offset, disk.get_size() - offset});
    for (ServerId server = 0; server < cluster.get_servers().size(); ++server) {
      const pb::Member* member = find_member(cluster.get_map().groups(location.group), server);
      if (member != nullptr && member->state() == pb::Member::COMPLETE &&
          !read_copy(cluster, disk, cluster.get_server(server), offset, location)) {
        ++unreadable_count;
      }
    }
    offset += location.range.length;
  }
  return unreadable_count;
}

}  // namespace flowdisk::sim
