#pragma once

#include <optional>
#include <string>

#include "base/error.h"

namespace flowdisk {

/// Returns the size of the prefix of the sparse file `path` for which its file system has room, if
/// that is not the whole file. The file's allocated blocks are taken to lie in that prefix. Returns
/// no size for a block device.
Result<std::optional<uint64_t>> find_writable_prefix(const std::string& path,
                                                     uint64_t needed_bytes = 0);

struct FileSystemSpace {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
};

/// Returns the size of that prefix for a file that has `allocated_bytes`. It leaves 5% of the file
/// system to others, unless it would then be shorter than `needed_bytes`.
uint64_t compute_prefix_bytes(FileSystemSpace space, uint64_t allocated_bytes,
                              uint64_t needed_bytes);

/// Allocates the holes of the file `path`, or of its first `prefix_bytes`, so that writes there
/// cannot fail when the file system becomes full. Does nothing for a block device.
Result<> allocate_file(const std::string& path, std::optional<uint64_t> prefix_bytes = {});

}  // namespace flowdisk
