#include "server/membership/log_cursor.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace flowdisk {
namespace {

constexpr size_t kPageEntryCount = 1024;

}  // namespace

LogCursor::LogCursor(std::string_view prefix, uint64_t sequence)
    : prefix_(prefix),
      sequence_(sequence),
      page_{make_key(sequence), make_end_key(), kPageEntryCount} {}

std::string LogCursor::make_key(uint64_t sequence) const {
  return fmt::format("{}{:020}", prefix_, sequence);
}

std::string LogCursor::make_end_key() const {
  std::string key(prefix_);
  ++key.back();
  return key;
}

uint64_t LogCursor::parse_sequence(std::string_view key) const {
  uint64_t sequence = 0;
  std::from_chars(key.begin() + prefix_.size(), key.end(), sequence);
  return sequence;
}

bool LogCursor::advance_page(std::span<const MetadataEntry> entries) {
  for (const MetadataEntry& entry : entries) {
    sequence_ = std::max(sequence_, parse_sequence(entry.key));
    page_.start_key = entry.key + '\0';
  }
  const bool is_full = entries.size() == kPageEntryCount;
  const bool has_more = is_full || page_.end_key != make_end_key();
  // etcd counts all keys of a range, whatever its limit. `RangePager` could skip a key that is
  // committed between two pages.
  page_.end_key = is_full
                      ? make_key(sequence_ + 2 * (sequence_ - parse_sequence(entries.front().key)))
                      : make_end_key();
  return has_more;
}

}  // namespace flowdisk
