#include "node/shared_segment.h"

#include <sys/shm.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/checksum.h"
#include "base/types.h"
#include "linux/file_descriptor.h"

namespace flowdisk {

/// Only the pages in use take memory.
struct SharedSegment::Contents {
  /// The key has only half of its bits. 0 in a new segment.
  uint64_t name_hash;
  uint64_t used_bytes;
  alignas(4096) std::array<std::byte, 64 * kMiB> bytes;
};

Result<std::shared_ptr<SharedSegment>> SharedSegment::attach_segment(const std::string& name) {
  return open_segment(name, IPC_CREAT | SHM_NORESERVE | 0600);
}

std::shared_ptr<SharedSegment> SharedSegment::find_segment(const std::string& name) {
  return open_segment(name, 0).value_or(nullptr);
}

Result<std::shared_ptr<SharedSegment>> SharedSegment::open_segment(const std::string& name,
                                                                   int flags) {
  uint64_t name_hash = geteuid();
  for (const char character : name) {
    name_hash = mix_bits(name_hash + static_cast<unsigned char>(character));
  }
  // Key 0 is IPC_PRIVATE.
  const auto key = static_cast<key_t>(name_hash | 1);
  const int id = shmget(key, sizeof(Contents), flags);
  shmid_ds status{};
  if (id < 0 || shmctl(id, IPC_STAT, &status) != 0) {
    return make_system_error(errno, "cannot open the shared memory segment of", name);
  }
  if (status.shm_perm.cuid != geteuid()) {
    return make_error(ErrorCode::kPermissionDenied, "shared memory key {:#x} belongs to user {}",
                      static_cast<uint32_t>(key), status.shm_perm.cuid);
  }
  void* const address = shmat(id, nullptr, 0);
  if (reinterpret_cast<intptr_t>(address) == -1) {
    return make_system_error(errno, "cannot attach the shared memory segment of", name);
  }
  std::shared_ptr<SharedSegment> memory(new SharedSegment(id, static_cast<Contents*>(address)));
  if (memory->contents_->name_hash != 0 && memory->contents_->name_hash != name_hash) {
    return make_error(ErrorCode::kPermissionDenied, "shared memory key {:#x} is not that of '{}'",
                      static_cast<uint32_t>(key), name);
  }
  memory->contents_->name_hash = name_hash;
  return memory;
}

SharedSegment::~SharedSegment() { shmdt(contents_); }

std::span<std::byte> SharedSegment::extend_bytes(size_t min_bytes) {
  // The socket holder reads the segment of a live agent, and must not undo a concurrent extension.
  if (min_bytes > contents_->used_bytes) {
    contents_->used_bytes = min_bytes;
  }
  return std::span(contents_->bytes)
      .first(std::min<uint64_t>(contents_->used_bytes, contents_->bytes.size()));
}

void SharedSegment::remove_segment() const { shmctl(id_, IPC_RMID, nullptr); }

}  // namespace flowdisk
