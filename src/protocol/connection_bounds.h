// A server stops reading a connection at either bound. Every later frame of it then waits.
#pragma once

#include "base/types.h"

namespace flowdisk {

/// Of the incomplete requests.
inline constexpr size_t kMaxConnectionRequestCount = 2048;
/// Of their data, and of the unsent replies.
inline constexpr size_t kMaxConnectionBytes = 16 * kMiB;

}  // namespace flowdisk
