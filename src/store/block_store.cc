#include "store/block_store.h"

#include <absl/container/flat_hash_map.h>

#include "store/block_io.h"
#include "store/commit_log.h"
#include "store/recovery.h"
#include "store/space_manager.h"

namespace flowdisk {
namespace store {
namespace {

static_assert(std::to_underlying(EntryKind::kData) == std::to_underlying(ExtentKind::kData) &&
              std::to_underlying(EntryKind::kZero) == std::to_underlying(ExtentKind::kZero) &&
              std::to_underlying(EntryKind::kLost) == std::to_underlying(ExtentKind::kLost));

void check_range(ByteRange range) {
  constexpr uint64_t kByteLimit = kSectorLimit * kSectorBytes;
  FLOWDISK_CHECK(range.offset % kSectorBytes == 0 && range.length % kSectorBytes == 0);
  FLOWDISK_CHECK(range.offset <= kByteLimit && range.length <= kByteLimit - range.offset);
}

IndexKey to_index_key(GroupId group, ExtentKey key) {
  return {group, key.disk, std::min(key.offset / kSectorBytes, kSectorLimit)};
}

bool can_merge(const Extent& first, const Extent& second) {
  return first.disk == second.disk && first.range.end() == second.range.offset &&
         first.version == second.version && first.kind == second.kind &&
         first.is_in_doubt == second.is_in_doubt &&
         (first.kind == ExtentKind::kZero ||
          first.range.length + second.range.length <= kMaxFragmentBytes);
}

class LogStructuredStore final : public BlockStore {
 public:
  LogStructuredStore(EventLoop& loop, Storage& storage, RecoveredStore recovered, Observer observer)
      : storage_(storage),
        state_(std::move(recovered.state)),
        log_(loop, storage, state_->get_segments(), std::move(recovered.log),
             std::move(observer.on_failure)),
        block_io_(storage, *state_, log_, std::move(observer.on_corruption)),
        space_(*state_, log_, block_io_) {}

  uint64_t get_store_id() const override { return log_.get_superblock().store_id; }
  uint64_t get_durable_position() const override { return log_.get_durable_sequence(); }
  const std::string& get_label() const override { return state_->get_label(); }

  void set_label(std::string label) override {
    FLOWDISK_CHECK(label.size() <= kMaxLabelBytes);
    log_.append_label(label);
    state_->set_label(std::move(label));
    last_mutation_sequence_ = log_.flush();
  }

  void put(GroupId group, const Extent& extent, const Buffer& data) override {
    FLOWDISK_CHECK(extent.version.sequence < kSequenceLimit);
    const IndexedEntry target{group,
                              extent.disk,
                              extent.version.session,
                              {.sector = extent.range.offset / kSectorBytes,
                               .is_in_doubt = extent.is_in_doubt,
                               .sequence = extent.version.sequence}};
    if (extent.kind != ExtentKind::kData) {
      return put_marker(target, static_cast<EntryKind>(extent.kind), extent.range);
    }
    check_range(extent.range);
    FLOWDISK_CHECK(data.size() == extent.range.length && data.size() <= kMaxFragmentBytes);
    if (!data.empty()) {
      block_io_.write(target, data, space_.choose_placement());
      last_mutation_sequence_ = log_.flush();
    }
  }

  void erase(GroupId group, DiskId disk, ByteRange range) override {
    put_marker({group, disk, {}, {.sector = range.offset / kSectorBytes}}, EntryKind::kAbsent,
               range);
  }

  bool can_accept(ExtentKind kind) const override { return space_.can_accept(kind); }
  bool can_accept_overwrite() const override { return space_.can_accept_overwrite(); }

  void drop_group(GroupId group) override {
    mutate({.type = RecordType::kDropGroup, .group = group});
    last_marker_sequences_[group] = last_mutation_sequence_;
  }

  void drop_disk(DiskId disk) override {
    mutate({.type = RecordType::kDropDisk, .disk = disk});
    last_drop_disk_sequence_ = last_mutation_sequence_;
  }

  void wait_until_durable(Task on_durable) override {
    log_.wait_for_commit(last_mutation_sequence_, std::move(on_durable));
  }

  void read(GroupId group, DiskId disk, ByteRange range,
            Callback<void(Result<Buffer>)> on_done) override {
    check_range(range);
    FLOWDISK_CHECK(range.length <= kMaxFragmentBytes);
    BlockBatch batch;
    uint64_t data_bytes = 0;
    bool is_lost = false;
    state_->get_index().visit(to_index_key(group, {disk, range.offset}),
                              to_index_key(group, {disk, range.end()}),
                              [&](const IndexedEntry& visited) {
                                if (visited.entry.has_data()) {
                                  batch.add(visited);
                                  data_bytes += visited.entry.get_data_bytes();
                                }
                                is_lost = visited.entry.kind == EntryKind::kLost;
                                return !is_lost;
                              });
    // The index does not say which commit removed a sector's data, so wait for the latest that may
    // have.
    const uint64_t sequence = data_bytes == range.length ? 0 : get_last_marker_sequence(group);
    if (is_lost || data_bytes == 0) {
      Result<Buffer> result = is_lost ? make_lost_error(group, disk, range) : Result<Buffer>();
      log_.wait_for_commit(sequence,
                           [result = std::move(result), on_done = std::move(on_done)]() mutable {
                             on_done(std::move(result));
                           });
      return;
    }
    block_io_.read(
        std::move(batch), sequence,
        [group, disk, range, on_done = std::move(on_done)](Result<> result,
                                                           const BlockBatch& blocks) mutable {
          if (!result) {
            on_done(std::unexpected(std::move(result.error())));
          } else if (std::ranges::all_of(blocks.get_parts(), &BlockBatch::Part::is_intact)) {
            on_done(blocks.assemble(range));
          } else {
            on_done(make_lost_error(group, disk, range));
          }
        });
  }

  void visit_extents(GroupId group, ExtentKey start, ExtentKey end,
                     absl::FunctionRef<bool(const Extent&)> visitor) const override {
    std::optional<Extent> pending;
    state_->get_index().visit(
        to_index_key(group, start), to_index_key(group, end), [&](const IndexedEntry& visited) {
          const Extent extent{visited.disk, visited.entry.get_range(), visited.get_version(),
                              block_io_.is_unreadable(visited.entry)
                                  ? ExtentKind::kLost
                                  : static_cast<ExtentKind>(visited.entry.kind),
                              visited.entry.is_in_doubt != 0};
          if (pending && can_merge(*pending, extent)) {
            pending->range.length += extent.range.length;
          } else if (pending && !visitor(*pending)) {
            pending.reset();
          } else {
            pending = extent;
          }
          return pending.has_value();
        });
    if (pending) {
      visitor(*pending);
    }
  }

  std::optional<LostBlock> find_lost_block(GroupId group, ExtentKey key) const override {
    std::optional<LostBlock> block;
    state_->get_index().visit(
        to_index_key(group, {key.disk, key.offset - std::min(key.offset, kUnitBytes)}),
        to_index_key(group, {key.disk, key.offset + kUnitBytes}), [&](const IndexedEntry& visited) {
          const Entry& entry = visited.entry;
          // A marker from another server has no checksum.
          if ((entry.kind == EntryKind::kLost || block_io_.is_unreadable(entry)) &&
              entry.get_checksum() != 0 && entry.get_range().overlaps({key.offset, 1})) {
            block = {entry.get_range(), entry.get_checksum()};
          }
          return !block;
        });
    return block;
  }

  std::optional<StoredRange> take_lost_range() override {
    const std::optional<IndexedEntry> lost = state_->take_lost_entry();
    return lost ? std::optional(StoredRange{lost->group, lost->disk, lost->entry.get_range()})
                : std::nullopt;
  }

  uint64_t find_earlier_offset(GroupId group, ExtentKey key, size_t count) const override {
    return kSectorBytes * state_->get_index().find_earlier_sector(to_index_key(group, key), count);
  }

  uint64_t get_group_bytes(GroupId group) const override {
    return state_->get_index().get_group_bytes(group);
  }

  Session get_fence(DiskId disk) const override {
    auto fence = state_->get_fences().find(disk);
    return fence == state_->get_fences().end() ? Session() : fence->second;
  }

  void raise_fence(DiskId disk, Session session) override {
    if (session > get_fence(disk)) {
      mutate({.type = RecordType::kFence, .disk = disk, .session = session});
    }
  }

  void visit_fences(absl::FunctionRef<void(DiskId, Session)> visitor) const override {
    for (const auto& [disk, session] : state_->get_fences()) {
      visitor(disk, session);
    }
  }

  void advance_watermark(DiskId disk, Version watermark) override {
    if (state_->advance_watermark(disk, watermark)) {
      log_.append_record(
          {.type = RecordType::kWatermark, .disk = disk, .session = watermark.session},
          view_bytes(watermark.sequence));
    }
  }

  std::vector<GroupRange> list_in_doubt(DiskId disk, Session session) const override {
    return state_->list_in_doubt(disk, session);
  }

  SpaceUsage get_space_usage() const override { return space_.get_space_usage(); }
  MaintenanceNeed get_maintenance_need() const override { return space_.get_maintenance_need(); }

  void run_maintenance_step(Callback<void(MaintenanceCost)> on_done) override {
    space_.run_maintenance_step(std::move(on_done));
  }

  void probe_device(uint64_t random, Task on_done) override {
    // Stay within the segments in use: a hole in a sparse file is read without the device.
    const SegmentTable& segments = state_->get_segments();
    const Geometry& geometry = segments.get_geometry();
    const uint64_t unit_count = geometry.get_start(segments.get_high_water_mark() - 1) / kUnitBytes;
    const uint64_t offset = geometry.get_start(1) + random % unit_count * kUnitBytes;
    const Buffer unit = Buffer::allocate(kUnitBytes, kStorageAlignment);
    auto on_read = [this, offset, unit, finish = create_probe_callback(std::move(on_done))](
                       const Result<>& result) mutable {
      if (result) {
        return finish({});
      }
      // The scrub repairs a media error, if the unit holds live data.
      salvage_read(storage_, offset, unit,
                   [finish = std::move(finish)](const Result<UnreadablePages>& pages) mutable {
                     finish(pages ? Result<>() : std::unexpected(pages.error()));
                   });
    };
    storage_.read(offset, unit, lifetime_.guard(std::move(on_read)));
  }

  void probe_write(uint64_t random, uint32_t unit_count, Task on_done) override {
    // Slot 0 of segment 0 has the superblocks, and the rest of that segment is unused.
    constexpr uint64_t kSlotBytes = kMaxProbeWriteUnits * kUnitBytes;
    constexpr uint64_t kMaxSlotCount = 8;
    const uint64_t slot_count =
        std::min(kMaxSlotCount, state_->get_segments().get_geometry().get_start(1) / kSlotBytes);
    Buffer data = Buffer::allocate(unit_count * kUnitBytes, kStorageAlignment);
    // A thin device may skip a write of zeros.
    std::fill_n(data.data(), data.size(), std::byte{0xa5});
    storage_.write_durably((1 + random % (slot_count - 1)) * kSlotBytes, std::move(data),
                           create_probe_callback(std::move(on_done)));
  }

 private:
  CompletionCallback create_probe_callback(Task on_done) {
    return lifetime_.guard([this, on_done = std::move(on_done)](Result<> result) mutable {
      if (!result) {
        log_.fail(std::move(result.error()));
      }
      on_done();
    });
  }

  static Result<Buffer> make_lost_error(GroupId group, DiskId disk, ByteRange range) {
    return make_error(ErrorCode::kCorrupt,
                      "data is corrupt or unreadable: group {}, disk {:016x}, offset {}, length {}",
                      group, disk, range.offset, range.length);
  }

  void mutate(const RecordHeader& header) {
    log_.append_record(header, {});
    state_->apply(header, {});
    last_mutation_sequence_ = log_.flush();
  }

  void put_marker(const IndexedEntry& target, EntryKind kind, ByteRange range) {
    check_range(range);
    if (range.length > 0) {
      block_io_.write_marker(target, kind, range.length / kSectorBytes);
      last_mutation_sequence_ = log_.flush();
      last_marker_sequences_[target.group] = last_mutation_sequence_;
    }
  }

  uint64_t get_last_marker_sequence(GroupId group) const {
    auto position = last_marker_sequences_.find(group);
    return std::max(last_drop_disk_sequence_,
                    position == last_marker_sequences_.end() ? 0 : position->second);
  }

  Storage& storage_;
  std::unique_ptr<StoreState> state_;
  CommitLog log_;
  BlockIo block_io_;
  SpaceManager space_;
  uint64_t last_mutation_sequence_ = 0;
  /// The commit of each group's last mutation that left sectors without data.
  absl::flat_hash_map<GroupId, uint64_t> last_marker_sequences_;
  uint64_t last_drop_disk_sequence_ = 0;
  Lifetime lifetime_;
};

}  // namespace
}  // namespace store

void open_block_store(EventLoop& loop, Storage& storage, BlockStore::Observer observer,
                      Callback<void(Result<std::unique_ptr<BlockStore>>)> on_open,
                      OpenPolicy policy) {
  store::recover_store(
      loop, storage, std::move(policy),
      [&loop, &storage, observer = std::move(observer),
       on_open = std::move(on_open)](Result<store::RecoveredStore> recovered) mutable {
        if (!recovered) {
          return on_open(std::unexpected(std::move(recovered.error())));
        }
        on_open(std::make_unique<store::LogStructuredStore>(loop, storage, std::move(*recovered),
                                                            std::move(observer)));
      });
}

}  // namespace flowdisk
