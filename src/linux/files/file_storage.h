#pragma once

#include <memory>
#include <optional>
#include <string>

#include "linux/files/threaded_storage.h"

namespace flowdisk {

/// Opens the file or block device `path` with O_DIRECT and locks it; another holder gives
/// `ErrorCode::kConflict`. A missing or empty file becomes a sparse file of `creation_bytes`. Any
/// other file keeps its size. With `creation_bytes` 0, `path` must exist. Refuses a device that
/// fails `check_device_geometry`. Without `threshold`, the storage has no threads.
Result<std::unique_ptr<Storage>> open_file_storage(
    LinuxLoop& loop, const std::string& path, uint64_t creation_bytes,
    std::optional<StorageOffloadThreshold> threshold = {});

}  // namespace flowdisk
