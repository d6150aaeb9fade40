#pragma once

#include <memory>
#include <string>

#include "linux/loop/linux_loop.h"
#include "runtime/storage.h"

namespace flowdisk {

/// Opens the file or block device `path` with O_DIRECT and locks it; another holder gives
/// `ErrorCode::kConflict`. A missing or empty file becomes a sparse file of `creation_bytes`. Any
/// other file keeps its size. With `creation_bytes` 0, `path` must exist. Refuses a device that
/// fails `check_device_geometry`.
Result<std::unique_ptr<Storage>> open_file_storage(LinuxLoop& loop, const std::string& path,
                                                   uint64_t creation_bytes);

}  // namespace flowdisk
