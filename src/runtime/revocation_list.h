// The keys that a process refuses. Each new key of a node or client has a higher generation, and
// the list holds the lowest generation that is still valid. Entries only grow, so the copies of
// different processes merge in any order, and no restore of an older copy revives a key.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/error.h"
#include "base/types.h"

namespace flowdisk {

/// The node or client to which a key belongs, as in its certificate.
struct KeyOwner {
  std::string role;
  std::string name;

  auto operator<=>(const KeyOwner&) const = default;
};

struct KeyIdentity {
  KeyOwner owner;
  /// A multiple of `kGenerationStep`; 0 for the owner's first key.
  uint32_t generation = 0;
};

/// A minimum between two generations says that the owner was removed, and has no valid key.
inline constexpr uint32_t kGenerationStep = 2;

using MinimumGenerations = std::map<KeyOwner, uint32_t>;

/// Thread-safe.
class RevocationList : public std::enable_shared_from_this<RevocationList> {
 public:
  /// Its destructor ends a watch.
  using Watch = std::shared_ptr<void>;

  /// Generations start again with each certificate authority, which `authority_id` identifies.
  explicit RevocationList(std::string authority_id = "") : authority_id_(std::move(authority_id)) {}

  const std::string& get_authority_id() const { return authority_id_; }
  MinimumGenerations get_minimums() const;
  /// Starts at 0, and grows with each change.
  uint64_t get_version() const;
  bool is_removed(const KeyOwner& owner) const;

  void merge_minimums(const MinimumGenerations& minimums);
  /// Fails with `ErrorCode::kPermissionDenied` if `key` is revoked.
  Result<> check_key(const KeyIdentity& key) const;
  /// Like `check_key`, for an authenticated peer. The use of a key revokes its predecessors.
  Result<> admit_key(const KeyIdentity& key);
  /// Calls `on_revoked` once `key` is revoked, possibly inside this call. It runs on any thread,
  /// and must not use the list. A `shared_ptr` must own the list, because a socket may outlive its
  /// network until its last transfer has ended.
  Watch watch_key(KeyIdentity key, Task on_revoked);

  /// The owners whose keys the pool has seen. An older copy of the authority's registry lacks some
  /// of them, and could not revoke their keys. They do not change the version.
  std::set<KeyOwner> get_known_owners() const;
  void merge_known_owners(std::set<KeyOwner> owners);

 private:
  struct Watcher {
    KeyIdentity key;
    /// Null after its call.
    Task on_revoked;
  };

  bool is_revoked(const KeyIdentity& key) const;
  void notify_if_revoked(Watcher& watcher) const;

  const std::string authority_id_;
  mutable std::mutex mutex_;
  /// Has no value of 0.
  MinimumGenerations minimums_;
  std::set<KeyOwner> known_owners_;
  uint64_t version_ = 0;
  std::list<Watcher> watchers_;
};

}  // namespace flowdisk
