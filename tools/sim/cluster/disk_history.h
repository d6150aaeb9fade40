// Everything that the clients of one disk sent and got back.
#pragma once

#include <optional>

#include "base/buffer.h"
#include "check/record.h"
#include "check/stamp.h"
#include "sim/runtime/simulation.h"

namespace flowdisk::sim {

/// The first eight bytes of every sector that a simulated client writes.
inline constexpr uint64_t kStampRunId = 0x9d5f31c7a84be267;

/// The start of a sector that `check::SectorStamper` has filled. Unique to one write and sector.
struct StampHeader {
  uint64_t run_id;
  uint64_t value;
  uint64_t disk_key;
  uint64_t sector;
};

inline std::optional<StampHeader> decode_stamp_header(const std::byte* sector) {
  StampHeader header;
  std::memcpy(&header, sector, sizeof(header));
  return header.run_id == kStampRunId ? std::optional(header) : std::nullopt;
}

/// The successful requests that completed in a period.
struct Measurement {
  uint64_t request_count = 0;
  double units_per_second = 0;
  double device_units_per_second = 0;
  double bytes_per_second = 0;
  /// From the scheduled arrival.
  Duration p50_latency{};
  Duration p99_latency{};
  Duration max_latency{};
};

/// Times are `Simulation::get_elapsed()`.
class DiskHistory {
 public:
  DiskHistory(const Simulation& simulation, const check::DiskInfo& info)
      : record{.info = info}, simulation_(simulation), stamper_(kStampRunId, info.name) {}

  /// Returns the index of a request that arrives now.
  uint32_t add_request(check::RequestType type, ByteRange range);
  /// Returns the unique contents of the write `index`.
  Buffer create_write_data(uint32_t index) const;
  /// `data` is the result of a successful read.
  void complete_request(uint32_t index, check::Outcome outcome, ByteSpan data = {});
  /// Adds what the read `index` has returned at `offset` to `observations`.
  void observe_data(ByteSpan data, uint64_t offset, uint32_t index,
                    std::deque<check::Observation>& observations) const;
  /// For a clone without requests. `id` separates its stamps from those of any disk of that name.
  void set_initial_contents(Buffer contents, DiskId id);
  Measurement measure_period(check::Period period) const;
  uint64_t get_disk_key() const { return stamper_.get_disk_key(); }

  check::DiskRecord record;
  uint32_t connection_count = 0;
  /// Half of the write-zeroes over NBD then forbid a hole. Over vhost-user, half always do.
  bool mixes_zero_flags = false;
  /// Optional. Receives the index of each acknowledged write.
  Callback<void(uint32_t)> on_write_acknowledged;
  /// Optional. Receives the offset and the data of each read, instead of `record`.
  Callback<void(uint64_t, ByteSpan)> on_read;

 private:
  const Simulation& simulation_;
  check::SectorStamper stamper_;
  /// Of a clone: its snapshot, and the same with the stamps of the writes that stand for it.
  Buffer initial_contents_;
  Buffer stamped_initial_contents_;
};

}  // namespace flowdisk::sim
