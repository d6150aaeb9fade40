// Blocking file system calls that storage, state files and configuration files share.
#pragma once

#include <string>

#include "linux/file_descriptor.h"

namespace flowdisk {

/// Takes an exclusive lock on `file`, which was opened from `path`. The lock of a killed process
/// lasts until the kernel has ended its I/O, so this waits for up to one second.
Result<> lock_file(const FileDescriptor& file, const std::string& path);

/// Makes the directory entry of `path` durable.
Result<> sync_parent_directory(const std::string& path);

/// Replaces `path` atomically and durably. `file` is the result of creating `temporary_path`; if
/// that failed, `errno` has the cause.
Result<> replace_file(const std::string& path, std::string_view contents,
                      const std::string& temporary_path, const FileDescriptor& file);

}  // namespace flowdisk
