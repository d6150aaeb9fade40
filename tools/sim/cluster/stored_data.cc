#include "sim/cluster/stored_data.h"

#include "sim/cluster/last_commit.h"
#include "sim/cluster/stored_layers.h"
#include "store/index/page_file.h"
#include "store/index/run_node.h"

namespace flowdisk::sim {
namespace {

std::optional<StoredSector> decode_stored_sector(const std::byte* sector, uint64_t device_offset) {
  const std::optional<StampHeader> header = decode_stamp_header(sector);
  if (!header) {
    return std::nullopt;
  }
  return StoredSector{device_offset, header->sector * kSectorBytes, header->disk_key,
                      static_cast<check::SectorValue>(header->value)};
}

}  // namespace

std::optional<StoredSector> read_stored_sector(const SimDevice& device, uint64_t device_offset) {
  return decode_stored_sector(device.read_now(device_offset, kSectorBytes).data(), device_offset);
}

std::vector<StoredSector> list_stored_sectors(const SimDevice& device) {
  std::vector<StoredSector> sectors;
  for (const uint64_t page_offset : device.list_page_offsets()) {
    const Buffer& page = device.get_durable_image().at(page_offset / kStorageAlignment);
    for (size_t offset = 0; offset < page.size(); offset += kSectorBytes) {
      if (const auto sector = decode_stored_sector(page.data() + offset, page_offset + offset)) {
        sectors.push_back(*sector);
      }
    }
  }
  return sectors;
}

uint64_t find_first_commit(const SimDevice& device) {
  const uint64_t offset = list_stored_sectors(device).front().device_offset - kStorageAlignment;
  const store::Superblock superblock = read_superblock(device);
  const auto header = store::decode_commit_header(device.read_now(offset, store::kPageBytes).span(),
                                                  offset, superblock);
  return header && header->position.sequence >= superblock.replay_start.sequence
             ? offset
             : superblock.replay_start.offset;
}

void set_commit_unreadable(SimDevice& device, uint64_t offset, bool is_unreadable) {
  const auto header =
      store::load_value<store::CommitHeader>(device.read_now(offset, store::kPageBytes).span());
  device.set_unreadable(offset, is_unreadable);
  device.set_unreadable(offset + store::get_commit_bytes(header.data_bytes, header.record_bytes),
                        is_unreadable);
}

std::vector<ByteRange> list_log_tail(const SimDevice& device) {
  using namespace store;
  const CommitHeader last = find_last_header(device);
  const ByteRange commit{last.position.offset,
                         get_commit_bytes(last.data_bytes, last.record_bytes)};
  std::vector<ByteRange> ranges{
      {commit.offset, sizeof(last) + std::min<uint64_t>(last.record_bytes, kInlineRecordBytes)},
      {commit.offset, get_commit_bytes_with_parity(last.data_bytes, last.record_bytes)}};
  const auto add_blocks = [&](const RecordHeader& header, ByteSpan payload) {
    for (size_t offset = 0; header.type == RecordType::kEntries && offset < payload.size();
         offset += sizeof(Entry)) {
      if (const auto entry = load_value<Entry>(payload, offset); entry.has_data()) {
        ranges.push_back(entry.get_block());
      }
    }
  };
  if (const auto records =
          extract_records(last, device.read_now(commit.offset, commit.length).span())) {
    FLOWDISK_CHECK(
        visit_records(records->span(), read_superblock(device).geometry, add_blocks).has_value());
  }
  if (!read_mirror_area(device).decode_writes(last.position.sequence).empty()) {
    ranges.push_back(
        {get_mirror_slot(read_superblock(device).geometry, last.position.sequence).offset,
         get_mirror_bytes(/*write_count=*/1, commit.length)});
  }
  return ranges;
}

std::vector<uint64_t> list_index_nodes(const SimDevice& device) {
  std::vector<uint64_t> offsets = device.list_page_offsets();
  std::erase_if(offsets, [&](uint64_t offset) {
    return !store::decode_node(device.read_now(offset, store::kPagePayloadBytes).span(), UINT32_MAX,
                               {});
  });
  return offsets;
}

void corrupt_sector(SimDevice& device, const StoredSector& sector) {
  device.flip_bit(sector.device_offset);
}

uint64_t read_every_copy(SimCluster& cluster, SimDisk& disk) {
  return visit_every_copy(cluster, disk, kMaxLayer, [&](uint64_t offset, ByteSpan data) {
    DiskHistory& history = disk.get_history();
    // No limit applies to a read without a length.
    const uint32_t index = history.add_request(check::RequestType::kRead, {offset, 0});
    history.record.requests[index].issued = cluster.get_simulation().get_elapsed();
    history.complete_request(index, check::Outcome::kSuccess, data);
  });
}

}  // namespace flowdisk::sim
