#include "server/tombstone_merge.h"

#include <algorithm>
#include <vector>

namespace flowdisk {
namespace {

/// On each side. Above a VM's queue depth, because the latest tombstones are still in doubt.
constexpr size_t kNeighborCount = 40;

}  // namespace

void merge_tombstones(BlockStore& store, GroupId group, ExtentKey key, Version watermark) {
  std::vector<Extent> merged;
  Extent run;
  size_t run_length = 0;
  const auto finish_run = [&] {
    if (std::exchange(run_length, 0) > 1) {
      merged.push_back(run);
    }
  };
  size_t visit_count = 0;
  store.visit_extents(
      group, {key.disk, store.find_earlier_offset(group, key, kNeighborCount)},
      {key.disk, kMaxDiskBytes}, [&](const Extent& extent) {
        if (extent.kind != ExtentKind::kZero || extent.is_in_doubt || extent.version >= watermark) {
          finish_run();
        } else if (run_length++ == 0) {
          run = extent;
        } else {
          run.range.length = extent.range.end() - run.range.offset;
          run.version = std::max(run.version, extent.version);
        }
        return ++visit_count <= 2 * kNeighborCount;
      });
  finish_run();
  for (const Extent& extent : merged) {
    if (store.can_accept(ExtentKind::kZero)) {
      store.put(group, extent, {});
    }
  }
}

}  // namespace flowdisk
