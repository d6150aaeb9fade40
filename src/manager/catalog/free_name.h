// The names that a metadata restore gives to disks.
#pragma once

#include <absl/functional/function_ref.h>

#include "manager/catalog/catalog_keys.h"

namespace flowdisk {

/// Returns "PREFIX-ID", or else the first of "PREFIX-ID-2", "PREFIX-ID-3" and so on for which
/// `is_free` holds. An earlier restore or an operator may have used any of them.
inline std::string choose_free_name(std::string_view prefix, uint64_t disk_id,
                                    absl::FunctionRef<bool(const std::string&)> is_free) {
  const std::string base = fmt::format("{}-{}", prefix, format_disk_id(disk_id));
  std::string name = base;
  for (size_t suffix = 2; !is_free(name); ++suffix) {
    name = fmt::format("{}-{}", base, suffix);
  }
  return name;
}

}  // namespace flowdisk
