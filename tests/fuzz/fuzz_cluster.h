#pragma once

#include "sim/cluster/cluster.h"

namespace flowdisk {

/// A small simulated cluster with one disk that the fuzzed client has no right to affect.
class FuzzCluster : public sim::SimCluster {
 public:
  static constexpr uint32_t kServerCount = 3;
  static constexpr uint32_t kGroupCount = 6;

  FuzzCluster()
      : SimCluster({.server_count = kServerCount,
                    .coordinator_count = 1,
                    .layout = {.group_count = kGroupCount},
                    .device_bytes = 16 * kMiB}),
        other_disk(add_disk({.name = "other-disk"})) {
    FLOWDISK_CHECK(other_disk.write_range({0, kUnitBytes}));
  }

  void check_other_disk() {
    FLOWDISK_CHECK(other_disk.write_range({kUnitBytes, kUnitBytes}));
    FLOWDISK_CHECK(other_disk.read_range({0, kMaxFragmentBytes}));
    FLOWDISK_CHECK(list_safety_violations().empty());
    for (const auto& node : get_nodes()) {
      FLOWDISK_CHECK(node->get_fatal_errors().empty());
    }
  }

  /// The listings must be able to encode whatever the manager has accepted.
  void check_listings() {
    for (const char* path :
         {"/v1/status", "/v1/status/history", "/v1/disks", "/v1/policies", "/v1/flows",
          "/v1/events", "/v1/servers", "/v1/hosts", "/v1/coordinators", "/metrics"}) {
      FLOWDISK_CHECK(call_api("GET", path).status == 200);
    }
  }

  sim::SimDisk& other_disk;
};

}  // namespace flowdisk
