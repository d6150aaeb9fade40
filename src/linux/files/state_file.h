#pragma once

#include <memory>
#include <string>

#include "linux/loop/linux_loop.h"
#include "runtime/storage.h"

namespace flowdisk {

/// Locks "`path`.lock"; another holder gives `ErrorCode::kConflict`. The directory must exist.
/// A load or save that hangs fails after a timeout. If `fallback_directory` is not empty, a failed
/// save leaves its contents there, and `load` returns them for as long as `path` is unchanged.
Result<std::unique_ptr<StateFile>> open_state_file(LinuxLoop& loop, const std::string& path,
                                                   const std::string& fallback_directory = "");

}  // namespace flowdisk
