#include "server/layers/request_layers.h"

#include "server/device/index_access.h"
#include "server/layers/extent_page.h"

namespace flowdisk {

RequestLayers::RequestLayers(AccessControl& access, const IoRequest& request)
    : group_(request.group), is_read_(request.operation == Operation::kRead) {
  const DiskLayer top{request.disk, get_layer(request.offset)};
  if (top.layer > 0) {
    first_owned_layer_ =
        find_lowest_hidden_layer(access.get_layers().get_table(top.disk), top.layer);
  }
  if (request.operation == Operation::kWrite) {
    spans_.push_back({top.disk, first_owned_layer_, top.layer});
    return;
  }
  const pb::DiskView& view = access.get_view(top.disk);
  has_lower_layers_ = top.layer > 0 || !view.ancestors().empty();
  spans_ = lists_changes(request) ? list_changed_spans(view) : list_visible_spans(top, view);
}

bool RequestLayers::pin_cached_spans(BlockStore& store, ByteRange& range) {
  while (pins_.size() < spans_.size()) {
    const PinRequest request = create_pin_request(range);
    if (std::optional<RangePin> pin = store.try_pin_range(request.range, request.extent_count)) {
      add_pin(std::move(*pin), range);
    } else if (is_read_ && do_pinned_spans_cover(store, range)) {
      spans_.resize(pins_.size());
    } else {
      return false;
    }
  }
  return true;
}

bool RequestLayers::do_pinned_spans_cover(const BlockStore& store, ByteRange range) const {
  LayerOverlay overlay(strip_layer(range));
  for (const RangePin& pin : pins_) {
    overlay.add_layers(list_extents(store, pin.range));
  }
  return !overlay.has_gaps();
}

void RequestLayers::add_pin(RangePin pin, ByteRange& range) {
  range = clip_to_pin(range, pin);
  pins_.push_back(std::move(pin));
}

PinRequest RequestLayers::create_pin_request(ByteRange range) const {
  return {spans_[pins_.size()].get_keys(group_, strip_layer(range)), kMaxPinExtentCount};
}

RequestLayers::ReadParts RequestLayers::list_read_parts(const BlockStore& store,
                                                        ByteRange range) const {
  ReadParts parts;
  if (has_lower_layers_) {
    for (const Extent& extent : list_visible_extents(store, group_, spans_, strip_layer(range))) {
      if (!parts.empty() && parts.back().disk == extent.disk &&
          get_layer(parts.back().range) == get_layer(extent.range)) {
        parts.back().range.length = extent.range.end() - parts.back().range.offset;
      } else {
        parts.push_back({group_, extent.disk, extent.range});
      }
    }
  }
  if (parts.empty()) {
    parts.push_back({group_, spans_[0].disk, move_to_layer(range, spans_[0].last_layer)});
  }
  return parts;
}

ExtentList RequestLayers::list_visible_page(const BlockStore& store, ByteRange& range,
                                            size_t max_count) const {
  std::vector<ExtentPage> pages;
  for (const LayerSpan& span : spans_) {
    pages.push_back(list_extent_page(store, span.get_keys(group_, strip_layer(range)), max_count));
    range.length = pages.back().end.offset - strip_layer(range).offset;
  }
  LayerOverlay overlay(strip_layer(range));
  for (const ExtentPage& page : pages) {
    overlay.add_layers(page.extents);
  }
  return overlay.take_extents();
}

ByteRange RequestLayers::find_allocated_range(const BlockStore& store, ByteRange& range) const {
  ByteRange hull;
  const auto add_extent = [&](const Extent& extent) {
    if (extent.kind != ExtentKind::kZero) {
      const ByteRange part = move_to_layer(extent.range, get_layer(range));
      hull.offset = hull.length == 0 ? part.offset : hull.offset;
      hull.length = part.end() - hull.offset;
    }
    return true;
  };
  if (has_lower_layers_) {
    std::ranges::for_each(list_visible_page(store, range, kMaxPinExtentCount), add_extent);
  } else {
    store.visit_extents(group_, {spans_[0].disk, range.offset}, {spans_[0].disk, range.end()},
                        add_extent);
  }
  return hull;
}

bool RequestLayers::may_hide_released_extent(const BlockStore& store, const LayerRegistry& registry,
                                             ByteRange range) const {
  const LayerId layer = get_layer(range);
  if (layer == 0) {
    return false;
  }
  const DiskId disk = spans_[0].disk;
  const LayerSpan released{disk, find_lowest_hidden_layer(registry.get_table(disk), layer),
                           static_cast<LayerId>(layer - 1)};
  // The pin does not cover a layer that was released after the request's arrival.
  return released.first_layer < layer &&
         (released.first_layer < spans_[0].first_layer ||
          !list_extents(store, released.get_keys(group_, strip_layer(range))).empty());
}

}  // namespace flowdisk
