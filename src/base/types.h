// Identifiers, units and versions that every role shares.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <functional>

namespace flowdisk {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// Monotonic time. Values from different nodes are not comparable.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
/// Calendar time, which may jump. No promise depends on it.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

template <typename Signature>
using Callback = std::move_only_function<Signature>;
using Task = Callback<void()>;

/// Random, non-zero and never reused.
using DiskId = uint64_t;
/// Index into `ClusterMap::servers`. Never reused.
using ServerId = uint32_t;
/// Index into `ClusterMap::groups`.
using GroupId = uint32_t;
/// Version of the cluster map. A group epoch is the map epoch of the group's last member change.
using Epoch = uint64_t;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

inline constexpr uint64_t kSectorBytes = 512;
inline constexpr uint64_t kUnitBytes = 8 * kKiB;
inline constexpr uint64_t kMaxFragmentBytes = 64 * kKiB;
inline constexpr uint64_t kMaxRequestBytes = 32 * kMiB;
inline constexpr uint64_t kMaxDiskBytes = 256 * kTiB;

/// Returns the normalized I/O cost of a read or write of `byte_count` bytes.
constexpr uint64_t count_units(uint64_t byte_count) {
  return (byte_count + kUnitBytes - 1) / kUnitBytes;
}

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

/// One period of ownership of a disk by one host agent process. Totally ordered.
struct Session {
  /// Raised by the manager for each attachment.
  uint32_t attach_epoch = 0;
  /// Raised by the agent for each restart under one attachment.
  uint32_t counter = 0;
  /// Random. Separates two processes that chose the same counter.
  uint32_t nonce = 0;

  auto operator<=>(const Session&) const = default;
};

inline constexpr uint64_t kMaxSequence = (uint64_t{1} << 48) - 1;

/// Orders the writes to one disk. The default value is older than every write.
struct Version {
  Session session;
  /// From 1 to `kMaxSequence` in each session.
  uint64_t sequence = 0;

  auto operator<=>(const Version&) const = default;
};

enum class Operation : uint8_t { kRead, kWrite, kZero, kBlockStatus };

constexpr bool changes_data(Operation operation) {
  return operation == Operation::kWrite || operation == Operation::kZero;
}

constexpr bool has_data(Operation operation) {
  return operation == Operation::kRead || operation == Operation::kWrite;
}

/// Returns the cost of a fragment on each server that it uses.
constexpr uint32_t count_device_units(Operation operation, uint64_t length) {
  return has_data(operation) ? static_cast<uint32_t>(count_units(length)) : 1;
}

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  uint64_t end() const { return offset + length; }
  bool overlaps(const ByteRange& other) const {
    return offset < other.end() && other.offset < end();
  }
  auto operator<=>(const ByteRange&) const = default;
};

}  // namespace flowdisk
