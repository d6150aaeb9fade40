// Collects the reply to a block status from the visible extents of its range.
#pragma once

#include "protocol/frame.h"
#include "server/layers/request_layers.h"
#include "server/requests/extent_merge.h"

namespace flowdisk {

class BlockStatusBuilder {
 public:
  explicit BlockStatusBuilder(const IoRequest& request) : request_(request) {}

  /// Returns how many extents the reply can still describe.
  size_t count_remaining_extents() const;
  /// Adds the visible `extents` up to the plain offset `end`. An overwrite frees those of the
  /// request's disk from `first_owned_layer` on. Returns false once the reply is full.
  bool add_extents(const ExtentList& extents, uint64_t end, LayerId first_owned_layer);
  /// Returns the status and the data of the reply.
  std::pair<IoStatus, Buffer> finish();

 private:
  bool allows_partial_status() const { return (request_.flags & kIoFlagPartialStatus) != 0; }

  const IoRequest request_;
  /// Their offsets may have `kSharedRangeMark`.
  RangeList ranges_;
  size_t extent_count_ = 0;
  uint64_t end_ = 0;
};

}  // namespace flowdisk
