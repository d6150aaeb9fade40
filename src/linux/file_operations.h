// Blocking file system calls that storage and state files share.
#pragma once

#include <string>

#include "linux/file_descriptor.h"

namespace flowdisk {

/// Takes an exclusive lock on `file`, which was opened from `path`. The lock of a killed process
/// lasts until the kernel has ended its I/O, so this waits for up to one second.
Result<> lock_file(const FileDescriptor& file, const std::string& path);

/// Makes the directory entry of `path` durable.
Result<> sync_parent_directory(const std::string& path);

}  // namespace flowdisk
