// Finds the extent that each sector of a range reads as, among the layers of a disk and its
// ancestors.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "protocol/layers.pb.h"
#include "store/block_store.h"

namespace flowdisk {

struct LayerSpan {
  DiskId disk = 0;
  LayerId first_layer = 0;
  LayerId last_layer = 0;

  /// `range` is plain.
  KeyRange get_keys(GroupId group, ByteRange range) const {
    return {group, {disk, range.offset}, {disk, range.end()}, first_layer, last_layer};
  }
};

/// An earlier span hides a later one.
using LayerSpans = absl::InlinedVector<LayerSpan, 2>;
using ExtentList = absl::InlinedVector<Extent, 4>;

/// Returns what a session with `view` reads at `top` of its own disk.
LayerSpans list_visible_spans(DiskLayer top, const pb::DiskView& view);
/// Returns the layers that only one of `view.ancestors` and `view.change_base` has.
LayerSpans list_changed_spans(const pb::DiskView& view);

class LayerOverlay {
 public:
  /// `range` is plain.
  explicit LayerOverlay(ByteRange range) : gaps_{range} {}

  /// Puts `extents`, which are in the order (layer, offset), beneath all earlier ones.
  void add_layers(std::span<const Extent> extents);
  bool has_gaps() const { return !gaps_.empty(); }
  /// Returns the plain ranges that no extent covers, ascending.
  std::span<const ByteRange> get_gaps() const { return gaps_; }
  /// Returns the visible parts of the extents, in the order of their plain offsets.
  ExtentList take_extents();

 private:
  void add_layer(std::span<const Extent> extents);

  absl::InlinedVector<ByteRange, 4> gaps_;
  ExtentList visible_;
};

/// Requires a pin of `keys`.
ExtentList list_extents(const BlockStore& store, const KeyRange& keys);
/// Requires a pin of the plain `range` in each span.
ExtentList list_visible_extents(const BlockStore& store, GroupId group, const LayerSpans& spans,
                                ByteRange range);

}  // namespace flowdisk
