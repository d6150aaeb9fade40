#include "sim/cluster/stored_data.h"

#include <ranges>

#include "placement/striping.h"
#include "protocol/layer_table.h"
#include "store/format.h"
#include "store/index/page_file.h"
#include "store/index/run_node.h"

namespace flowdisk::sim {
namespace {

BlockStore& get_store(const ServerNode& server) {
  return const_cast<BlockStore&>(*server.get_role().get_store());
}

pb::LayerState find_layer_state(const BlockStore& store, DiskId disk) {
  pb::LayerState state;
  store.visit_disk_labels([&](DiskId other, std::string_view label) {
    FLOWDISK_CHECK(other != disk || state.ParseFromString(std::string(label)));
  });
  return state;
}

/// Runs the simulation until `start` has called its argument. Returns nothing on an error.
template <typename Value, typename Function>
std::optional<Value> await_result(SimCluster& cluster, const ServerNode& server, Function start) {
  const auto result = std::make_shared<std::optional<Result<Value>>>();
  if (!server.is_serving()) {
    return std::nullopt;
  }
  start([result](Result<Value> value) { *result = std::move(value); });
  return cluster.get_simulation().run_until([&] { return result->has_value(); }) &&
                 result->value() && server.is_serving()
             ? std::optional(std::move(*result->value()))
             : std::nullopt;
}

std::optional<RangePin> load_range(SimCluster& cluster, const ServerNode& server,
                                   const KeyRange& keys) {
  return await_result<RangePin>(cluster, server, [&](auto on_done) {
    get_store(server).load_range(keys, kMaxPinExtentCount, std::move(on_done));
  });
}

/// It resolves the layers sector by sector, independently of the servers' code.
std::optional<Buffer> read_copy(SimCluster& cluster, const ServerNode& server,
                                const std::vector<DiskLayer>& chain,
                                const Striping::Location& location) {
  const auto [group, range] = location;
  std::vector<RangePin> pins;
  for (const auto [disk, layer] : std::views::reverse(chain)) {
    const auto pin =
        load_range(cluster, server, {group, {disk, range.offset}, {disk, range.end()}, 0, layer});
    if (!pin) {
      return std::nullopt;
    }
    pins.push_back(*pin);
  }
  std::vector<DiskLayer> sources(range.length / kSectorBytes, {chain[0].disk, 0});
  for (const RangePin& pin : pins) {
    get_store(server).visit_layers(pin.range, [&](const Extent& extent) {
      std::fill_n(&sources[(strip_layer(extent.range).offset - range.offset) / kSectorBytes],
                  extent.range.length / kSectorBytes,
                  DiskLayer{extent.disk, get_layer(extent.range)});
    });
  }
  Buffer contents = Buffer::allocate_zeroed(range.length);
  for (size_t start = 0, end = 0; start < sources.size(); start = end) {
    while (end < sources.size() && sources[end] == sources[start]) {
      ++end;
    }
    const ByteRange part{range.offset + start * kSectorBytes, (end - start) * kSectorBytes};
    const auto data = await_result<Buffer>(cluster, server, [&](auto on_done) {
      get_store(server).read(group, sources[start].disk, move_to_layer(part, sources[start].layer),
                             std::move(on_done));
    });
    if (!data) {
      return std::nullopt;
    }
    std::ranges::copy(data->span(), contents.data() + start * kSectorBytes);
  }
  return contents;
}

/// `extents` are those of one disk, in the order (layer, offset).
const Extent* find_garbage(const std::vector<Extent>& extents, const pb::LayerTable& table) {
  const auto garbage = std::ranges::find_if(extents, [&](const Extent& extent) {
    const uint32_t last_layer = find_unreleased_layer(table, get_layer(extent.range));
    const auto hides_extent = [&](const Extent& other) {
      return get_layer(other.range) > get_layer(extent.range) &&
             get_layer(other.range) <= last_layer && !other.is_in_doubt &&
             strip_layer(other.range).overlaps(strip_layer(extent.range));
    };
    return extent.kind != ExtentKind::kZero &&
           (last_layer > kMaxLayer || std::ranges::any_of(extents, hides_extent));
  });
  return garbage != extents.end() ? &*garbage : nullptr;
}

std::string describe_garbage(SimCluster& cluster, const ServerNode& server, GroupId group,
                             DiskId disk) {
  const pb::LayerTable table = find_layer_state(get_store(server), disk).table();
  for (KeyRange keys{group, {disk, 0}, {disk, kMaxDiskBytes}};
       !table.released().empty() && keys.start < keys.end;) {
    const std::optional<RangePin> pin = load_range(cluster, server, keys);
    if (!pin) {
      break;
    }
    std::vector<Extent> extents;
    get_store(server).visit_layers(pin->range,
                                   [&](const Extent& extent) { extents.push_back(extent); });
    if (const Extent* garbage = find_garbage(extents, table)) {
      return fmt::format("{} keeps garbage in group {}, disk {:x}, layer {}, offset {}",
                         server.get_name(), group, disk, get_layer(garbage->range),
                         strip_layer(garbage->range).offset);
    }
    keys.start = pin->range.end;
  }
  return "";
}

bool is_complete_member(const SimCluster& cluster, GroupId group, ServerId server) {
  const pb::Member* member = find_member(cluster.get_map().groups(static_cast<int>(group)), server);
  return member != nullptr && member->state() == pb::Member::COMPLETE;
}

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
  return list_stored_sectors(device).front().device_offset - kStorageAlignment;
}

std::vector<ByteRange> list_log_tail(const SimDevice& device) {
  using namespace store;
  Result<Superblock> superblock = decode_superblock(device.read_now(0, kPageBytes).span());
  if (!superblock) {
    superblock = decode_superblock(device.read_now(kPageBytes, kPageBytes).span());
  }
  CommitHeader last;
  for (const auto& [page_index, page] : device.get_durable_image()) {
    const auto header =
        decode_commit_header(page.span(), page_index * kPageBytes, superblock.value());
    if (header && header->position.sequence > last.position.sequence) {
      last = *header;
    }
  }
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
    FLOWDISK_CHECK(visit_records(records->span(), superblock->geometry, add_blocks).has_value());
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

uint64_t visit_every_copy(SimCluster& cluster, const SimDisk& disk, LayerId layer,
                          absl::FunctionRef<void(uint64_t, ByteSpan)> visitor) {
  const Striping striping(cluster.get_map(), disk.get_placement());
  std::vector<DiskLayer> chain{{disk.get_id(), layer}};
  std::ranges::copy(disk.ancestors, std::back_inserter(chain));
  uint64_t unreadable_count = 0;
  for (uint64_t offset = 0; offset < disk.get_size();) {
    const auto location = striping.locate_fragment({offset, disk.get_size() - offset});
    for (ServerId server = 0; server < cluster.get_servers().size(); ++server) {
      if (!is_complete_member(cluster, location.group, server)) {
        continue;
      }
      if (const auto data = read_copy(cluster, cluster.get_server(server), chain, location)) {
        visitor(offset, data->span());
      } else {
        ++unreadable_count;
      }
    }
    offset += location.range.length;
  }
  return unreadable_count;
}

std::string describe_garbage(SimCluster& cluster) {
  for (ServerId server = 0; server < cluster.get_servers().size(); ++server) {
    const ServerNode& node = cluster.get_server(server);
    for (GroupId group = 0; std::cmp_less(group, cluster.get_map().groups_size()); ++group) {
      for (const auto& disk : cluster.get_disks()) {
        if (!node.is_serving() || !is_complete_member(cluster, group, server)) {
          continue;
        }
        if (std::string garbage = describe_garbage(cluster, node, group, disk->get_id());
            !garbage.empty()) {
          return garbage;
        }
      }
    }
  }
  return "";
}

}  // namespace flowdisk::sim
