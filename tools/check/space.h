// Checks that only new data is refused for lack of space.
#pragma once

#include "check/record.h"

namespace flowdisk::check {

/// Returns true if every sector of `request` was allocated throughout it: an earlier write of the
/// sector was acknowledged, and no trim or write-zeroes can have followed that write. Writes
/// that were issued by `freeze_time` do not count, because a snapshot may hold them.
bool is_overwrite(const DiskRecord& disk, const Request& request,
                  Duration freeze_time = Duration::min());

}  // namespace flowdisk::check
