// The hosts whose hook has seen libvirt begin to migrate a disk's domain away.
#pragma once

#include <map>
#include <string>

#include "base/types.h"

namespace flowdisk {

class MigrationConsents {
 public:
  void add_consent(DiskId disk, const std::string& host, Time now) {
    std::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
    expiry_times_[{disk, host}] = now + kValidity;
  }

  bool has_consent(DiskId disk, const std::string& host, Time now) const {
    const auto entry = expiry_times_.find({disk, host});
    return entry != expiry_times_.end() && now < entry->second;
  }

 private:
  /// The source repeats its consent several times a second while the migration lasts.
  static constexpr Duration kValidity = 3s;

  std::map<std::pair<DiskId, std::string>, Time> expiry_times_;
};

}  // namespace flowdisk
