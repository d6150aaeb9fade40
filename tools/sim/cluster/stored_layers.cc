#include "sim/cluster/stored_layers.h"

#include <ranges>

#include "placement/striping.h"

namespace flowdisk::sim {
namespace {

std::vector<Extent> list_stored_extents(const ServerNode& server, const RangePin& pin) {
  std::vector<Extent> extents;
  server.get_role().get_store()->visit_layers(
      pin.range, [&](const Extent& extent) { extents.push_back(extent); });
  return extents;
}

/// `chain` has the nearest element first.
std::optional<Buffer> read_copy(SimCluster& cluster, const ServerNode& server,
                                const std::vector<DiskLayer>& chain,
                                const Striping::Location& location) {
  if (!server.is_serving()) {
    return std::nullopt;
  }
  const auto [group, range] = location;
  std::vector<RangePin> pins;
  std::vector<DiskLayer> sources(range.length / kSectorBytes, {chain[0].disk, 0});
  for (const auto [disk, layer] : std::views::reverse(chain)) {
    pins.push_back(
        server.inspect_range({group, {disk, range.offset}, {disk, range.end()}, 0, layer}));
    for (const Extent& extent : list_stored_extents(server, pins.back())) {
      std::fill_n(&sources[(strip_layer(extent.range).offset - range.offset) / kSectorBytes],
                  extent.range.length / kSectorBytes, DiskLayer{disk, get_layer(extent.range)});
    }
  }
  struct Progress {
    Buffer contents;
    size_t pending_count = 0;
    bool has_failed = false;
  };
  const auto progress = std::make_shared<Progress>(Buffer::allocate_zeroed(range.length));
  for (size_t start = 0, end = 0; start < sources.size(); start = end) {
    while (end < sources.size() && sources[end] == sources[start]) {
      ++end;
    }
    const ByteRange part{range.offset + start * kSectorBytes, (end - start) * kSectorBytes};
    ++progress->pending_count;
    const_cast<BlockStore*>(server.get_role().get_store())
        ->read(group, sources[start].disk, move_to_layer(part, sources[start].layer),
               [progress, start](const Result<Buffer>& data) {
                 --progress->pending_count;
                 progress->has_failed |= !data;
                 std::ranges::copy(data.value_or(Buffer()).span(),
                                   progress->contents.data() + start * kSectorBytes);
               });
  }
  const bool has_ended =
      cluster.get_simulation().run_until([&] { return progress->pending_count == 0; });
  return has_ended && !progress->has_failed ? std::optional(progress->contents) : std::nullopt;
}

bool is_complete_member(const SimCluster& cluster, GroupId group, ServerId server) {
  const pb::Member* member = find_member(cluster.get_map().groups(static_cast<int>(group)), server);
  return member != nullptr && member->state() == pb::Member::COMPLETE;
}

pb::LayerState read_layer_state(const ServerNode& server, DiskId disk) {
  pb::LayerState state;
  server.get_role().get_store()->visit_disk_labels([&](DiskId other, std::string_view label) {
    FLOWDISK_CHECK(other != disk || state.ParseFromString(std::string(label)));
  });
  state.clear_revoked_readers();
  return state;
}

bool is_garbage(const Extent& extent, std::span<const Extent> extents,
                const std::set<LayerId>& read_layers, uint32_t first_excused_layer) {
  const auto reader = read_layers.lower_bound(get_layer(extent.range));
  const auto hides_extent = [&](const Extent& other) {
    return get_layer(other.range) > get_layer(extent.range) && get_layer(other.range) <= *reader &&
           (!other.is_in_doubt || get_layer(other.range) < first_excused_layer) &&
           strip_layer(other.range).overlaps(strip_layer(extent.range));
  };
  return extent.kind != ExtentKind::kZero &&
         (reader == read_layers.end() || std::ranges::any_of(extents, hides_extent));
}

}  // namespace

uint64_t visit_every_copy(SimCluster& cluster, const SimDisk& disk, LayerId layer,
                          absl::FunctionRef<void(uint64_t, ByteSpan)> visitor) {
  const PoolLayout& layout = cluster.get_options().layout;
  const Striping striping(disk.get_placement_seed(), layout.group_count, layout.stripe_bytes);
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

std::string describe_garbage(SimCluster& cluster, DiskId disk, const std::set<LayerId>& read_layers,
                             bool is_detached) {
  for (ServerId server = 0; server < cluster.get_servers().size(); ++server) {
    const ServerNode& node = cluster.get_server(server);
    for (GroupId group = 0; std::cmp_less(group, cluster.get_map().groups_size()); ++group) {
      if (!node.is_serving() || !is_complete_member(cluster, group, server)) {
        continue;
      }
      const std::vector<Extent> extents =
          list_stored_extents(node, node.inspect_range({group, {disk, 0}, {disk, kMaxDiskBytes}}));
      const pb::LayerState state = read_layer_state(node, disk);
      const bool awaits_repair =
          is_detached || cluster.get_map().groups(static_cast<int>(group)).has_accepted_loss();
      for (const Extent& extent : extents) {
        if (is_garbage(extent, extents, read_layers,
                       awaits_repair ? state.top_layer() : UINT32_MAX)) {
          return fmt::format(
              "{} keeps garbage in group {}, disk {:x}, layer {}, offset {}, with the state {}",
              node.get_name(), group, disk, get_layer(extent.range),
              strip_layer(extent.range).offset, state.ShortDebugString());
        }
      }
    }
  }
  return "";
}

}  // namespace flowdisk::sim
