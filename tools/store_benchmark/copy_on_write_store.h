// A prototype of the alternative design: data goes to free pages anywhere on the device, and only
// the index changes go to a journal. It needs no compaction. It shares the index, the commit log
// and the checkpoints with the log-structured store, and has only the calls that the benchmark
// makes.
#pragma once

#include <algorithm>
#include <vector>

#include "store/block_io.h"
#include "store/checkpointer.h"
#include "store/recovery.h"

namespace flowdisk::store {

/// Orders each journal commit after the data writes that precede it.
class OrderedStorage final : public Storage {
 public:
  /// With `has_single_sync`, one sync covers a commit and its data. That is the design's best case:
  /// recovery would have to verify the last commit's blocks, which this prototype does not do.
  OrderedStorage(Storage& storage, bool has_single_sync)
      : storage_(storage), has_single_sync_(has_single_sync) {}

  void add_data(uint64_t offset, const Buffer& data) {
    if (runs_.empty() || runs_.back().range.end() != offset) {
      runs_.push_back({{offset, 0}});
    }
    runs_.back().range.length += round_up(data.size(), kPageBytes);
    runs_.back().parts.push_back(data);
  }

  uint64_t get_size() const override { return storage_.get_size(); }
  void read(uint64_t offset, Buffer destination, CompletionCallback on_done) override {
    storage_.read(offset, std::move(destination), std::move(on_done));
  }
  void write(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    storage_.write(offset, std::move(source), std::move(on_done));
  }
  void sync(CompletionCallback on_done) override { storage_.sync(std::move(on_done)); }

  void write_durably(uint64_t offset, Buffer commit, CompletionCallback on_done) override {
    if (runs_.empty() || offset < kSuperblockCount * kPageBytes) {
      return storage_.write_durably(offset, std::move(commit), std::move(on_done));
    }
    for (const Run& run : std::exchange(runs_, {})) {
      Buffer pages = Buffer::allocate(run.range.length, kStorageAlignment);
      std::byte* cursor = pages.data();
      for (const Buffer& part : run.parts) {
        cursor = std::ranges::copy(part.span(), cursor).out;
        cursor = std::fill_n(cursor, round_up(part.size(), kPageBytes) - part.size(), std::byte{});
      }
      start_write(run.range.offset, std::move(pages));
    }
    if (has_single_sync_) {
      start_write(offset, std::move(commit));
      on_synced_ = std::move(on_done);
      return;
    }
    on_synced_ = lifetime_.guard(
        [this, offset, commit, on_done = std::move(on_done)](const Result<>& result) mutable {
          FLOWDISK_CHECK(result);
          storage_.write_durably(offset, commit, std::move(on_done));
        });
  }

 private:
  struct Run {
    ByteRange range;
    std::vector<Buffer> parts;
  };

  void start_write(uint64_t offset, Buffer pages) {
    ++write_count_;
    storage_.write(offset, std::move(pages), lifetime_.guard([this](const Result<>& result) {
      FLOWDISK_CHECK(result);
      if (--write_count_ == 0) {
        storage_.sync(std::move(on_synced_));
      }
    }));
  }

  Storage& storage_;
  const bool has_single_sync_;
  std::vector<Run> runs_;
  size_t write_count_ = 0;
  CompletionCallback on_synced_;
  Lifetime lifetime_;
};

class CopyOnWriteStore {
 public:
  CopyOnWriteStore(EventLoop& loop, Storage& storage, RecoveredStore recovered,
                   bool has_single_sync)
      : storage_(storage, has_single_sync),
        state_(std::move(recovered.state)),
        log_(loop, storage_, state_->get_segments(), std::move(recovered.log),
             [](const Error&) { std::abort(); }),
        block_io_(storage_, *state_, log_, nullptr),
        checkpointer_(*state_, log_),
        reference_counts_(storage.get_size() / kPageBytes) {
    const Geometry& geometry = log_.get_superblock().geometry;
    const SegmentId journal_segment_count = geometry.segment_count / 16;
    for (SegmentId segment = journal_segment_count; segment < geometry.segment_count; ++segment) {
      state_->get_segments().pin(segment);
    }
    journal_bytes_ = geometry.get_start(journal_segment_count);
    next_page_ = journal_bytes_ / kPageBytes;
    state_->get_index().visit({}, kIndexEnd, [&](const IndexedEntry& visited) {
      count_references(visited.entry, 1);
      return true;
    });
  }

  void put(GroupId group, const Extent& extent, const Buffer& data) {
    const uint64_t sector = extent.range.offset / kSectorBytes;
    state_->get_index().visit({group, extent.disk, sector},
                              {group, extent.disk, extent.range.end() / kSectorBytes},
                              [&](const IndexedEntry& visited) {
                                replaced_entries_.emplace_back(0, visited.entry);
                                return true;
                              });
    absl::InlinedVector<Entry, kMaxFragmentBytes / kUnitBytes> entries;
    for (size_t offset = 0; offset < data.size(); offset += entries.back().get_data_bytes()) {
      const ByteRange range = allocate_block(std::min(data.size() - offset, kUnitBytes));
      const Buffer block = data.slice(offset, range.length);
      entries.push_back({.sector = sector + offset / kSectorBytes,
                         .is_in_doubt = extent.is_in_doubt,
                         .sequence = extent.version.sequence});
      entries.back().set_block(range.offset, block.span());
      count_references(entries.back(), 1);
      storage_.add_data(range.offset, block);
    }
    const RecordHeader header{.type = RecordType::kEntries,
                              .disk = extent.disk,
                              .group = group,
                              .session = extent.version.session};
    log_.append_record(header, std::as_bytes(std::span(entries)));
    state_->apply(header, std::as_bytes(std::span(entries)));
    last_sequence_ = log_.flush();
    for (auto replaced = replaced_entries_.rbegin();
         replaced != replaced_entries_.rend() && replaced->first == 0; ++replaced) {
      replaced->first = last_sequence_;
    }
  }

  /// `range` must have data, and no concurrent `put`: reads do not pin pages.
  void read(GroupId group, DiskId disk, ByteRange range, Callback<void(Result<Buffer>)> on_done) {
    BlockBatch batch;
    state_->get_index().visit({group, disk, range.offset / kSectorBytes},
                              {group, disk, range.end() / kSectorBytes},
                              [&](const IndexedEntry& visited) {
                                batch.add(visited);
                                return true;
                              });
    block_io_.read(std::move(batch), last_sequence_,
                   [range, on_done = std::move(on_done)](const Result<>& result,
                                                         const BlockBatch& blocks) mutable {
                     FLOWDISK_CHECK(result);
                     on_done(blocks.assemble(range));
                   });
  }

  void advance_watermark(DiskId disk, Version watermark) {
    if (state_->advance_watermark(disk, watermark)) {
      log_.append_record(
          {.type = RecordType::kWatermark, .disk = disk, .session = watermark.session},
          view_bytes(watermark.sequence));
    }
  }

  void wait_until_durable(Task on_durable) {
    log_.wait_for_commit(last_sequence_, std::move(on_durable));
  }
  bool can_accept(ExtentKind) const {
    return log_.get_bytes_since_checkpoint() < journal_bytes_ * 2 / 3;
  }

  MaintenanceNeed get_maintenance_need() const {
    const bool is_due = checkpointer_.is_active()
                            ? checkpointer_.can_step()
                            : log_.get_bytes_since_checkpoint() > journal_bytes_ / 2;
    return is_due ? MaintenanceNeed::kUrgent : MaintenanceNeed::kNone;
  }
  void run_maintenance_step(Callback<void(MaintenanceCost)> on_done) {
    checkpointer_.run_step(std::move(on_done));
  }

  SpaceUsage get_space_usage() const {
    return {storage_.get_size() - journal_bytes_, state_->get_index().get_data_bytes()};
  }

 private:
  void count_references(const Entry& entry, int increment) {
    for (uint64_t offset = 0; offset < entry.get_block().length; offset += kPageBytes) {
      reference_counts_[(entry.get_block().offset + offset) / kPageBytes] += increment;
    }
  }

  /// Next fit. Returns at most `byte_count` bytes.
  ByteRange allocate_block(uint64_t byte_count) {
    while (!replaced_entries_.empty() && replaced_entries_.front().first != 0 &&
           replaced_entries_.front().first <= log_.get_durable_sequence()) {
      count_references(replaced_entries_.front().second, -1);
      replaced_entries_.pop_front();
    }
    while (next_page_ + 1 >= reference_counts_.size() || reference_counts_[next_page_] != 0) {
      next_page_ =
          next_page_ + 1 >= reference_counts_.size() ? journal_bytes_ / kPageBytes : next_page_ + 1;
    }
    return {next_page_ * kPageBytes,
            std::min(byte_count, reference_counts_[next_page_ + 1] == 0 ? kUnitBytes : kPageBytes)};
  }

  OrderedStorage storage_;
  std::unique_ptr<StoreState> state_;
  CommitLog log_;
  BlockIo block_io_;
  Checkpointer checkpointer_;
  /// The entries that refer to each page.
  std::vector<uint8_t> reference_counts_;
  /// Each entry's pages are released once the paired commit is durable.
  std::deque<std::pair<uint64_t, Entry>> replaced_entries_;
  uint64_t journal_bytes_ = 0;
  uint64_t next_page_ = 0;
  uint64_t last_sequence_ = 0;
};

}  // namespace flowdisk::store
