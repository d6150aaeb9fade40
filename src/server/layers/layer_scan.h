// Pages through the parts of a span in which its upper layers have extents, so that the cost
// follows what those layers have changed.
#pragma once

#include "server/device/pinned_job.h"
#include "server/layers/layer_overlay.h"

namespace flowdisk {

class LayerScan {
 public:
  /// `range` is plain. The upper layers start at `first_upper_layer`.
  LayerScan(GroupId group, LayerSpan span, LayerId first_upper_layer, ByteRange range)
      : group_(group),
        span_(span),
        first_upper_layer_(first_upper_layer),
        range_(range),
        is_seeking_(range.length > kMaxFragmentBytes) {}

  bool is_finished() const { return range_.length == 0; }
  GroupId get_group() const { return group_; }
  const LayerSpan& get_span() const { return span_; }
  PinRequest create_request() const;
  /// `pin` answers `create_request`. Returns the next extents of all layers of the span, in the
  /// order (layer, offset), or none after a step that has only skipped.
  std::vector<Extent> advance(const BlockStore& store, const RangePin& pin);

 private:
  GroupId group_;
  LayerSpan span_;
  LayerId first_upper_layer_;
  ByteRange range_;
  /// The next step skips to an extent of the upper layers.
  bool is_seeking_;
};

}  // namespace flowdisk
