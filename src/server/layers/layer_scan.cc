#include "server/layers/layer_scan.h"

#include <algorithm>

#include "server/layers/extent_page.h"

namespace flowdisk {
namespace {

constexpr size_t kPageExtentCount = 64;

}  // namespace

PinRequest LayerScan::create_request() const {
  KeyRange keys = span_.get_keys(group_, range_);
  keys.first_layer = is_seeking_ ? first_upper_layer_ : keys.first_layer;
  return {keys, is_seeking_ ? 1 : kPageExtentCount};
}

std::vector<Extent> LayerScan::advance(const BlockStore& store, const RangePin& pin) {
  auto [extents, end] = list_extent_page(store, pin.range, create_request().extent_count);
  uint64_t offset = end.offset;
  if (std::exchange(is_seeking_, !is_seeking_ || extents.empty())) {
    for (const Extent& extent : std::exchange(extents, {})) {
      offset = std::min(offset, strip_layer(extent.range).offset);
    }
  }
  range_ = {offset, range_.end() - offset};
  return std::move(extents);
}

}  // namespace flowdisk
