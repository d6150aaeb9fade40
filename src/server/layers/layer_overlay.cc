#include "server/layers/layer_overlay.h"

#include <algorithm>

namespace flowdisk {
namespace {

using Chain = google::protobuf::RepeatedPtrField<pb::SnapshotId>;

/// Adds the layers of `chain` that `other` lacks.
void add_exclusive_spans(const Chain& chain, const Chain& other, LayerSpans& spans) {
  for (const pb::SnapshotId& snapshot : chain) {
    const auto common = std::ranges::find(other, snapshot.disk(), &pb::SnapshotId::disk);
    const uint32_t first_layer = common == other.end() ? 0 : common->layer() + 1;
    if (first_layer <= snapshot.layer()) {
      spans.push_back({snapshot.disk(), static_cast<LayerId>(first_layer),
                       static_cast<LayerId>(snapshot.layer())});
    }
  }
}

}  // namespace

LayerSpans list_visible_spans(DiskLayer top, const pb::DiskView& view) {
  LayerSpans spans;
  if (!view.is_read_only()) {
    spans.push_back({top.disk, 0, top.layer});
  }
  for (const pb::SnapshotId& ancestor : view.ancestors()) {
    spans.push_back({ancestor.disk(), 0, static_cast<LayerId>(ancestor.layer())});
  }
  return spans;
}

LayerSpans list_changed_spans(const pb::DiskView& view) {
  LayerSpans spans;
  add_exclusive_spans(view.ancestors(), view.change_base(), spans);
  add_exclusive_spans(view.change_base(), view.ancestors(), spans);
  return spans;
}

void LayerOverlay::add_layers(std::span<const Extent> extents) {
  for (size_t end = extents.size(); end > 0 && has_gaps();) {
    size_t start = end - 1;
    while (start > 0 && get_layer(extents[start - 1].range) == get_layer(extents[start].range)) {
      --start;
    }
    add_layer(extents.subspan(start, end - start));
    end = start;
  }
}

void LayerOverlay::add_layer(std::span<const Extent> extents) {
  for (ByteRange gap : std::exchange(gaps_, {})) {
    for (; !extents.empty(); extents = extents.subspan(1)) {
      const ByteRange range = strip_layer(extents.front().range);
      if (range.overlaps(gap)) {
        const uint64_t start = std::max(range.offset, gap.offset);
        const uint64_t end = std::min(range.end(), gap.end());
        if (start > gap.offset) {
          gaps_.push_back({gap.offset, start - gap.offset});
        }
        Extent& part = visible_.emplace_back(extents.front());
        part.range = move_to_layer({start, end - start}, get_layer(part.range));
        gap = {end, gap.end() - end};
      }
      if (range.end() >= gap.end()) {
        break;
      }
    }
    if (gap.length > 0) {
      gaps_.push_back(gap);
    }
  }
}

ExtentList LayerOverlay::take_extents() {
  std::ranges::sort(visible_, {},
                    [](const Extent& extent) { return strip_layer(extent.range).offset; });
  return std::move(visible_);
}

ExtentList list_extents(const BlockStore& store, const KeyRange& keys) {
  ExtentList extents;
  store.visit_layers(keys, [&](const Extent& extent) { extents.push_back(extent); });
  return extents;
}

ExtentList list_visible_extents(const BlockStore& store, GroupId group, const LayerSpans& spans,
                                ByteRange range) {
  LayerOverlay overlay(range);
  for (size_t index = 0; index < spans.size() && overlay.has_gaps(); ++index) {
    overlay.add_layers(list_extents(store, spans[index].get_keys(group, range)));
  }
  return overlay.take_extents();
}

}  // namespace flowdisk
