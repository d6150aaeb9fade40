// The leaves of one partition of a memtable. See journal/write-regression.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "store/index/run_entry.h"

namespace flowdisk::store {

struct MemtableLeaf {
  /// Ascending and disjoint.
  std::vector<Entry> entries;
  absl::InlinedVector<Session, 1> sessions;
  /// The last result of `find_entry`. A write searches for its sector five times or more.
  mutable size_t cursor = 0;

  /// Returns the index of the first entry that ends after `sector`.
  size_t find_entry(uint64_t sector) const;
};

/// A sorted array of leaves. Most partitions have one, which is stored inline, because each pointer
/// on the way to an entry costs a cache miss.
class LeafList {
 public:
  struct Slot {
    /// The leaf's entries belong to `layer`, and lie between `sector` and that of the next slot.
    uint64_t sector : 48 = 0;
    uint64_t layer : 16 = 0;
    /// Includes `get_block_mask` of each entry, so most searches without a result skip the leaf.
    uint64_t block_mask = 0;
    /// Null for the inline leaf.
    std::unique_ptr<MemtableLeaf> leaf;
  };

  /// Returns a bit for each block of the sectors from `begin` to `end`, modulo 64.
  static uint64_t get_block_mask(uint64_t begin, uint64_t end);

  size_t size() const { return slots_.size(); }
  bool empty() const { return slots_.empty(); }
  Slot& get_slot(size_t index) { return slots_[index]; }
  const Slot& get_slot(size_t index) const { return slots_[index]; }
  MemtableLeaf& get_leaf(size_t index) {
    return slots_[index].leaf ? *slots_[index].leaf : inline_leaf_;
  }
  const MemtableLeaf& get_leaf(size_t index) const {
    return slots_[index].leaf ? *slots_[index].leaf : inline_leaf_;
  }

  /// Returns the index of the leaf of `layer` that covers `sector`, or else of the next leaf. No
  /// leaf before `first_index` is the result.
  size_t find_leaf(LayerId layer, uint64_t sector, size_t first_index = 0) const;
  /// Invalidates the references to slots, but not those to leaves.
  void insert_leaf(size_t index, LayerId layer, uint64_t sector, MemtableLeaf leaf);
  void erase_leaves(size_t first_index, size_t end_index);
  /// Clears the bits of `Slot::block_mask` that no entry has.
  void update_block_mask(size_t index);

 private:
  absl::InlinedVector<Slot, 1> slots_;
  MemtableLeaf inline_leaf_;
};

}  // namespace flowdisk::store
