// P1 and P2: every 512-byte sector is a linearizable register with a single writer.
#pragma once

#include "check/record.h"

namespace flowdisk::check {

struct ConsistencyResult {
  uint64_t verified_sector_count = 0;
  /// P1: sectors in which a read returned corrupt data or missed an acknowledged write.
  uint64_t lost_sector_count = 0;
  /// P2: sectors whose history has no linearization. Includes the lost sectors.
  uint64_t nonlinearizable_sector_count = 0;
  /// P2: writes that succeeded although a later owner had completed a request before their issue.
  uint64_t unfenced_write_count = 0;
  /// Descriptions of the first few violations.
  std::vector<std::string> examples;
};

/// Exact for data writes, whose values are unique. A read of zeros that several concurrent trims
/// could explain is accepted if any one of them does.
ConsistencyResult check_consistency(const DiskRecord& disk);

}  // namespace flowdisk::check
