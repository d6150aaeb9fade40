#include "backup/image_transfer.h"

#include "backup/progress_bar.h"
#include "backup/range_copy.h"

namespace flowdisk::backup {
namespace {

/// Reading a shorter range costs less than asking for its holes.
constexpr uint64_t kMinExaminedBytes = 4 * kMiB;

RangeList scan_image(const NbdImage& image) {
  const uint64_t size = image.get_size();
  RangeList ranges(size, kMinClusterBytes);
  ProgressBar progress("scanning", size);
  image.visit_ranges(
      {0, size}, [&](ByteRange range) { ranges.add_range(range); },
      [&](uint64_t byte_count) { progress.add_bytes(byte_count); });
  return ranges;
}

/// Zeroes the large holes among `changes` in `destination`, and returns the other changes.
RangeList transfer_holes(const NbdImage& source, const NbdImage& destination,
                         const RangeList& changes, uint64_t cluster_bytes) {
  RangeList data(source.get_size(), cluster_bytes);
  for (const ByteRange& change : changes.get_ranges()) {
    if (change.length < kMinExaminedBytes) {
      data.add_range(change);
      continue;
    }
    uint64_t hole_start = change.offset;
    const auto end_hole = [&](uint64_t end) {
      zero_range(destination, {hole_start, std::max(end, hole_start) - hole_start});
    };
    source.visit_ranges(
        change,
        [&](ByteRange range) {
          end_hole(range.offset / cluster_bytes * cluster_bytes);
          data.add_range(range);
          hole_start = data.get_ranges().back().end();
        },
        [](uint64_t) {});
    end_hole(change.end());
  }
  return data;
}

}  // namespace

uint64_t export_image(const std::string& uri, const NewImageFile& file, const ExportBase& base) {
  const bool is_full = base.backing_path.empty();
  const NbdImage source = NbdImage::connect_uri(uri);
  RangeList ranges = scan_image(NbdImage::connect_uri(uri, base.bitmap_name));
  const uint64_t cluster_bytes = choose_cluster_bytes(ranges, source.get_size());
  // QEMU would complete a partial cluster from the backing file.
  ranges = ranges.widen_ranges(cluster_bytes);
  const NbdImage destination =
      file.create_image(source.get_size(), cluster_bytes, base.backing_path);
  if (!is_full) {
    ranges = transfer_holes(source, destination, ranges, cluster_bytes);
  }
  copy_ranges(source, destination, ranges, /*is_destination_zeroed=*/is_full);
  destination.flush();
  return ranges.count_bytes();
}

uint64_t import_image(const Path& path, const std::string& format, const std::string& uri) {
  const NbdImage destination = NbdImage::connect_uri(uri);
  const NbdImage source = open_image(path, format);
  const RangeList ranges = scan_image(source);
  copy_ranges(source, destination, ranges, /*is_destination_zeroed=*/true);
  return ranges.count_bytes();
}

}  // namespace flowdisk::backup
