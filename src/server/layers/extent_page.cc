#include "server/layers/extent_page.h"

#include <algorithm>

namespace flowdisk {
namespace {

ExtentKey get_plain_start(const Extent& extent) {
  return {extent.disk, strip_layer(extent.range).offset};
}

/// Lowers `page.end` to the start of the first extent beyond `max_count`, but not below `min_end`.
void shorten_page(ExtentPage& page, size_t max_count, ExtentKey min_end) {
  std::vector<ExtentKey> starts(page.extents.size());
  std::ranges::transform(page.extents, starts.begin(), get_plain_start);
  std::ranges::nth_element(starts, starts.begin() + static_cast<ptrdiff_t>(max_count));
  page.end = std::min(page.end, std::max(starts[max_count], min_end));
  std::erase_if(page.extents,
                [&](const Extent& extent) { return get_plain_start(extent) >= page.end; });
  for (Extent& extent : page.extents) {
    if (extent.disk == page.end.disk) {
      extent.range.length =
          std::min(extent.range.length, page.end.offset - get_plain_start(extent).offset);
    }
  }
}

}  // namespace

ExtentPage list_extent_page(const BlockStore& store, const KeyRange& keys, size_t max_count) {
  ExtentPage page{.end = keys.end};
  const ExtentKey min_end{keys.start.disk,
                          std::min(kMaxDiskBytes, keys.start.offset + kMaxFragmentBytes)};
  store.visit_layer_bytes(keys.group, keys.start.disk, [&](DiskId disk, LayerId layer, uint64_t) {
    if (ExtentKey{disk} >= page.end) {
      return false;
    }
    const uint64_t start = disk == keys.start.disk ? keys.start.offset : 0;
    const uint64_t end = disk == page.end.disk ? page.end.offset : kMaxDiskBytes;
    if (layer < keys.first_layer || layer > keys.last_layer || start >= end) {
      return true;
    }
    const ByteRange range = move_to_layer({start, end - start}, layer);
    size_t count = 0;
    store.visit_extents(keys.group, {disk, range.offset}, {disk, range.end()},
                        [&](const Extent& extent) {
                          page.extents.push_back(extent);
                          return ++count <= max_count || get_plain_start(extent) < min_end;
                        });
    // A page that ends at `min_end` cannot shrink. An attempt per layer would take quadratic time.
    if (page.extents.size() > max_count && min_end < page.end) {
      shorten_page(page, max_count, min_end);
    }
    return true;
  });
  return page;
}

std::optional<KeyRange> find_next_layer(const BlockStore& store, GroupId group,
                                        ExtentKey position) {
  std::optional<KeyRange> found;
  store.visit_layer_bytes(group, position.disk, [&](DiskId disk, LayerId layer, uint64_t) {
    const ByteRange whole = move_to_layer({0, kMaxDiskBytes}, layer);
    if (position < ExtentKey{disk, whole.end()}) {
      const uint64_t start = std::max(position, {disk, whole.offset}).offset;
      found = create_key_range(group, disk, {start, whole.end() - start});
    }
    return !found;
  });
  return found;
}

}  // namespace flowdisk
