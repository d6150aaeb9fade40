// Mappings of memory files that an untrusted process owns.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "linux/loop/background_thread.h"
#include "runtime/ipc.h"

namespace flowdisk {

/// Set when an access to a mapping has found no page.
using FaultFlag = std::shared_ptr<std::atomic<bool>>;

/// Outlives its mappings, which only the loop's thread may access. Handles SIGBUS for them.
class SharedMapper {
 public:
  explicit SharedMapper(LinuxLoop& loop) : loop_(loop) {}

  Result<std::unique_ptr<SharedMemory>> map_memory(int descriptor, uint64_t offset, uint64_t size,
                                                   FaultFlag has_fault);

 private:
  class Mapping;

  void unmap_memory(std::span<std::byte> pages);

  LinuxLoop& loop_;
  size_t mapping_count_ = 0;
  uint64_t mapped_bytes_ = 0;
  /// The last mapping of an exited VM's memory frees all its pages, which can take seconds.
  std::optional<BackgroundThread> unmap_thread_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
