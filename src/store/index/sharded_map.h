// A hash table that grows in small steps.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

namespace flowdisk::store {

/// Each shard grows by itself. One table of 500,000 keys would block the loop while it is rehashed.
template <typename Key, typename Value>
class ShardedMap {
 public:
  /// Returns null if `key` is absent.
  Value* find_value(const Key& key) const {
    const Shard& shard = shards_[get_shard_index(key)];
    const auto position = shard.find(key);
    return position == shard.end() ? nullptr : position->second;
  }
  void set_value(const Key& key, Value* value) { shards_[get_shard_index(key)][key] = value; }
  void erase_key(const Key& key) { shards_[get_shard_index(key)].erase(key); }
  void reserve_keys(size_t key_count) {
    for (Shard& shard : shards_) {
      shard.reserve(key_count / shards_.size());
    }
  }

 private:
  using Shard = absl::flat_hash_map<Key, Value*>;
  static constexpr int kShardBits = 6;

  /// A shard uses the low bits of the same hash.
  static size_t get_shard_index(const Key& key) {
    return absl::Hash<Key>()(key) >> (64 - kShardBits);
  }

  std::array<Shard, 1 << kShardBits> shards_;
};

}  // namespace flowdisk::store
