// Divides the read of a large key range into requests.
#pragma once

#include <algorithm>

#include "runtime/metadata_store.h"

namespace flowdisk {

/// etcd counts all keys of a request's range, whatever its limit, so pages that each end with the
/// whole range take quadratic time. A page here ends with the common prefix of the previous one.
class RangePager {
 public:
  explicit RangePager(MetadataRange range) : page_(std::move(range)), end_key_(page_.end_key) {}

  /// Has the limit of the whole range.
  const MetadataRange& get_page() const { return page_; }

  /// Takes the reply for `get_page`, which `is_truncated` by a limit. Returns false at the end.
  bool advance_page(const std::vector<MetadataEntry>& entries, bool is_truncated) {
    if (is_truncated && !entries.empty()) {
      const std::string& first = entries.front().key;
      page_.start_key = entries.back().key + '\0';
      prefix_.assign(first.begin(), std::ranges::mismatch(first, entries.back().key).in1);
      widening_bytes_ = 1;
    } else if (page_.end_key == end_key_) {
      return false;
    } else {
      page_.start_key = page_.end_key;
      prefix_.resize(prefix_.size() - std::min(widening_bytes_, prefix_.size()));
      widening_bytes_ *= 2;
    }
    page_.end_key = end_key_;
    // The largest byte has no successor.
    prefix_.resize(prefix_.find_last_not_of('\xff') + 1);
    if (!prefix_.empty()) {
      std::string prefix_end = prefix_;
      ++prefix_end.back();
      page_.end_key = std::min(prefix_end, end_key_);
    }
    return true;
  }

 private:
  MetadataRange page_;
  std::string end_key_;
  std::string prefix_;
  /// By how much `prefix_` shrinks once it has no more keys.
  size_t widening_bytes_ = 1;
};

}  // namespace flowdisk
