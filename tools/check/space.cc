#include "check/space.h"

#include <algorithm>

namespace flowdisk::check {

bool is_overwrite(const DiskRecord& disk, const Request& request, Duration freeze_time) {
  struct SectorHistory {
    Duration write_issued = Duration::min();
    Duration zero_completed = Duration::min();
  };
  const ByteRange range{request.offset, request.length};
  std::vector<SectorHistory> sectors(range.length / kSectorBytes);
  for (const Request& other : disk.requests) {
    if (!other.is_mutation() || other.issued > request.completed) {
      continue;
    }
    const uint64_t end = std::min(range.end(), other.offset + other.length);
    for (uint64_t offset = std::max(range.offset, other.offset); offset < end;
         offset += kSectorBytes) {
      SectorHistory& sector = sectors[(offset - range.offset) / kSectorBytes];
      if (other.type != RequestType::kWrite) {
        sector.zero_completed = std::max(sector.zero_completed, other.completed);
      } else if (other.outcome == Outcome::kSuccess && other.completed < request.issued) {
        sector.write_issued = std::max(sector.write_issued, other.issued);
      }
    }
  }
  return std::ranges::all_of(sectors, [&](const SectorHistory& sector) {
    return std::max(sector.zero_completed, freeze_time) < sector.write_issued;
  });
}

}  // namespace flowdisk::check
