// Checks P1 at each acknowledgement from the devices' durable bytes, without asking any server.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "sim/cluster/disk_history.h"
#include "sim/runtime/device.h"

namespace flowdisk::sim {

class DurabilityMonitor {
 public:
  void record_durable_page(const SimDevice& device, ByteSpan page);
  /// Checks the write `index`, which has just been acknowledged.
  void check_write(const DiskHistory& history, uint32_t index);

  /// Describes the writes that were acknowledged before two devices had made them durable.
  const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  struct Copies {
    const SimDevice* first_device = nullptr;
    bool has_second_device = false;
  };

  /// By the hash of the sector's contents, for the sectors of unacknowledged writes.
  absl::flat_hash_map<uint64_t, Copies> copies_;
  std::vector<std::string> violations_;
};

}  // namespace flowdisk::sim
