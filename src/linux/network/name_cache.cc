#include "linux/network/name_cache.h"

#include <map>
#include <memory>
#include <mutex>
#include <thread>

namespace flowdisk {
namespace {

constexpr Duration kRefreshInterval = 1s;

struct NameCache {
  struct Entry {
    std::optional<Result<std::vector<SocketAddress>>> answer;
    /// The maximum while a lookup runs.
    std::chrono::steady_clock::time_point refresh_time;

    void record_answer(Result<std::vector<SocketAddress>> result) {
      if (result || !answer || !*answer) {
        answer = std::move(result);
      }
      refresh_time = std::chrono::steady_clock::now() + kRefreshInterval;
    }
  };

  std::mutex mutex;
  std::map<std::string, Entry> entries;
};

}  // namespace

std::optional<Result<std::vector<SocketAddress>>> find_cached_addresses(
    const std::string& address) {
  if (auto numeric = resolve_address(address, NameLookup::kNumericOnly);
      numeric || numeric.error().code == ErrorCode::kInvalidArgument) {
    return numeric;
  }
  // Shared with the lookups, which may still run when the process exits.
  static const auto cache = std::make_shared<NameCache>();
  const std::lock_guard lock(cache->mutex);
  NameCache::Entry& entry = cache->entries[address];
  if (std::chrono::steady_clock::now() >= entry.refresh_time) {
    entry.refresh_time = std::chrono::steady_clock::time_point::max();
    try {
      std::thread([owner = cache, &entry, address] {
        auto result = resolve_address(address, NameLookup::kBlocking);
        const std::lock_guard answer_lock(owner->mutex);
        entry.record_answer(std::move(result));
      }).detach();
    } catch (const std::system_error& error) {
      entry.record_answer(make_error(ErrorCode::kUnavailable,
                                     "cannot start a thread to resolve address '{}': {}", address,
                                     error.what()));
    }
  }
  return entry.answer;
}

}  // namespace flowdisk
