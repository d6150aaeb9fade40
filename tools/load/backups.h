// The groups whose members are snapshots. Each is taken when its group's workload starts.
#pragma once

#include <map>

#include "load/flowdisk_command.h"
#include "load/generator.h"

namespace flowdisk::load {

/// Returns the snapshots among `disks`, by their start in seconds.
std::map<double, std::vector<DiskPlan>> schedule_snapshots(const std::vector<DiskPlan>& disks);

/// Takes and attaches the snapshots among `disks` on time. `start_time` is on the monotonic clock.
/// `generator` may be null.
void take_snapshots(const Administrator& administrator, const std::vector<DiskPlan>& disks,
                    Duration start_time, Generator* generator);

}  // namespace flowdisk::load
