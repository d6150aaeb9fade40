#include "sim/cluster/durable_store.h"

#include <optional>

namespace flowdisk::sim {

std::vector<Extent> list_durable_extents(const SimDevice& device, const KeyRange& range) {
  Simulation simulation;
  SimDevice copy(simulation, device.get_size());
  copy.restore_image(device.get_durable_image());
  SimProcess process(simulation);
  const std::unique_ptr<Storage> storage = copy.open(process);
  std::optional<Result<std::unique_ptr<BlockStore>>> opened;
  open_block_store(
      process, *storage,
      {.on_failure = [](const Error&) {}, .on_corruption = [](GroupId, DiskId, ByteRange) {}},
      [&](Result<std::unique_ptr<BlockStore>> result) { opened = std::move(result); });
  if (!simulation.run_until([&] { return opened.has_value(); }) || !*opened) {
    return {};
  }
  BlockStore& store = ***opened;
  std::optional<Result<RangePin>> pin;
  store.load_range(range, kMaxPinExtentCount,
                   [&](Result<RangePin> result) { pin = std::move(result); });
  std::vector<Extent> extents;
  if (simulation.run_until([&] { return pin.has_value(); }) && *pin) {
    store.visit_extents(range.group, range.start, range.end, [&](const Extent& extent) {
      extents.push_back(extent);
      return true;
    });
  }
  return extents;
}

}  // namespace flowdisk::sim
