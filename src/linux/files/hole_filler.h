// Writes zeros into the holes of a file shortly before small durable writes reach them. Such a
// write takes three times as long in a hole, because it waits for the file system's journal. See
// journal/filling-holes.md.
#pragma once

#include <memory>
#include <vector>

#include "linux/file_descriptor.h"
#include "runtime/event_loop.h"
#include "runtime/storage.h"

namespace flowdisk {

inline constexpr uint64_t kHoleChunkBytes = 1 * kMiB;
/// The filling starts once durable writes have reached this many holes, so that the file of an
/// empty store stays sparse.
inline constexpr uint64_t kMinWrittenHoleCount = 8;
/// How far beyond a write the holes are filled.
inline constexpr uint64_t kFilledChunkCount = 16;

/// Returns, for each whole chunk of the first `size` bytes, whether it has never been written.
/// Returns no chunks unless `file` is on a file system that overwrites in place.
std::vector<bool> find_hole_chunks(const FileDescriptor& file, uint64_t size);

/// The result reads and writes like `storage`, which nothing else may write.
std::unique_ptr<Storage> create_hole_filler(EventLoop& loop, std::unique_ptr<Storage> storage,
                                            std::vector<bool> is_hole);

}  // namespace flowdisk
