// The authority's record of the keys that it has issued and revoked.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "config/files.h"
#include "runtime/revocation_list.h"

namespace flowdisk {

struct KeyRecord {
  /// Of the owner's newest key.
  uint32_t generation = 0;
  /// The keys of lower generations are revoked.
  uint32_t minimum_generation = 0;
  /// The key generation of each certificate for etcd, by serial number.
  std::map<std::string, uint32_t> etcd_certificates;

  bool has_valid_key() const { return generation >= minimum_generation; }
  uint32_t get_next_generation() const;
  /// Returns true if an earlier key still has access to etcd.
  bool has_replaced_etcd_key() const;
};

struct KeyRegistry {
  std::map<KeyOwner, KeyRecord> records;
  /// A `minimum_generation` has grown since the pool last confirmed them.
  bool has_unsent_revocations = false;
  /// The names of the etcd members that have a new key, until they are removed from etcd.
  std::set<std::string> reissued_etcd_members;
  /// The peer URL of each reissued or deleted etcd member by name, until it is removed from etcd.
  std::map<std::string, std::string> etcd_peer_urls;
  /// The serial numbers of etcd's list, to which another copy of the registry may have added.
  std::set<std::string> published_etcd_revocations;
  /// The generation of each key for etcd whose serial number only another copy of the registry has,
  /// until a revocation has reported that.
  std::map<KeyOwner, uint32_t> unknown_etcd_keys;

  /// Revokes every key that `owner` has had.
  void revoke_keys(const KeyOwner& owner, bool is_removed);
  std::vector<std::string> list_revoked_etcd_certificates() const;
};

/// These throw `Failure`. A missing file is an empty registry.
KeyRegistry load_key_registry(const Path& path);
void save_key_registry(const Path& path, const KeyRegistry& registry);

}  // namespace flowdisk
