#pragma once

#include <string>

#include "base/error.h"

namespace flowdisk {

/// Allocates the holes of the file `path`, so that its writes cannot fail when the file system
/// becomes full. Does nothing for a block device. Allocates nothing and returns
/// `ErrorCode::kNoSpace` if that would leave the file system nearly full.
Result<> allocate_file(const std::string& path);

}  // namespace flowdisk
