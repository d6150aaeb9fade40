#pragma once

#include <memory>
#include <string>

#include "linux/linux_loop.h"
#include "runtime/storage.h"

namespace flowdisk {

/// Locks "`path`.lock"; another holder gives `ErrorCode::kConflict`. The directory must exist.
Result<std::unique_ptr<StateFile>> open_state_file(LinuxLoop& loop, const std::string& path);

}  // namespace flowdisk
