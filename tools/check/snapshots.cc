#include "check/snapshots.h"

#include <algorithm>

namespace flowdisk::check {
namespace {

ConsistencyResult check_snapshot(const DiskRecord& snapshot, const DiskRecord& disk,
                                 Period creation) {
  DiskRecord combined{.info = disk.info, .requests = disk.requests, .end_time = disk.end_time};
  for (Request request : snapshot.requests) {
    request.issued = from_seconds(creation.start);
    request.completed = from_seconds(creation.end);
    combined.requests.push_back(request);
  }
  for (Observation observation : snapshot.observations) {
    observation.request_index += disk.requests.size();
    combined.observations.push_back(observation);
  }
  return check_consistency(combined);
}

}  // namespace

std::map<size_t, ConsistencyResult> check_snapshots(
    std::span<DiskRecord> records, const std::map<std::string, Period>& creations) {
  std::map<size_t, ConsistencyResult> results;
  for (size_t index = 0; index < records.size(); ++index) {
    DiskRecord& snapshot = records[index];
    const std::string& name = snapshot.info.name;
    if (!name.contains('@')) {
      continue;
    }
    const auto disk = std::ranges::find(records, name.substr(0, name.find('@')),
                                        [](const DiskRecord& record) { return record.info.name; });
    if (creations.contains(name) && disk != records.end()) {
      results[index] = check_snapshot(snapshot, *disk, creations.at(name));
    }
    for (Observation& observation : snapshot.observations) {
      observation.value = observation.value == kCorruptValue ? kCorruptValue : kEarlierRunValue;
    }
  }
  return results;
}

}  // namespace flowdisk::check
