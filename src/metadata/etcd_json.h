// The messages of etcd's JSON gateway. Keys and values are Base64, 64-bit integers are strings, and
// fields with default values are absent.
#pragma once

#include <string>
#include <vector>

#include "runtime/metadata_store.h"

namespace flowdisk {

struct RangePage {
  std::vector<MetadataEntry> entries;
  /// The store's current revision.
  int64_t revision = 0;
  bool has_more = false;
  /// See `MetadataRange::checked_key`.
  MetadataEntry checked_entry;
};

/// Returns the body for /v3/kv/range. `revision` 0 reads the latest state.
std::string encode_range_request(const MetadataRange& range, int64_t revision);
/// The same with `range.checked_key`, for /v3/kv/txn.
std::string encode_checked_range_request(const MetadataRange& range, int64_t revision);
/// Returns the body for /v3/kv/txn.
std::string encode_transaction_request(const MetadataTransaction& transaction);

Result<RangePage> decode_range_response(const std::string& body);
Result<RangePage> decode_checked_range_response(const std::string& body);
/// Returns the revision, or `ErrorCode::kConflict`.
Result<int64_t> decode_transaction_response(const std::string& body);
/// Decodes a response whose `http_status` is not 200.
Error decode_error_response(long http_status, const std::string& body);

}  // namespace flowdisk
