// Moves the system calls, checksums and copies of a storage to one thread for reads and one for
// writes, while the event loop is nearly saturated. See journal/server-speed.md.
#pragma once

#include <functional>
#include <memory>

#include "linux/loop/linux_loop.h"
#include "runtime/storage.h"

namespace flowdisk {

/// The operations that one loop iteration has started go to a thread when both values are reached.
struct StorageOffloadThreshold {
  /// The threads add CPU time, so they start only if the loop is the limit. See
  /// journal/write-regression.md.
  double utilization = 0.97;
  /// Less work costs the loop less than the wake-up of a thread. Does not apply to the reads while
  /// their thread is busy.
  size_t batch_bytes = 48 * kKiB;
};

/// Returns a storage for use on `loop` only. All results access the same bytes.
using StorageFactory = std::function<std::unique_ptr<Storage>(LinuxLoop& loop)>;

/// A thread starts when it is first needed. If it cannot, `loop` does its work. The destructor
/// waits for the operations that the kernel cannot cancel.
std::unique_ptr<Storage> create_threaded_storage(LinuxLoop& loop, StorageFactory create_storage,
                                                 StorageOffloadThreshold threshold);

}  // namespace flowdisk
