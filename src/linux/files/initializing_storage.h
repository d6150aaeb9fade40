// The first durable write to a block of a preallocated file also commits the file
// system's journal, which takes several times as long. This storage therefore writes zeros ahead of
// small durable writes, where the file already reads as zeros. See journal/file-initialization.md.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/storage.h"

namespace flowdisk {

inline constexpr uint64_t kInitializedChunkBytes = 2 * kMiB;

/// Returns for each whole chunk of the file `path` whether none of its blocks has been written. The
/// result is empty unless that file is fully allocated, so that zeros take no space, and its file
/// system overwrites blocks in place.
std::vector<bool> find_unwritten_chunks(const std::string& path);

/// Every read returns the same bytes as without this wrapper, also after a crash.
std::unique_ptr<Storage> create_initializing_storage(std::unique_ptr<Storage> storage,
                                                     std::vector<bool> is_chunk_unwritten);

}  // namespace flowdisk
