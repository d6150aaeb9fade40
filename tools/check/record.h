// What a client sent to its disks and got back. The checker reads nothing else.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "base/types.h"

namespace flowdisk::check {

/// Times in a record are offsets from the start of the workload. Prefill has negative times.
inline constexpr Duration kNever = Duration::max();

enum class RequestType : uint8_t { kRead, kWrite, kTrim, kZero, kFlush };

enum class Outcome : uint8_t {
  /// No reply arrived before the record ended. A write may have taken effect.
  kPending,
  kSuccess,
  /// The reply carried an error. A write may have taken effect.
  kError,
  /// The connection was lost. A write may have taken effect. The client resends the request as a
  /// new `Request` with the same `scheduled` time.
  kAbandoned,
  /// The workload stopped while the request was still queued in the client.
  kCancelled,
};

/// The content of a sector: the index + 1 of the write in `DiskRecord::requests`, or a constant.
using SectorValue = uint32_t;
inline constexpr SectorValue kZeroValue = 0;
/// Data that an earlier run wrote to this sector.
inline constexpr SectorValue kEarlierRunValue = 0xfffffffe;
/// Damaged data, or the data of another sector or disk.
inline constexpr SectorValue kCorruptValue = 0xffffffff;

/// Consecutive sectors of one read that held the same value.
struct Observation {
  uint32_t request_index = 0;
  SectorValue value = kZeroValue;
  uint64_t first_sector = 0;
  uint64_t sector_count = 0;
};

struct Request {
  /// The arrival. In a closed loop, the completion of the predecessor.
  Duration scheduled{};
  Duration issued = kNever;
  /// When `outcome` was set.
  Duration completed = kNever;
  uint64_t offset = 0;
  uint32_t length = 0;
  /// Raised with each connection to the disk.
  uint32_t connection = 0;
  /// Raised with each attachment of the disk.
  uint16_t owner = 0;
  RequestType type = RequestType::kRead;
  Outcome outcome = Outcome::kPending;
  /// The errno value, with `Outcome::kError`.
  uint8_t error_number = 0;
  /// Left to an owner that was replaced. It may fail or wait, and is not demand.
  bool is_deposed = false;
  /// For a resend, the index + 1 of the first attempt. Otherwise 0. All attempts are one operation.
  SectorValue original_value = 0;

  /// `index` is that of this request.
  SectorValue get_original_value(uint32_t index) const {
    return original_value != 0 ? original_value : index + 1;
  }
  bool is_mutation() const { return type != RequestType::kRead && type != RequestType::kFlush; }
  bool is_transfer() const { return type == RequestType::kRead || type == RequestType::kWrite; }
  /// Whether the request counts as an arrival. Its resend stands for an abandoned request.
  bool is_demand() const { return outcome != Outcome::kAbandoned && !is_deposed; }
  uint64_t get_units() const { return is_transfer() ? count_units(length) : 0; }
  /// A trim or write-zeroes counts 1 at its reply. Its other steps are not visible to a client.
  uint64_t get_limit_units() const { return is_mutation() && !is_transfer() ? 1 : get_units(); }
  uint64_t get_device_units() const { return get_units() * get_copy_count() + get_split_units(); }
  /// Returns the part of `get_device_units` that the request costs by straddling a stripe of the
  /// default size: the servers round up its part of each stripe.
  uint64_t get_split_units() const {
    const uint64_t head_bytes =
        std::min<uint64_t>(length, kMaxFragmentBytes - offset % kMaxFragmentBytes);
    const bool has_extra_unit =
        is_transfer() && count_units(head_bytes) + count_units(length - head_bytes) > get_units();
    return has_extra_unit ? get_copy_count() : 0;
  }
  uint64_t get_copy_count() const { return type == RequestType::kWrite ? 2 : 1; }
};

inline constexpr uint32_t kDefaultWeight = 100;

struct DiskInfo {
  std::string name;
  std::string group;
  std::string host;
  /// Units per second; 0 means none.
  uint64_t reservation = 0;
  uint64_t limit = 0;
  /// Bytes per second; 0 means none.
  uint64_t bandwidth = 0;
  uint32_t weight = kDefaultWeight;
  /// Open loop: arrivals do not depend on completions.
  bool is_paced = false;
  /// The most requests that the client keeps in flight.
  uint32_t queue_depth = 1;
  /// The latency of this disk's requests on an idle pool; 0 means the mean in `CheckPlan::idle`.
  double idle_latency_seconds = 0.0005;
};

struct DiskRecord {
  DiskInfo info;
  /// In any order.
  std::deque<Request> requests;
  /// The data of the successful reads. May be empty if only rates are of interest.
  std::deque<Observation> observations;
  /// When the client stopped waiting for replies.
  Duration end_time{};
};

/// Seconds from the start of the workload. Empty unless `end > start`.
struct Period {
  double start = 0;
  double end = 0;

  double get_length() const { return end - start; }
  bool contains(double time) const { return time >= start && time < end; }
  bool overlaps(const Period& other) const { return start < other.end && other.start < end; }
};

struct Fault {
  double time = 0;
  std::string description;
  /// Whether the disks on `hosts` get the 10-second failover exemption from P5.
  bool is_failover = false;
  /// Empty means every host.
  std::vector<std::string> hosts;
  /// If above `time`, the disks on `hosts` have no path or replica until then. Their stalls and
  /// their exemption count from this time.
  double outage_end = 0;
  /// If above `time`, the client itself held back the requests of the disks on `hosts` until then,
  /// so the pool cannot report a miss that ends by then.
  double client_hold_end = 0;
  /// The change of live capacity, in device units per second.
  double capacity_change = 0;
  /// The goal for the longest stall after this fault, in seconds; 0 means none.
  double stall_goal = 0;
};

/// The facts about a run that the promises refer to.
struct CheckPlan {
  std::string name;
  /// Seconds of workload. Reservation windows lie inside it.
  double duration = 0;
  /// Device units per second before any fault; 0 if unknown.
  double capacity = 0;
  /// The reference for latency.
  Period idle;
  /// Utilization, fairness, loaded latency and the rate of limited flows are measured here.
  Period storm;
  /// Sorted by time.
  std::vector<Fault> faults;
  /// Below 1 in an overcommitted pool: the share of each reservation that must be delivered.
  double reservation_scale = 1;
};

}  // namespace flowdisk::check
