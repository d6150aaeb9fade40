#include "server/layers/lacked_write.h"

#include "base/byte_ranges.h"
#include "server/layers/layer_overlay.h"
#include "server/requests/extent_merge.h"

namespace flowdisk {
namespace {

/// Returns the parts of `write` that `ExtentCollector` leaves in this store.
std::vector<ByteRange> list_visible_ranges(const ServerContext& context, GroupId group,
                                           const Extent& write) {
  const LayerId layer = get_layer(write.range);
  const uint32_t reading_layer =
      find_unreleased_layer(context.access.get_layers().get_table(write.disk), layer);
  if (reading_layer == layer) {
    return {write.range};
  }
  if (reading_layer > kMaxLayer) {
    return {};
  }
  const LayerSpan span{write.disk, static_cast<LayerId>(layer + 1),
                       static_cast<LayerId>(reading_layer)};
  LayerOverlay overlay(strip_layer(write.range));
  overlay.add_layers(list_extents(context.store, span.get_keys(group, strip_layer(write.range))));
  std::vector<ByteRange> ranges;
  for (const ByteRange gap : overlay.get_gaps()) {
    ranges.push_back(move_to_layer(gap, layer));
  }
  return ranges;
}

/// Returns the parts of `write` that read as data in its layer.
std::vector<ByteRange> list_data_ranges(const ServerContext& context, GroupId group,
                                        const Extent& write) {
  const LayerId layer = get_layer(write.range);
  const LayerSpans spans =
      list_visible_spans({write.disk, layer}, context.access.get_layers().create_view(write.disk));
  std::vector<ByteRange> ranges;
  for (const Extent& extent :
       list_visible_extents(context.store, group, spans, strip_layer(write.range))) {
    if (extent.kind != ExtentKind::kZero) {
      ranges.push_back(move_to_layer(extent.range, layer));
    }
  }
  return merge_ranges(std::move(ranges));
}

}  // namespace

std::vector<ByteRange> list_outdated_ranges(const ServerContext& context, GroupId group,
                                            const Extent& write) {
  const RangeList ranges =
      select_ranges(context.store, group, write.disk, write.range,
                    [&](const Extent& local) { return write.version > local.version; });
  return intersect_ranges({ranges.begin(), ranges.end()},
                          list_visible_ranges(context, group, write));
}

std::vector<ByteRange> list_lacked_ranges(const ServerContext& context, GroupId group,
                                          const Extent& write) {
  std::vector<ByteRange> ranges = list_outdated_ranges(context, group, write);
  // A complete member omits a tombstone where it reads as zeros.
  return write.kind == ExtentKind::kZero && !ranges.empty()
             ? intersect_ranges(ranges, list_data_ranges(context, group, write))
             : ranges;
}

}  // namespace flowdisk
