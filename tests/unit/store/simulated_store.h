// A block store on a simulated device, with blocking wrappers for its asynchronous calls.
#pragma once

#include <optional>
#include <vector>

#include "sim/runtime/device.h"
#include "store/block_store.h"

namespace flowdisk {

inline constexpr ExtentKey kLastExtentKey{UINT64_MAX, UINT64_MAX};

/// Returns `byte_count` bytes in which sector `n` repeats the word `mix_bits(first_tag + n)`.
inline Buffer make_tagged_data(uint64_t first_tag, size_t byte_count) {
  Buffer data = Buffer::allocate(byte_count);
  for (size_t offset = 0; offset < byte_count; offset += sizeof(uint64_t)) {
    const uint64_t word = mix_bits(first_tag + offset / kSectorBytes);
    std::memcpy(data.data() + offset, &word, sizeof(word));
  }
  return data;
}

struct SimulatedStore {
  explicit SimulatedStore(uint64_t storage_bytes = 16 * kMiB, uint64_t seed = 1)
      : simulation(seed), device(simulation, storage_bytes) {}

  void crash(sim::CrashKind kind = sim::CrashKind::kPowerLoss) {
    if (process) {
      process->crash(kind);
    }
    store.reset();
    storage.reset();
    process.reset();
    step_count = 0;
    failures.clear();
  }

  /// Starts the recovery in a new process. It ends by setting `open_result`.
  void start_open() {
    process = std::make_unique<sim::SimProcess>(simulation);
    storage = device.open(*process);
    open_result.reset();
    open_block_store(
        *process, *storage,
        {.on_failure = [this](const Error& error) { failures.push_back(error); },
         .on_corruption = [this](GroupId, DiskId,
                                 ByteRange range) { corrupt_ranges.push_back(range); }},
        [this](Result<std::unique_ptr<BlockStore>> result) {
          open_result = result ? Result<>() : std::unexpected(result.error());
          store = std::move(result).value_or(nullptr);
        });
  }

  /// Cuts the power if a process is running, and opens the store.
  Result<> reopen() {
    crash();
    start_open();
    wait_until([&] { return open_result.has_value(); });
    return *open_result;
  }

  void wait_until(absl::FunctionRef<bool()> predicate) {
    FLOWDISK_CHECK(predicate() || simulation.run_until(predicate));
  }

  void wait_until_durable() {
    bool is_durable = false;
    store->wait_until_durable([&] { is_durable = true; });
    wait_until([&] { return is_durable; });
  }

  /// Keeps up to `max_step_count` maintenance steps in progress while the need is `threshold` or
  /// higher.
  void start_maintenance(MaintenanceNeed threshold = MaintenanceNeed::kBackground,
                         int max_step_count = 4) {
    while (step_count < max_step_count && store->get_maintenance_need() >= threshold) {
      ++step_count;
      store->run_maintenance_step([this](MaintenanceCost) { --step_count; });
    }
  }

  /// Runs maintenance until `predicate` holds or no work is left. Returns `predicate()`.
  bool maintain_until(absl::FunctionRef<bool()> predicate) {
    wait_until([&] {
      if (predicate() || !failures.empty()) {
        return true;
      }
      start_maintenance();
      return step_count == 0;
    });
    return predicate();
  }

  void finish_maintenance() {
    maintain_until([] { return false; });
  }

  bool make_room(ExtentKind kind) {
    return maintain_until([&] { return store->can_accept(kind); });
  }

  Result<Buffer> read(GroupId group, DiskId disk, ByteRange range) {
    std::optional<Result<Buffer>> contents;
    store->read(group, disk, range, [&](Result<Buffer> result) { contents = std::move(result); });
    wait_until([&] { return contents.has_value(); });
    return *contents;
  }

  Result<Buffer> read_version(GroupId group, const Extent& extent) {
    std::optional<Result<Buffer>> contents;
    store->read_version(group, extent.disk, extent.range, extent.version,
                        [&](Result<Buffer> result) { contents = std::move(result); });
    wait_until([&] { return contents.has_value(); });
    return *contents;
  }

  std::vector<Extent> list_extents(GroupId group, ExtentKey start = {},
                                   ExtentKey end = kLastExtentKey) const {
    std::vector<Extent> extents;
    store->visit_extents(group, start, end, [&](const Extent& extent) {
      extents.push_back(extent);
      return true;
    });
    return extents;
  }

  sim::Simulation simulation;
  sim::SimDevice device;
  std::unique_ptr<sim::SimProcess> process;
  std::unique_ptr<Storage> storage;
  std::unique_ptr<BlockStore> store;
  std::optional<Result<>> open_result;
  std::vector<Error> failures;
  std::vector<ByteRange> corrupt_ranges;
  int step_count = 0;
};

}  // namespace flowdisk
