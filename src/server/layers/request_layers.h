// The layers that one step of a host's request examines, and its pins of them.
#pragma once

#include "server/device/pinned_job.h"
#include "server/layers/layer_overlay.h"
#include "server/requests/access_control.h"

namespace flowdisk {

/// A host of release 0.1.0 sets the bit of `kIoFlagListChanges` on any request of a flow that is
/// behind its reservation. It never sets `kIoFlagPartialStatus`.
inline bool lists_changes(const IoRequest& request) {
  constexpr uint8_t kFlags = kIoFlagListChanges | kIoFlagPartialStatus;
  return request.operation == Operation::kBlockStatus && (request.flags & kFlags) == kFlags;
}

/// Each `range` is a part of the request's range, and so is in its layer.
class RequestLayers {
 public:
  using ReadParts = absl::InlinedVector<StoredRange, 1>;

  RequestLayers() = default;
  /// Requires that `AccessControl::check_request` succeeds.
  RequestLayers(AccessControl& access, const IoRequest& request);

  /// Empty only for the changes between a snapshot and itself.
  const LayerSpans& get_spans() const { return spans_; }
  /// No snapshot has the extents from this layer on that the disk can read.
  LayerId get_first_owned_layer() const { return first_owned_layer_; }

  /// Shortens `range` to what the pins cover. Returns false if the next pin, which is that of
  /// `create_pin_request`, needs a load. A read loads no ancestor that nearer layers hide.
  bool pin_cached_spans(BlockStore& store, ByteRange& range);
  PinRequest create_pin_request(ByteRange range) const;
  void add_pin(RangePin pin, ByteRange& range);

  // The remaining functions require that `pin_cached_spans` has returned true.

  /// Splits a read where its visible layer changes. Returns one part at least.
  ReadParts list_read_parts(const BlockStore& store, ByteRange range) const;
  /// Shortens `range` to about `max_count` extents in each span, and returns the visible ones.
  ExtentList list_visible_page(const BlockStore& store, ByteRange& range, size_t max_count) const;
  /// Returns the smallest range with all visible data of `range`, which it may shorten.
  ByteRange find_allocated_range(const BlockStore& store, ByteRange& range) const;
  bool may_hide_released_extent(const BlockStore& store, const LayerRegistry& registry,
                                ByteRange range) const;

 private:
  bool do_pinned_spans_cover(const BlockStore& store, ByteRange range) const;

  GroupId group_ = 0;
  LayerId first_owned_layer_ = 0;
  bool is_read_ = false;
  bool has_lower_layers_ = false;
  LayerSpans spans_;
  /// For the first elements of `spans_`.
  absl::InlinedVector<RangePin, 1> pins_;
};

}  // namespace flowdisk
