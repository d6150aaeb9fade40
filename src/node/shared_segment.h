#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/error.h"

namespace flowdisk {

/// A System V segment. It outlives its processes, and needs no directory or file system.
class SharedSegment {
 public:
  /// Finds or creates the segment of this user with `name`. Fails if another has taken its key.
  static Result<std::shared_ptr<SharedSegment>> attach_segment(const std::string& name);
  /// Like `attach_segment`, but returns null instead of a new segment or an error.
  static std::shared_ptr<SharedSegment> find_segment(const std::string& name);
  SharedSegment(const SharedSegment&) = delete;
  SharedSegment& operator=(const SharedSegment&) = delete;
  ~SharedSegment();

  /// A `PersistentMemory` of at most 64 MiB.
  std::span<std::byte> extend_bytes(size_t min_bytes);
  /// The next `attach_segment` gets an empty segment. This object stays usable.
  void remove_segment() const;

 private:
  struct Contents;

  /// `flags` are those of shmget(2).
  static Result<std::shared_ptr<SharedSegment>> open_segment(const std::string& name, int flags);

  SharedSegment(int id, Contents* contents) : id_(id), contents_(contents) {}

  const int id_;
  Contents* const contents_;
};

}  // namespace flowdisk
