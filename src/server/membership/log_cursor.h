// A position in the etcd entries under a prefix, whose keys end in a sequence number that grows in
// commit order.
#pragma once

#include <span>
#include <string>

#include "runtime/metadata_store.h"

namespace flowdisk {

class LogCursor {
 public:
  /// Starts at the entry with `sequence`. `prefix` ends in a slash.
  explicit LogCursor(std::string_view prefix, uint64_t sequence = 0);

  const MetadataRange& get_page() const { return page_; }
  /// `entries` are the result of reading `get_page`. Returns true unless they ended the log.
  bool advance_page(std::span<const MetadataEntry> entries);
  /// Returns the highest sequence number that has been passed.
  uint64_t get_sequence() const { return sequence_; }

 private:
  std::string make_key(uint64_t sequence) const;
  std::string make_end_key() const;
  /// Returns 0 for a key without a number.
  uint64_t parse_sequence(std::string_view key) const;

  std::string_view prefix_;
  uint64_t sequence_;
  MetadataRange page_;
};

}  // namespace flowdisk
