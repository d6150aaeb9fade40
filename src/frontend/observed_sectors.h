// What other connections have read while an NBD writer may resend its writes.
//
// Such a read can return a write that has taken effect without a reply. The client may resend that
// write after an overlapping one, and NBD does not tell a resend from a new write. Only an error is
// right for both (journal/VM-30-resend-equals-new-write.md).
#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "base/buffer.h"
#include "base/types.h"

namespace flowdisk::frontend {

class ObservedSectors {
 public:
  /// Bounds the memory to about 1 MiB.
  static constexpr size_t kMaxSectorCount = 32 * 1024;

  /// `pieces` are consecutive. The first value of each sector counts.
  void record_read(uint64_t client_id, ByteRange range, std::span<const Buffer> pieces);
  /// Returns false if the write would return a sector to the value that another client has read,
  /// after an earlier write has replaced that. `data` is empty for zeros.
  bool admit_write(uint64_t client_id, ByteRange range, ByteSpan data);
  /// Returns false if a read has exceeded `kMaxSectorCount`.
  bool is_complete() const { return is_complete_; }

 private:
  struct Observation {
    /// 0 if several clients have read the sector.
    uint64_t client_id = 0;
    uint32_t checksum = 0;
    bool is_replaced = false;
  };

  /// By offset.
  absl::btree_map<uint64_t, Observation> observations_;
  bool is_complete_ = true;
};

}  // namespace flowdisk::frontend
