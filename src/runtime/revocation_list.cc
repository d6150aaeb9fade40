#include "runtime/revocation_list.h"

#include <utility>

namespace flowdisk {

MinimumGenerations RevocationList::get_minimums() const {
  const std::lock_guard lock(mutex_);
  return minimums_;
}

uint64_t RevocationList::get_version() const {
  const std::lock_guard lock(mutex_);
  return version_;
}

bool RevocationList::is_removed(const KeyOwner& owner) const {
  const std::lock_guard lock(mutex_);
  const auto entry = minimums_.find(owner);
  return entry != minimums_.end() && entry->second % kGenerationStep != 0;
}

void RevocationList::merge_minimums(const MinimumGenerations& minimums) {
  const std::lock_guard lock(mutex_);
  const uint64_t previous_version = version_;
  for (const auto& [owner, minimum] : minimums) {
    if (minimum > 0 && !is_revoked({owner, minimum - 1})) {
      minimums_[owner] = minimum;
      ++version_;
    }
  }
  if (version_ != previous_version) {
    for (Watcher& watcher : watchers_) {
      notify_if_revoked(watcher);
    }
  }
}

Result<> RevocationList::check_key(const KeyIdentity& key) const {
  const std::lock_guard lock(mutex_);
  if (is_revoked(key)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the key of {} '{}' is revoked: it has generation {}, expected at least {}",
                      key.owner.role, key.owner.name, key.generation, minimums_.at(key.owner));
  }
  return {};
}

Result<> RevocationList::admit_key(const KeyIdentity& key) {
  merge_minimums({{key.owner, key.generation}});
  return check_key(key);
}

RevocationList::Watch RevocationList::watch_key(KeyIdentity key, Task on_revoked) {
  const std::lock_guard lock(mutex_);
  const auto watcher = watchers_.insert(watchers_.end(), {std::move(key), std::move(on_revoked)});
  notify_if_revoked(*watcher);
  return {nullptr, [list = shared_from_this(), watcher](std::nullptr_t) {
            const std::lock_guard erase_lock(list->mutex_);
            list->watchers_.erase(watcher);
          }};
}

std::set<KeyOwner> RevocationList::get_known_owners() const {
  const std::lock_guard lock(mutex_);
  return known_owners_;
}

void RevocationList::merge_known_owners(std::set<KeyOwner> owners) {
  const std::lock_guard lock(mutex_);
  known_owners_.merge(owners);
}

bool RevocationList::is_revoked(const KeyIdentity& key) const {
  const auto entry = minimums_.find(key.owner);
  return entry != minimums_.end() && key.generation < entry->second;
}

void RevocationList::notify_if_revoked(Watcher& watcher) const {
  if (watcher.on_revoked && is_revoked(watcher.key)) {
    std::exchange(watcher.on_revoked, nullptr)();
  }
}

}  // namespace flowdisk
