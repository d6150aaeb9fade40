#include "store/index/leaf_list.h"

#include <bit>

#include "store/index/array_search.h"

namespace flowdisk::store {

static_assert(kSectorLimit < uint64_t{1} << 48 && kMaxLayer < 1 << 16);

size_t MemtableLeaf::find_entry(uint64_t sector) const {
  if (cursor > entries.size() || (cursor > 0 && entries[cursor - 1].get_end() > sector) ||
      (cursor < entries.size() && entries[cursor].get_end() <= sector)) {
    cursor = find_partition_point<Entry>(
        entries, [&](size_t index) { return entries[index].sector <= sector; });
    cursor -= cursor > 0 && entries[cursor - 1].get_end() > sector ? 1 : 0;
  }
  return cursor;
}

uint64_t LeafList::get_block_mask(uint64_t begin, uint64_t end) {
  const uint64_t first_block = begin / kMaxBlockSectors;
  const uint64_t block_count = (std::max(begin + 1, end) - 1) / kMaxBlockSectors - first_block + 1;
  return block_count >= 64
             ? ~uint64_t{0}
             : std::rotl((uint64_t{1} << block_count) - 1, static_cast<int>(first_block % 64));
}

size_t LeafList::find_leaf(LayerId layer, uint64_t sector, size_t first_index) const {
  const Slot* const first = slots_.begin() + first_index;
  const Slot* const next = std::partition_point(first, slots_.end(), [&](const Slot& slot) {
    return slot.layer < layer || (slot.layer == layer && slot.sector <= sector);
  });
  return next - slots_.begin() - (next != first && next[-1].layer == layer ? 1 : 0);
}

void LeafList::insert_leaf(size_t index, LayerId layer, uint64_t sector, MemtableLeaf leaf) {
  Slot slot{.sector = sector, .layer = layer};
  if (slots_.empty()) {
    inline_leaf_ = std::move(leaf);
  } else {
    slot.leaf = std::make_unique<MemtableLeaf>(std::move(leaf));
  }
  slots_.insert(slots_.begin() + index, std::move(slot));
  update_block_mask(index);
}

void LeafList::erase_leaves(size_t first_index, size_t end_index) {
  for (size_t index = first_index; index < end_index; ++index) {
    get_leaf(index) = {};
  }
  slots_.erase(slots_.begin() + first_index, slots_.begin() + end_index);
}

void LeafList::update_block_mask(size_t index) {
  slots_[index].block_mask = 0;
  for (const Entry& entry : get_leaf(index).entries) {
    slots_[index].block_mask |= get_block_mask(entry.sector, entry.get_end());
  }
}

}  // namespace flowdisk::store
