#include "server/extent_merge.h"

#include "base/checksum.h"
#include "protocol/session_codec.h"

namespace flowdisk {

bool is_valid_range(ByteRange range) {
  return range.length > 0 && range.length <= kMaxDiskBytes &&
         range.offset <= kMaxDiskBytes - range.length &&
         (range.offset | range.length) % kSectorBytes == 0;
}

bool is_newer_extent(const Extent& incoming, const Extent& local) {
  return incoming.version == local.version
             ? local.kind == ExtentKind::kLost && incoming.kind != ExtentKind::kLost
             : incoming.version > local.version;
}

RangeList select_ranges(const BlockStore& store, GroupId group, DiskId disk, ByteRange range,
                        ExtentPredicate predicate) {
  RangeList ranges;
  uint64_t offset = range.offset;
  const auto consider = [&](const Extent& extent) {
    offset = extent.range.end();
    if (extent.range.length == 0 || !predicate(extent)) {
      return;
    }
    if (!ranges.empty() && ranges.back().end() == extent.range.offset) {
      ranges.back().length += extent.range.length;
    } else {
      ranges.push_back(extent.range);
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

bool merge_extent(BlockStore& store, GroupId group, const Extent& extent, const Buffer& data,
                  ExtentPredicate should_replace) {
  const RangeList ranges = select_ranges(store, group, extent.disk, extent.range, should_replace);
  const auto is_hole = [](const Extent& local) { return local.kind == ExtentKind::kZero; };
  if (!ranges.empty() && !store.can_accept(extent.kind) &&
      !(store.can_accept_overwrite() &&
        select_ranges(store, group, extent.disk, extent.range, is_hole).empty())) {
    return false;
  }
  for (const ByteRange range : ranges) {
    if (extent.version == Version{}) {
      store.erase(group, extent.disk, range);
      continue;
    }
    Extent part = extent;
    part.range = range;
    store.put(group, part,
              extent.kind == ExtentKind::kData
                  ? data.slice(range.offset - extent.range.offset, range.length)
                  : Buffer());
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
}

Extent decode_extent(const pb::Extent& message) {
  return {.disk = message.disk(),
          .range = {message.offset(), message.length()},
          .version = {decode_session(message.session()), message.sequence()},
          .kind = static_cast<ExtentKind>(message.kind()),
          .is_in_doubt = message.is_in_doubt()};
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
  return {message.disk(), std::min(message.offset(), kMaxDiskBytes) / kSectorBytes * kSectorBytes};
}

}  // namespace flowdisk
