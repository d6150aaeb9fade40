#include "cli/backup_file.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "config/failure.h"

namespace flowdisk {
namespace {

using nlohmann::json;
using EncodedEntries = std::vector<std::pair<std::string, std::string>>;

constexpr int kFormatVersion = 1;
constexpr size_t kMaxBackupBytes = kGiB;

uint32_t compute_checksum(const EncodedEntries& entries) {
  const std::string text = json(entries).dump();
  return compute_crc32c(std::as_bytes(std::span(text)));
}

EncodedEntries parse_backup(const Path& path) try {
  const json backup = json::parse(read_file(path, kMaxBackupBytes));
  if (const int version = backup.at("format_version"); version != kFormatVersion) {
    throw Failure("'{}': format_version {}: expected {}", path.string(), version, kFormatVersion);
  }
  auto entries = backup.at("entries").get<EncodedEntries>();
  if (backup.at("crc32c") != compute_checksum(entries)) {
    throw Failure("'{}': the checksum does not match, so the backup is damaged", path.string());
  }
  return entries;
} catch (const json::exception& error) {
  throw Failure("'{}': expected a complete file from 'metadata backup': {:.120}", path.string(),
                error.what());
}

}  // namespace

void save_backup_file(const Path& path, const std::vector<MetadataEntry>& entries) {
  EncodedEntries encoded;
  for (const MetadataEntry& entry : entries) {
    encoded.emplace_back(entry.key, absl::Base64Escape(entry.value));
  }
  const json backup{{"format_version", kFormatVersion},
                    {"crc32c", compute_checksum(encoded)},
                    {"entries", encoded}};
  write_private_file(path, backup.dump() + "\n");
}

std::vector<MetadataEntry> load_backup_file(const Path& path) {
  std::vector<MetadataEntry> entries;
  for (const auto& [key, value] : parse_backup(path)) {
    entries.push_back({.key = key});
    if (!absl::Base64Unescape(value, &entries.back().value)) {
      throw Failure("'{}': the value of '{}' is not base64", path.string(), key);
    }
  }
  return entries;
}

}  // namespace flowdisk
