#include "backup/image_transfer.h"

#include <algorithm>

#include "backup/progress_bar.h"
#include "backup/range_copy.h"

namespace flowdisk::backup {
namespace {

/// Reading a shorter range costs less than asking for its holes.
constexpr uint64_t kMinExaminedBytes = 4 * kMiB;
/// One scan for holes also covers the gap after a change, up to this multiple of its length.
constexpr uint64_t kMaxGapRatio = 16;

RangeList scan_image(const NbdImage& image) {
  const uint64_t size = image.get_size();
  RangeList ranges(size, kMinClusterBytes);
  ProgressBar progress("scanning", size);
  image.visit_ranges(
      {0, size}, [&](ByteRange range) { ranges.add_range(range); },
      [&](uint64_t byte_count) { progress.add_bytes(byte_count); });
  return ranges;
}

/// Adds the parts of the ascending `changes` that are no holes to `data`.
void add_allocated_parts(const NbdImage& source, std::span<const ByteRange> changes,
                         RangeList& data) {
  const auto add_parts = [&](ByteRange range) {
    for (auto change = std::ranges::upper_bound(changes, range.offset, {}, &ByteRange::end);
         change != changes.end() && change->offset < range.end(); ++change) {
      const uint64_t start = std::max(change->offset, range.offset);
      data.add_range({start, std::min(change->end(), range.end()) - start});
    }
  };
  const ByteRange span{changes.front().offset, changes.back().end() - changes.front().offset};
  if (span.length < kMinExaminedBytes) {
    add_parts(span);
  } else {
    source.visit_ranges(span, add_parts, [](uint64_t) {});
  }
}

/// Returns `changes` without the holes of those that are large or close together.
RangeList list_changed_data(const NbdImage& source, const RangeList& changes,
                            uint64_t cluster_bytes) {
  RangeList data(source.get_size(), cluster_bytes);
  for (std::span<const ByteRange> rest = changes.get_ranges(); !rest.empty();) {
    const auto last = std::ranges::adjacent_find(rest, [](ByteRange change, ByteRange next) {
      return next.offset - change.end() > kMaxGapRatio * change.length;
    });
    const size_t count = last == rest.end() ? rest.size() : last - rest.begin() + 1;
    add_allocated_parts(source, rest.first(count), data);
    rest = rest.subspan(count);
  }
  return data;
}

}  // namespace

uint64_t export_image(const std::string& uri, const NewImageFile& file, const ExportBase& base,
                      const ImageLabel& label) {
  const NbdImage source = NbdImage::connect_uri(uri);
  RangeList changes = scan_image(NbdImage::connect_uri(uri, base.bitmap_name));
  const uint64_t cluster_bytes = choose_cluster_bytes(changes, source.get_size());
  changes = changes.widen_ranges(cluster_bytes);
  const RangeList data =
      base.backing_path.empty() ? changes : list_changed_data(source, changes, cluster_bytes);
  Qcow2Writer writer = file.create_image(source.get_size(), cluster_bytes, base.backing_path);
  auto change = changes.get_ranges().begin();
  uint64_t written_end = 0;
  const auto write_holes_until = [&](uint64_t end) {
    for (; change != changes.get_ranges().end() && change->offset < end; ++change) {
      if (const uint64_t start = std::max(written_end, change->offset); start < change->end()) {
        writer.write_zeros({start, std::min(end, change->end()) - start});
      }
      if (change->end() > end) {
        return;
      }
    }
  };
  read_ranges(source, data, [&](uint64_t offset, std::span<const char> bytes) {
    write_holes_until(offset);
    writer.write_data(offset, bytes);
    written_end = offset + bytes.size();
  });
  write_holes_until(source.get_size());
  file.publish_file(label, writer.finish_file());
  return data.count_bytes();
}

uint64_t import_image(const NbdImage& source, const std::string& uri) {
  const NbdImage destination = NbdImage::connect_uri(uri);
  const RangeList ranges = scan_image(source);
  copy_ranges(source, destination, ranges);
  return ranges.count_bytes();
}

}  // namespace flowdisk::backup
