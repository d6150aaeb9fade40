#include "store/segment_table.h"

namespace flowdisk::store {

void SegmentTable::add_entry(const Entry& entry) {
  if (entry.has_data()) {
    acquire(geometry_.get_segment(entry.get_block().offset)).live_bytes +=
        entry.get_data_bytes() + kMaxEntryLogBytes;
  }
}

void SegmentTable::remove_entry(const Entry& entry) {
  if (!entry.has_data()) {
    return;
  }
  const SegmentId segment = geometry_.get_segment(entry.get_block().offset);
  const uint64_t byte_count = entry.get_data_bytes() + kMaxEntryLogBytes;
  FLOWDISK_CHECK(segments_[segment].live_bytes >= byte_count);
  segments_[segment].live_bytes -= byte_count;
  released_bytes_ += byte_count;
  release_if_free(segment);
}

void SegmentTable::unpin(SegmentId segment) {
  FLOWDISK_CHECK(segments_[segment].pin_count > 0);
  --segments_[segment].pin_count;
  release_if_free(segment);
}

std::optional<SegmentId> SegmentTable::find_free() const {
  if (!free_segments_.empty()) {
    return *free_segments_.begin();
  }
  if (segments_.size() < geometry_.segment_count) {
    return segments_.size();
  }
  return std::nullopt;
}

SegmentTable::Segment& SegmentTable::acquire(SegmentId segment) {
  while (segments_.size() <= segment) {
    free_segments_.insert(segments_.size());
    segments_.emplace_back();
  }
  if (segments_[segment].is_free()) {
    free_segments_.erase(segment);
  }
  return segments_[segment];
}

void SegmentTable::release_if_free(SegmentId segment) {
  if (segments_[segment].is_free()) {
    free_segments_.insert(segment);
  }
}

}  // namespace flowdisk::store
