// A linearizable key-value store with compare-and-swap. Every call completes within a bounded
// time and never inside the call. After `ErrorCode::kUnavailable` the outcome is unknown: a
// transaction may have been applied, or may be applied later.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/types.h"

namespace flowdisk {

/// etcd's default for --max-txn-ops.
inline constexpr size_t kMaxTransactionOperations = 128;

struct MetadataEntry {
  std::string key;
  std::string value;
  /// The store revision of the last change to this key.
  int64_t revision = 0;
};

struct MetadataRange {
  std::string start_key;
  /// Exclusive. Empty selects `start_key` alone.
  std::string end_key;
  /// The maximum entry count; 0 means none.
  size_t limit = 0;
  /// The entries then have empty values.
  bool omits_values = false;
  /// Optional: each request also reads this key, atomically, and passes it to `check_response` with
  /// its own entries. An absent key has the revision 0.
  std::string checked_key;
  /// After an error, the endpoint that has answered counts as unavailable.
  std::function<Result<>(const MetadataEntry&, std::span<const MetadataEntry>)> check_response;
};

struct MetadataTransaction {
  struct Condition {
    std::string key;
    /// 0 requires that the key does not exist.
    int64_t revision = 0;
    /// Optional: the key must have this value too. Revisions repeat after a restore.
    std::optional<std::string> value;
    /// Optional, for a large value: the key's value must start with this, and be longer.
    std::string value_prefix;
  };
  struct Mutation {
    std::string key;
    /// No value deletes the key.
    std::optional<std::string> value;
  };

  std::vector<Condition> conditions;
  /// A key appears at most once.
  std::vector<Mutation> mutations;
};

class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  /// Returns the entries in key order.
  virtual void read(MetadataRange range,
                    Callback<void(Result<std::vector<MetadataEntry>>)> on_done) = 0;
  /// Returns the revision of the changes, or `ErrorCode::kConflict` if a condition is false.
  virtual void commit(MetadataTransaction transaction, Callback<void(Result<int64_t>)> on_done) = 0;
};

}  // namespace flowdisk
