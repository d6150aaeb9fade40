// Durable storage. No callback runs inside a call to these interfaces.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/error.h"
#include "base/types.h"

namespace flowdisk {

/// Offsets, sizes and buffer addresses of `Storage` operations are multiples of this.
inline constexpr uint64_t kStorageAlignment = 4096;

using CompletionCallback = Callback<void(Result<>)>;

/// A part of the destination of a read, with its expected CRC32C.
struct BlockChecksum {
  uint32_t offset = 0;
  uint32_t length = 0;
  uint32_t checksum = 0;
};
using BlockChecksums = absl::InlinedVector<BlockChecksum, 2>;
/// The value is true if every block has its expected checksum.
using VerificationCallback = Callback<void(Result<bool>)>;

bool verify_blocks(ByteSpan bytes, std::span<const BlockChecksum> blocks);
/// The result has `kStorageAlignment`.
Buffer concatenate_parts(std::span<const Buffer> parts);

/// A file or block device. Concurrent operations complete in any order. A crash may lose, keep or
/// tear (at sector boundaries) each write that no completed `sync` covers.
class Storage {
 public:
  virtual ~Storage() = default;

  virtual uint64_t get_size() const = 0;
  virtual void read(uint64_t offset, Buffer destination, CompletionCallback on_done) = 0;
  virtual void write(uint64_t offset, Buffer source, CompletionCallback on_done) = 0;
  /// Like `write`, and this write is durable on completion.
  virtual void write_durably(uint64_t offset, Buffer source, CompletionCallback on_done) = 0;
  /// Makes durable every write that completed before this call.
  virtual void sync(CompletionCallback on_done) = 0;

  // An implementation may do the work on the bytes of these two on another thread.

  /// A `read`, followed by `verify_blocks`.
  virtual void read_and_verify(uint64_t offset, Buffer destination, BlockChecksums blocks,
                               VerificationCallback on_done);
  /// One `write` or `write_durably` of the concatenated `parts`. Only their total size is aligned.
  virtual void write_parts(uint64_t offset, std::vector<Buffer> parts, bool is_durable,
                           CompletionCallback on_done);
};

/// A small file that is replaced atomically, and that only one process holds at a time.
class StateFile {
 public:
  virtual ~StateFile() = default;

  /// Returns an empty string if the file does not exist.
  virtual Result<std::string> load() = 0;
  /// The contents are durable on completion. At most one `save` may be in progress.
  virtual void save(std::string contents, CompletionCallback on_done) = 0;
  /// Returns true if the latest completed `save` failed, but the next process loads its contents
  /// unless the machine restarts.
  virtual bool has_fallback_copy() const { return false; }
};

}  // namespace flowdisk
