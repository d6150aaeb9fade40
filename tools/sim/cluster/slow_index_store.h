// A test mode for the callers of a store: pins miss and end early at random, loads complete late
// and out of order, and an access without a pin aborts.
#pragma once

#include <memory>

#include "sim/runtime/random.h"
#include "store/block_store.h"

namespace flowdisk::sim {

struct SlowIndexOptions {
  /// Of a range that no pin covers.
  double miss_probability = 0.5;
  DurationRange load_delay{20us, 2ms};
  /// From the first `permit_migration` of a process until the store receives it.
  Duration migration_delay{};
};

std::unique_ptr<BlockStore> create_slow_index_store(EventLoop& loop,
                                                    std::unique_ptr<BlockStore> store,
                                                    SlowIndexOptions options);

}  // namespace flowdisk::sim
