#pragma once

#include <algorithm>

#include "base/types.h"
#include "protocol/cluster_map.pb.h"

namespace flowdisk {

/// A durable position that no store reaches, so that the next join takes the store for an old
/// image.
inline constexpr uint64_t kUnreachablePosition = uint64_t{1} << 62;

/// A durable state of a store. A store that was rolled back uses its commit sequences again. But it
/// saves a newer map after each join, before it acknowledges anything, so `saved_epoch` separates
/// it from every image of the history that it has left.
struct StorePosition {
  Epoch saved_epoch = 0;
  /// See `BlockStore::get_durable_position`.
  uint64_t sequence = 0;

  bool is_behind(StorePosition known) const {
    return saved_epoch < known.saved_epoch || sequence < known.sequence;
  }
  /// Both positions are of one process.
  void raise_to(StorePosition other) {
    saved_epoch = std::max(saved_epoch, other.saved_epoch);
    sequence = std::max(sequence, other.sequence);
  }
};

StorePosition get_store_position(const pb::ServerEntry& entry);
void set_store_position(pb::ServerEntry& entry, StorePosition position);
/// `position` is of the process that `entry` names. Returns true if the entry was behind.
bool raise_store_position(pb::ServerEntry& entry, StorePosition position);

}  // namespace flowdisk
