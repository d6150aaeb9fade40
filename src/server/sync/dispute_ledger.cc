#include "server/sync/dispute_ledger.h"

#include <algorithm>

#include "server/device/index_access.h"

namespace flowdisk {
namespace {

/// The sequences of a dispute's tombstone.
constexpr uint64_t kOneSuspect = 1;
constexpr uint64_t kSeveralSuspects = 2;

}  // namespace

bool DisputeLedger::write_disputes(std::span<const Dispute> disputes) {
  drop_disputes();
  return std::ranges::all_of(disputes, [this](const Dispute& dispute) {
    return merge_extent(
        store_, get_ledger_group(),
        {.disk = dispute.disk,
         .range = dispute.range,
         .version = {dispute.fence, dispute.has_one_suspect ? kOneSuspect : kSeveralSuspects},
         .kind = ExtentKind::kZero},
        {}, [](const Extent&) { return true; });
  });
}

void DisputeLedger::drop_disputes() {
  if (store_.has_extents(get_ledger_group())) {
    store_.drop_group(get_ledger_group());
  }
}

RangeList DisputeLedger::list_disputed_ranges(const Extent& newest) const {
  return select_ranges(
      store_, get_ledger_group(), newest.disk, newest.range,
      [&](const Extent& dispute) { return newest.version.session < dispute.version.session; });
}

std::vector<StoredRange> DisputeLedger::list_open_disputes() const {
  std::vector<StoredRange> ranges;
  store_.visit_layers({get_ledger_group(), {}, kLastExtentKey}, [&](const Extent& dispute) {
    const auto is_open = [&](const Extent& local) {
      return local.version.session < dispute.version.session;
    };
    const std::optional<RangePin> pin = store_.try_pin_range(
        create_key_range(group_, dispute.disk, dispute.range), kMaxPinExtentCount);
    const ByteRange cached =
        pin ? clip_to_pin(dispute.range, *pin) : ByteRange{dispute.range.offset, 0};
    if (pin) {
      for (const ByteRange range : select_ranges(store_, group_, dispute.disk, cached, is_open)) {
        ranges.push_back({group_, dispute.disk, range});
      }
    }
    if (cached != dispute.range) {
      ranges.push_back({group_, dispute.disk, remove_prefix(dispute.range, cached)});
    }
  });
  return ranges;
}

void DisputeLedger::clear_suspect(DiskId disk, ByteRange range, Session session) {
  merge_extent(
      store_, get_ledger_group(), {.disk = disk, .range = range, .kind = ExtentKind::kZero}, {},
      [&](const Extent& dispute) { return dispute.version == Version{session, kOneSuspect}; });
}

}  // namespace flowdisk
