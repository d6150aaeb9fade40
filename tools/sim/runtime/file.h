#pragma once

#include <memory>
#include <string>

#include "runtime/storage.h"
#include "sim/runtime/process.h"

namespace flowdisk::sim {

/// The durable contents behind a `StateFile`. It outlives the processes that open it.
struct SimFile {
  /// A crash during `save` leaves the old or the new contents. Callbacks do not run after the
  /// destruction of the result.
  std::unique_ptr<StateFile> open(SimProcess& process);

  std::string contents;
  DurationRange save_latency{200us, 2ms};
  /// While set, `load` and `save` fail with `ErrorCode::kIo`.
  bool is_failing = false;
};

}  // namespace flowdisk::sim
