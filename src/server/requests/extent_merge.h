// Conditional replacement of stored ranges, and their comparison between servers. A function that
// takes a store requires a pin of its range.
#pragma once

#include <absl/container/inlined_vector.h>

#include <limits>
#include <vector>

#include "protocol/peer.pb.h"
#include "store/block_store.h"

namespace flowdisk {

inline constexpr ExtentKey kLastExtentKey{std::numeric_limits<DiskId>::max(), kMaxDiskBytes};

using RangeList = absl::InlinedVector<ByteRange, 2>;
/// A never-written range is passed as a `kZero` extent with the default version.
using ExtentPredicate = absl::FunctionRef<bool(const Extent&)>;

/// Returns true if `range` is sector-aligned, not empty and inside one layer.
bool is_valid_range(ByteRange range);
/// Returns true if `incoming` is newer than `local`, or restores its lost data.
bool is_newer_extent(const Extent& incoming, const Extent& local);

/// Extends the last of `ranges` if `range` is adjacent to it.
void append_range(RangeList& ranges, ByteRange range);
/// Returns the maximal parts of `range` whose stored extents satisfy `predicate`.
RangeList select_ranges(const BlockStore& store, GroupId group, DiskId disk, ByteRange range,
                        ExtentPredicate predicate);
/// A read of a torn extent must wait, and not fail, because an older version may replace it.
bool has_torn_extent(const BlockStore& store, GroupId group, DiskId disk, ByteRange range);
/// Returns the current and the retained extents of `range`, clipped to it.
std::vector<Extent> list_versions(const BlockStore& store, GroupId group, DiskId disk,
                                  ByteRange range);
/// Returns the maximal parts of `extent` that `merge_extent` would store.
RangeList list_missing_ranges(const BlockStore& store, GroupId group, const Extent& extent,
                              ExtentPredicate should_replace);
/// Removes the retained versions that are newer than `extent` and satisfy `should_replace`. Returns
/// false if the store has no room.
bool release_replaced_versions(BlockStore& store, GroupId group, const Extent& extent,
                               ExtentPredicate should_replace);
/// Stores `extent` over the stored extents that satisfy `should_replace`. An extent with the
/// default version erases them. Where a newer extent stays and is in doubt, `extent` becomes a
/// retained version, because it may be the acknowledged one. Returns false, and changes nothing, if
/// the store has no room. With `may_use_reserve`, new data has as much room as an overwrite.
bool merge_extent(BlockStore& store, GroupId group, const Extent& extent, const Buffer& data,
                  ExtentPredicate should_replace, bool may_use_reserve = false);

/// The digest of an interval is the sum of these values. It does not depend on how a store has
/// split its extents.
uint64_t compute_extent_digest(const Extent& extent);

void encode_extent(const Extent& extent, pb::Extent* message);
Extent decode_extent(const pb::Extent& message);
bool is_valid_extent(const pb::Extent& message);
void encode_key(ExtentKey key, pb::ExtentKey* message);
ExtentKey decode_key(const pb::ExtentKey& message);

}  // namespace flowdisk
