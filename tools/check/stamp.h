// Self-describing sector contents, so that a read identifies the write that it returns.
#pragma once

#include <span>
#include <string_view>

#include "check/record.h"

namespace flowdisk::check {

class SectorStamper {
 public:
  /// `run_id` separates this run's data from that of earlier runs on the same disk.
  SectorStamper(uint64_t run_id, std::string_view disk_name);

  /// Fills `data`, a whole number of sectors, for the write `request_index` at byte `offset`.
  void stamp_sectors(std::span<uint8_t> data, uint64_t offset, uint32_t request_index) const;

  /// Verifies every byte of `data`, returned by the read `request_index` at byte `offset`, and
  /// appends the values that it holds to `observations`.
  void observe_sectors(std::span<const uint8_t> data, uint64_t offset, uint32_t request_index,
                       std::deque<Observation>& observations) const;

  uint64_t get_disk_key() const { return disk_key_; }

 private:
  SectorValue decode_sector(const uint8_t* data, uint64_t sector) const;

  uint64_t run_id_;
  uint64_t disk_key_ = 0;
};

}  // namespace flowdisk::check
