#include "server/requests/extent_merge.h"

#include "base/byte_ranges.h"
#include "base/checksum.h"
#include "protocol/session_codec.h"

namespace flowdisk {
namespace {

struct MergePlan {
  RangeList replaced_ranges;
  /// The parts that go beneath a newer extent.
  std::vector<ByteRange> retained_ranges;
  bool has_history = false;
};

/// Returns the parts of `extent.range` outside `covered_ranges`, which are ascending and inside it.
std::vector<ByteRange> list_gaps(const Extent& extent,
                                 const std::vector<ByteRange>& covered_ranges) {
  std::vector<ByteRange> gaps{extent.range};
  for (const ByteRange covered : covered_ranges) {
    gaps.back().length = covered.offset - gaps.back().offset;
    gaps.push_back({covered.end(), extent.range.end() - covered.end()});
  }
  std::erase_if(gaps, [](ByteRange gap) { return gap.length == 0; });
  return gaps;
}

MergePlan plan_merge(const BlockStore& store, GroupId group, const Extent& extent,
                     ExtentPredicate should_replace) {
  MergePlan plan{.has_history = extent.has_history};
  bool is_newest = true;
  bool has_doubt = false;
  plan.replaced_ranges =
      select_ranges(store, group, extent.disk, extent.range, [&](const Extent& local) {
        is_newest &= local.version < extent.version;
        has_doubt |= local.is_in_doubt;
        const bool is_replaced = should_replace(local);
        // A tombstone cannot be lost, so none needs another one to fall back to.
        if (!is_replaced && local.is_in_doubt && local.version > extent.version &&
            (local.kind != ExtentKind::kZero || extent.kind != ExtentKind::kZero) &&
            extent.version != Version{}) {
          plan.retained_ranges.push_back(local.range);
        }
        return is_replaced;
      });
  if (is_newest || !has_doubt) {
    plan.has_history &= is_newest;
    return plan;
  }
  std::vector<ByteRange> covered_ranges;
  bool has_lost_history = false;
  for (const Extent& local : list_versions(store, group, extent.disk, extent.range)) {
    plan.has_history |= local.version == extent.version;
    has_lost_history |= local.version >= extent.version && !local.has_history;
    if (local.version == extent.version ? !is_newer_extent(extent, local)
                                        : local.version > extent.version && !local.is_in_doubt) {
      covered_ranges.push_back(local.range);
    }
  }
  plan.has_history &= !has_lost_history;
  plan.retained_ranges = intersect_ranges(
      plan.retained_ranges, list_gaps(extent, merge_ranges(std::move(covered_ranges))));
  return plan;
}

/// Returns true if the index has more entries once each of `ranges` is one extent.
bool adds_extents(const BlockStore& store, GroupId group, DiskId disk,
                  std::span<const ByteRange> ranges) {
  return std::ranges::any_of(ranges, [&](ByteRange range) {
    int added_count = 1 + store.count_split_entries(group, disk, range);
    store.visit_extents(group, {disk, range.offset}, {disk, range.end()},
                        [&](const Extent&) { return --added_count > 0; });
    return added_count > 0;
  });
}

/// A write that adds neither data nor an extent passes beyond the limits for the others.
bool has_room(const BlockStore& store, GroupId group, const Extent& extent,
              std::span<const ByteRange> replaced_ranges) {
  const bool is_data = extent.kind == ExtentKind::kData;
  if (store.can_accept(extent.kind) && (is_data || !store.get_space_usage().is_index_exhausted())) {
    return true;
  }
  const auto is_hole = [](const Extent& local) { return local.kind == ExtentKind::kZero; };
  if (is_data && !select_ranges(store, group, extent.disk, extent.range, is_hole).empty()) {
    return false;
  }
  return store.can_accept_overwrite() ||
         ((is_data ? store.can_accept_replacement() : store.can_accept(extent.kind)) &&
          !adds_extents(store, group, extent.disk, replaced_ranges));
}

}  // namespace

bool is_valid_range(ByteRange range) {
  return range.length > 0 && range.length <= kMaxDiskBytes && get_layer(range) <= kMaxLayer &&
         strip_layer(range).offset <= kMaxDiskBytes - range.length &&
         (range.offset | range.length) % kSectorBytes == 0;
}

bool is_newer_extent(const Extent& incoming, const Extent& local) {
  return incoming.version == local.version
             ? local.kind == ExtentKind::kLost && incoming.kind != ExtentKind::kLost
             : incoming.version > local.version;
}

void append_range(RangeList& ranges, ByteRange range) {
  if (!ranges.empty() && ranges.back().end() == range.offset) {
    ranges.back().length += range.length;
  } else {
    ranges.push_back(range);
  }
}

RangeList select_ranges(const BlockStore& store, GroupId group, DiskId disk, ByteRange range,
                        ExtentPredicate predicate) {
  RangeList ranges;
  uint64_t offset = range.offset;
  const auto consider = [&](const Extent& extent) {
    offset = extent.range.end();
    if (extent.range.length > 0 && predicate(extent)) {
      append_range(ranges, extent.range);
    }
  };
  const auto consider_gap = [&](uint64_t end) {
    consider({.disk = disk, .range = {offset, end - offset}, .kind = ExtentKind::kZero});
  };
  store.visit_extents(group, {disk, range.offset}, {disk, range.end()}, [&](const Extent& extent) {
    consider_gap(extent.range.offset);
    consider(extent);
    return true;
  });
  consider_gap(range.end());
  return ranges;
}

bool has_torn_extent(const BlockStore& store, GroupId group, DiskId disk, ByteRange range) {
  return !select_ranges(store, group, disk, range, [](const Extent& extent) {
            return extent.is_torn;
          }).empty();
}

std::vector<Extent> list_versions(const BlockStore& store, GroupId group, DiskId disk,
                                  ByteRange range) {
  std::vector<Extent> extents = store.list_retained(group, disk, range);
  store.visit_extents(group, {disk, range.offset}, {disk, range.end()}, [&](const Extent& extent) {
    extents.push_back(extent);
    return true;
  });
  return extents;
}

RangeList list_missing_ranges(const BlockStore& store, GroupId group, const Extent& extent,
                              ExtentPredicate should_replace) {
  const MergePlan plan = plan_merge(store, group, extent, should_replace);
  std::vector<ByteRange> ranges = plan.retained_ranges;
  std::ranges::copy(plan.replaced_ranges, std::back_inserter(ranges));
  ranges = merge_ranges(std::move(ranges));
  return {ranges.begin(), ranges.end()};
}

bool release_replaced_versions(BlockStore& store, GroupId group, const Extent& extent,
                               ExtentPredicate should_replace) {
  for (const Extent& retained : store.list_retained(group, extent.disk, extent.range)) {
    if (retained.version > extent.version && should_replace(retained)) {
      if (!store.can_accept(ExtentKind::kZero)) {
        return false;
      }
      store.release_retained(group, retained);
    }
  }
  return true;
}

bool merge_extent(BlockStore& store, GroupId group, const Extent& extent, const Buffer& data,
                  ExtentPredicate should_replace, bool may_use_reserve) {
  const MergePlan plan = plan_merge(store, group, extent, should_replace);
  const auto replaces_unreadable_block = [&](const Extent& local) {
    return local.has_unreadable_block && should_replace(local);
  };
  if ((!plan.replaced_ranges.empty() && !has_room(store, group, extent, plan.replaced_ranges) &&
       !(may_use_reserve && store.can_accept_overwrite()) &&
       !(store.can_accept_repair() &&
         !select_ranges(store, group, extent.disk, extent.range, replaces_unreadable_block)
              .empty())) ||
      (!plan.retained_ranges.empty() && !store.can_accept(ExtentKind::kZero))) {
    return false;
  }
  Extent part = extent;
  part.has_history = plan.has_history;
  const auto slice_data = [&] {
    return extent.kind == ExtentKind::kData
               ? data.slice(part.range.offset - extent.range.offset, part.range.length)
               : Buffer();
  };
  for (const ByteRange range : plan.retained_ranges) {
    part.range = range;
    store.retain(group, part, slice_data());
  }
  for (const ByteRange range : plan.replaced_ranges) {
    part.range = range;
    if (extent.version == Version{}) {
      store.erase(group, extent.disk, range);
    } else {
      store.put(group, part, slice_data());
    }
  }
  return true;
}

uint64_t compute_extent_digest(const Extent& extent) {
  const Session& session = extent.version.session;
  uint64_t hash = mix_bits(extent.disk);
  hash = mix_bits(hash ^ (uint64_t{session.attach_epoch} << 32 | session.counter));
  hash = mix_bits(hash ^ (uint64_t{session.nonce} << 32 | std::to_underlying(extent.kind)));
  hash = mix_bits(hash ^ extent.version.sequence);
  return mix_bits(hash ^ extent.range.end()) - mix_bits(hash ^ extent.range.offset);
}

void encode_extent(const Extent& extent, pb::Extent* message) {
  message->set_disk(extent.disk);
  message->set_offset(extent.range.offset);
  message->set_length(extent.range.length);
  encode_session(extent.version.session, message->mutable_session());
  message->set_sequence(extent.version.sequence);
  message->set_kind(std::to_underlying(extent.kind));
  message->set_is_in_doubt(extent.is_in_doubt);
  message->set_has_history(extent.has_history);
  message->set_is_torn(extent.is_torn);
}

Extent decode_extent(const pb::Extent& message) {
  return {.disk = message.disk(),
          .range = {message.offset(), message.length()},
          .version = {decode_session(message.session()), message.sequence()},
          .kind = static_cast<ExtentKind>(message.kind()),
          .is_in_doubt = message.is_in_doubt(),
          .has_history = message.has_history(),
          .is_torn = message.is_torn()};
}

bool is_valid_extent(const pb::Extent& message) {
  return is_valid_range({message.offset(), message.length()}) &&
         message.sequence() <= kMaxSequence &&
         message.kind() <= std::to_underlying(ExtentKind::kLost) &&
         (message.kind() == std::to_underlying(ExtentKind::kZero) ||
          message.length() <= kMaxFragmentBytes);
}

void encode_key(ExtentKey key, pb::ExtentKey* message) {
  message->set_disk(key.disk);
  message->set_offset(key.offset);
}

ExtentKey decode_key(const pb::ExtentKey& message) {
  constexpr uint64_t kMaxOffset = (kMaxLayer + 1) * kMaxDiskBytes;
  return {message.disk(), std::min(message.offset(), kMaxOffset) / kSectorBytes * kSectorBytes};
}

}  // namespace flowdisk
