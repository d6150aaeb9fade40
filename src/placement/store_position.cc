#include "placement/store_position.h"

namespace flowdisk {

StorePosition get_store_position(const pb::ServerEntry& entry) {
  return {.saved_epoch = entry.saved_epoch(), .sequence = entry.durable_position()};
}

void set_store_position(pb::ServerEntry& entry, StorePosition position) {
  entry.set_saved_epoch(position.saved_epoch);
  entry.set_durable_position(position.sequence);
}

bool raise_store_position(pb::ServerEntry& entry, StorePosition position) {
  const bool is_behind = get_store_position(entry).is_behind(position);
  position.raise_to(get_store_position(entry));
  set_store_position(entry, position);
  return is_behind;
}

}  // namespace flowdisk
