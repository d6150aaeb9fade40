#include "replication/write_padding.h"

#include <algorithm>
#include <memory>

namespace flowdisk {
namespace {

constexpr uint64_t kAlignmentBytes = 4 * kKiB;

void copy_overlap(ByteRange source_range, const Buffer& source, ByteRange target_range,
                  const Buffer& target) {
  const uint64_t begin = std::max(source_range.offset, target_range.offset);
  const uint64_t end = std::min(source_range.end(), target_range.end());
  std::memcpy(target.data() + (begin - target_range.offset),
              source.data() + (begin - source_range.offset), end - begin);
}

/// `write` completes with the later of its two parts.
std::vector<Fragment> split_write(Fragment write) {
  struct Progress {
    Callback<void(IoResult, Buffer)> on_done;
    int pending_count = 2;
  };
  const auto progress = std::make_shared<Progress>(std::move(write.on_done));
  const auto [group, range] = write.location;
  const uint64_t boundary = align_range({range.offset + kMaxFragmentBytes, 0}).offset;
  std::vector<Fragment> parts;
  for (const ByteRange part : {ByteRange{range.offset, boundary - range.offset},
                               ByteRange{boundary, range.end() - boundary}}) {
    parts.push_back({.operation = Operation::kWrite,
                     .location = {group, part},
                     .data = write.data.slice(part.offset - range.offset, part.length),
                     .schedule = write.schedule,
                     .weight = write.weight,
                     .flags = write.flags,
                     // A write fails only if the session is fenced, and then all later ones do.
                     .on_done = [progress](IoResult result, const Buffer&) {
                       if (--progress->pending_count == 0) {
                         progress->on_done(result, {});
                       }
                     }});
  }
  return parts;
}

}  // namespace

ByteRange align_range(ByteRange range) {
  const uint64_t begin = range.offset / kAlignmentBytes * kAlignmentBytes;
  return {begin, (range.end() + kAlignmentBytes - 1) / kAlignmentBytes * kAlignmentBytes - begin};
}

std::optional<ByteRange> find_padded_range(const AllocationMap& allocation_map,
                                           const Striping::Location& location) {
  const ByteRange aligned = align_range(location.range);
  ByteRange padded = location.range;
  for (uint64_t offset = aligned.offset; offset < aligned.end();) {
    const AllocationMap::Run run = allocation_map.find_run(location.group, offset);
    if (run.state == RangeState::kUnknown) {
      return std::nullopt;
    }
    if (const ByteRange part{offset, std::min(run.end, aligned.end()) - offset};
        part.overlaps(location.range)) {
      padded = part;
    }
    offset = run.end;
  }
  return padded;
}

std::vector<ByteRange> list_padding_reads(ByteRange write_range, const Padding& padding) {
  std::vector<ByteRange> ranges{{padding.range.offset, write_range.offset - padding.range.offset},
                                {write_range.end(), padding.range.end() - write_range.end()}};
  std::erase_if(ranges, [&](ByteRange range) {
    return range.length == 0 || std::ranges::any_of(padding.sources, [&](const RangeData& source) {
             return source.range.offset <= range.offset && source.range.end() >= range.end();
           });
  });
  if (ranges.size() == 2 && padding.range.length <= kUnitBytes) {
    return {padding.range};
  }
  return ranges;
}

std::vector<Fragment> pad_write(Fragment write, const Padding& padding) {
  const ByteRange range = padding.range;
  Buffer data = Buffer::allocate_zeroed(range.length);
  for (const RangeData& source : padding.sources) {
    copy_overlap(source.range, source.data, range, data);
  }
  copy_overlap(write.location.range, write.data, range, data);
  write.location.range = range;
  write.data = std::move(data);
  if (range.length > kMaxFragmentBytes) {
    return split_write(std::move(write));
  }
  std::vector<Fragment> fragments;
  fragments.push_back(std::move(write));
  return fragments;
}

}  // namespace flowdisk
