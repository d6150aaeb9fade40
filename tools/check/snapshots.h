// A snapshot holds every write that was acknowledged before its command, and none that was issued
// after the command returned. That makes each read of it a read of its disk during the command.
#pragma once

#include <map>
#include <span>

#include "check/consistency.h"

namespace flowdisk::check {

/// Checks the records named DISK@NAME that have an entry in `creations`, and returns the results by
/// index. Then makes every valid stamp in such a record count as its initial content, for the
/// records whose disk's history is elsewhere.
std::map<size_t, ConsistencyResult> check_snapshots(std::span<DiskRecord> records,
                                                    const std::map<std::string, Period>& creations);

}  // namespace flowdisk::check
