// Durable storage. No callback runs inside a call to these interfaces.
#pragma once

#include <string>

#include "base/buffer.h"
#include "base/error.h"
#include "base/types.h"

namespace flowdisk {

/// Offsets, sizes and buffer addresses of `Storage` operations are multiples of this.
inline constexpr uint64_t kStorageAlignment = 4096;

using CompletionCallback = Callback<void(Result<>)>;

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
