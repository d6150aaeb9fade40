// A backup of the metadata is JSON: {"format_version", "crc32c", "entries": [[key, base64 value]]}.
#pragma once

#include <vector>

#include "config/files.h"
#include "runtime/metadata_store.h"

namespace flowdisk {

/// These throw `Failure`.
void save_backup_file(const Path& path, const std::vector<MetadataEntry>& entries);
std::vector<MetadataEntry> load_backup_file(const Path& path);

}  // namespace flowdisk
