// A sparse block device with a volatile write cache. It outlives the processes that open it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "base/lifetime.h"
#include "runtime/storage.h"
#include "sim/runtime/process.h"

namespace flowdisk::sim {

struct DeviceOptions {
  /// Operations overlap without limit.
  DurationRange read_latency{20us, 60us};
  DurationRange write_latency{20us, 60us};
  DurationRange sync_latency{20us, 100us};
  /// Added to a read of an unreadable page, as by a drive's error recovery.
  Duration media_error_delay{};
};

/// Immutable pages of `kStorageAlignment` bytes by page index. An absent page is zero.
using DeviceImage = absl::flat_hash_map<uint64_t, Buffer>;

struct DeviceCounters {
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t write_count = 0;
  uint64_t sync_count = 0;
  uint64_t failed_read_count = 0;
  uint64_t restore_count = 0;
};

class SimDevice {
 public:
  static constexpr const char* kReadErrorMessage = "simulated read error";
  static constexpr const char* kSyncErrorMessage = "simulated sync error";

  SimDevice(Simulation& simulation, uint64_t size, DeviceOptions options = {})
      : simulation_(simulation), size_(size), options_(options) {}

  /// A crash of `process` applies or drops each of its writes in progress; a power loss also
  /// calls `lose_power`. Callbacks do not run after the destruction of the result.
  std::unique_ptr<Storage> open(SimProcess& process);

  /// Loses, keeps or tears each unsynced write.
  void lose_power() { resolve_unsynced_writes(next_sequence_, true); }
  /// The next `sync` or `write_durably` fails, and the writes that it covers are lost, kept or
  /// torn.
  void fail_next_sync(bool fails = true) { fails_next_sync_ = fails; }
  /// While set, no operation completes.
  void set_stuck(bool is_stuck);
  bool is_stuck() const { return is_stuck_; }
  /// Caps the written bytes per second, as a cloud volume does after a burst. 0 removes the cap.
  void throttle_writes(double bytes_per_second, Duration burst_time = {}) {
    write_rate_ = bytes_per_second;
    write_burst_time_ = burst_time;
  }
  /// Silently inverts one bit.
  void flip_bit(uint64_t offset, unsigned bit_index = 0);
  /// A media error: reads of the page that holds `offset` fail until a write of it is durable.
  void set_unreadable(uint64_t offset, bool is_unreadable = true);
  bool is_unreadable(uint64_t offset) const {
    return unreadable_pages_.contains(offset / kStorageAlignment);
  }
  /// Each read fails with this probability, wherever it is.
  void set_read_failure_probability(double probability) { read_failure_probability_ = probability; }

  /// Returns the contents that would survive the loss of all unsynced writes.
  const DeviceImage& get_durable_image() const { return durable_pages_; }
  /// Also ends every media error.
  void restore_image(DeviceImage image);
  void wipe() { restore_image({}); }

  /// Returns the current contents, including unsynced writes, without delay or alignment rules.
  Buffer read_now(uint64_t offset, size_t length) const;
  /// Returns the offsets of the durable pages that are not zero, in ascending order.
  std::vector<uint64_t> list_page_offsets() const;
  /// `observer` receives each page that becomes durable, unless it is zero.
  void set_durable_page_observer(Callback<void(ByteSpan)> observer) {
    durable_page_observer_ = std::move(observer);
  }
  uint64_t get_size() const { return size_; }
  /// Requires a blank device that no process has open.
  void set_size(uint64_t size) { size_ = size; }
  DeviceOptions& get_options() { return options_; }
  const DeviceCounters& get_counters() const { return counters_; }

 private:
  class Handle;
  struct CachedPage {
    /// Empty for a zero page.
    Buffer bytes;
    uint64_t write_sequence;
  };

  /// Returns the delay of a write of `byte_count` bytes that starts now.
  Duration charge_throttle(uint64_t byte_count);
  bool has_unreadable_page(uint64_t offset, uint64_t byte_count) const;
  bool should_fail_read(uint64_t offset, uint64_t byte_count);
  void copy_range(uint64_t offset, const Buffer& destination) const;
  void apply_write(uint64_t offset, const Buffer& source, bool is_durable);
  void store_durable_page(uint64_t page_index, Buffer bytes);
  /// Removes from the cache the writes with a sequence below `end_sequence`.
  void resolve_unsynced_writes(uint64_t end_sequence, bool may_lose);
  Buffer tear_page(uint64_t page_index, const Buffer& new_bytes);

  Simulation& simulation_;
  uint64_t size_;
  DeviceOptions options_;
  DeviceImage durable_pages_;
  /// Oldest write first.
  absl::btree_map<uint64_t, absl::InlinedVector<CachedPage, 1>> cached_pages_;
  absl::flat_hash_set<uint64_t> unreadable_pages_;
  double read_failure_probability_ = 0;
  uint64_t next_sequence_ = 0;
  bool fails_next_sync_ = false;
  bool is_stuck_ = false;
  double write_rate_ = 0;
  Duration write_burst_time_{};
  Time throttle_end_;
  std::vector<Task> stuck_operations_;
  DeviceCounters counters_;
  Callback<void(ByteSpan)> durable_page_observer_;
  Lifetime lifetime_;
};

}  // namespace flowdisk::sim
