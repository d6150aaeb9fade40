#include "load/backups.h"

#include "load/clock.h"
#include "load/interruption.h"

namespace flowdisk::load {

std::map<double, std::vector<DiskPlan>> schedule_snapshots(const std::vector<DiskPlan>& disks) {
  std::map<double, std::vector<DiskPlan>> schedule;
  for (const DiskPlan& disk : disks) {
    if (disk.is_snapshot()) {
      schedule[disk.group->phases.front().period.start].push_back(disk);
    }
  }
  return schedule;
}

void take_snapshots(const Administrator& administrator, const std::vector<DiskPlan>& disks,
                    Duration start_time, Generator* generator) {
  const auto get_elapsed_seconds = [&] { return to_seconds(read_monotonic_clock() - start_time); };
  for (auto& [seconds, snapshots] : schedule_snapshots(disks)) {
    sleep_until(start_time + from_seconds(seconds));
    check::Period creation{.start = get_elapsed_seconds()};
    administrator.create_snapshots(snapshots);
    creation.end = get_elapsed_seconds();
    administrator.attach_snapshots(snapshots);
    if (generator != nullptr) {
      generator->connect_snapshots(snapshots, creation);
    } else {
      fmt::print("Took {} snapshots in {:.2f} s, and attached them in {:.2f} s\n", snapshots.size(),
                 creation.get_length(), get_elapsed_seconds() - creation.end);
    }
  }
}

}  // namespace flowdisk::load
