#include "store/replay_batch.h"

namespace flowdisk::store {
namespace {

constexpr size_t kMaxRecordBytes = 64 * kMiB;

}  // namespace

void ReplayBatch::add_record(const RecordHeader& header, ByteSpan payload) {
  switch (header.type) {
    case RecordType::kDropGroup:
    case RecordType::kCheckpointEntries:
      apply_records();
      [[fallthrough]];
    case RecordType::kHistoryMarker:
    case RecordType::kLabelChunk:
    case RecordType::kCheckpointProgress:
      return state_.apply(header, payload);
    case RecordType::kEntries:
    case RecordType::kDropDisk:
    case RecordType::kFence:
    case RecordType::kWatermark:
    case RecordType::kRetainedEntries:
    case RecordType::kDropHistory:
      encode_record(header, payload, records_by_disk_[header.disk]);
      record_bytes_ += sizeof(header) + payload.size();
  }
  if (record_bytes_ >= kMaxRecordBytes) {
    apply_records();
  }
}

void ReplayBatch::apply_records() {
  record_bytes_ = 0;
  for (const auto& [disk, records] : std::exchange(records_by_disk_, {})) {
    FLOWDISK_CHECK(visit_records(
        records, state_.get_segments().get_geometry(),
        [&](const RecordHeader& header, ByteSpan payload) { state_.apply(header, payload); }));
  }
  while (state_.get_index().has_detached()) {
    state_.get_index().release_detached();
  }
}

}  // namespace flowdisk::store
