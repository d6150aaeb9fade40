// The successive readers of one snapshot on one host form a *series*. Their ids differ only in an
// ascending *index*, so one revocation refuses all that have ended: its disk is the series' id, and
// its minimum attach epoch is the lowest valid index.
#pragma once

#include "base/types.h"

namespace flowdisk {

inline constexpr uint32_t kMaxSeriesIndex = (1U << 24) - 1;

constexpr DiskId get_series_id(DiskId reader) { return reader & ~DiskId{kMaxSeriesIndex}; }
constexpr uint32_t get_series_index(DiskId reader) { return reader & kMaxSeriesIndex; }

}  // namespace flowdisk
