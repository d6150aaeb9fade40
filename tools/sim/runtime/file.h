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
  /// While set, `load` fails with `ErrorCode::kIo`.
  bool is_unreadable = false;
  /// While set, `save` fails with `ErrorCode::kIo`.
  bool is_unwritable = false;
  /// The probability that a failed `save` has replaced the contents, as after a failed `fsync` of
  /// the directory.
  double failed_save_effect_probability = 0;
};

}  // namespace flowdisk::sim
