#include "store/recovery.h"

#include "base/checksum.h"
#include "store/replay_batch.h"
#include "store/salvage_read.h"

namespace flowdisk::store {
namespace {

/// Covers the signatures of partition tables, LVM and the common file systems.
constexpr uint64_t kBlankCheckBytes = 128 * kKiB;
constexpr size_t kMaxRunningCheckCount = 64;

/// Pending storage operations own the recovery.
class Recovery : public std::enable_shared_from_this<Recovery> {
 public:
  Recovery(EventLoop& loop, Storage& storage, OpenPolicy policy,
           Callback<void(Result<RecoveredStore>)> on_done)
      : loop_(loop), storage_(storage), policy_(std::move(policy)), on_done_(std::move(on_done)) {}

  void start() {
    // What a crashed process wrote may be readable without being durable.
    storage_.sync(continue_with([this]() -> Result<> {
      if (storage_.get_size() < kMinStorageBytes) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the storage has {} bytes, and a store needs at least {}",
                          storage_.get_size(), kMinStorageBytes);
      }
      read_window({0, kBlankCheckBytes}, [this] { return load_superblock(); });
      return {};
    }));
  }

 private:
  using Step = Callback<Result<>()>;

  struct Commit {
    CommitHeader header;
    Buffer bytes;
  };
  struct Check {
    ByteRange device_range;
    Callback<void(ByteSpan)> inspect;
  };

  CompletionCallback continue_with(Step step) {
    return [self = shared_from_this(), step = std::move(step)](Result<> result) mutable {
      if (self->on_done_ && result) {
        result = step();
      }
      if (self->on_done_ && !result) {
        std::exchange(self->on_done_, nullptr)(std::unexpected(std::move(result.error())));
      }
    };
  }

  void read_window(ByteRange range, Step step) {
    window_range_ = range;
    window_ = Buffer::allocate(range.length, kStorageAlignment);
    read_pages(range.offset, window_, std::move(step));
  }

  /// An unreadable page reads as zeros, so it fails the same checks as a corrupt one.
  void read_pages(uint64_t offset, const Buffer& pages, Step step) {
    auto on_read = [this, offset, pages,
                    resume = continue_with(std::move(step))](const Result<>& result) mutable {
      if (result) {
        return resume({});
      }
      salvage_read(storage_, offset, pages,
                   [this, resume = std::move(resume)](Result<UnreadablePages> found) mutable {
                     if (!found) {
                       return resume(std::unexpected(std::move(found.error())));
                     }
                     std::ranges::copy(*found, std::back_inserter(unreadable_pages_));
                     std::ranges::sort(unreadable_pages_);
                     resume({});
                   });
    };
    storage_.read(offset, pages, std::move(on_read));
  }

  void format_storage() {
    const Geometry geometry = choose_geometry(storage_.get_size());
    adopt_superblock({.store_id = loop_.generate_random() | 1,
                      .salt = loop_.generate_random() | 1,
                      .geometry = geometry,
                      .replay_start = {1, geometry.get_start(1)}});
    repair_superblocks(0);
  }

  /// Ends a recovery that has found `damage_`. The label may be missing or outdated.
  Result<> refuse_damaged_store() {
    if (policy_.check_store) {
      FLOWDISK_RETURN_IF_ERROR(policy_.check_store(log_.superblock.store_id, {}));
    }
    return make_error(policy_.damage_code, "the store is damaged: {}", *damage_);
  }

  /// Records that commit `position` has lost its contents. The first damage is reported.
  void record_damage(LogPosition position, std::string_view detail) {
    damage_ = damage_.value_or(fmt::format("commit {} at offset {} is corrupt or unreadable: {}",
                                           position.sequence, position.offset, detail));
  }

  Result<> load_superblock() {
    if (std::ranges::all_of(window_.span(), [](std::byte value) { return value == std::byte{}; })) {
      if (!unreadable_pages_.empty()) {
        return make_error(ErrorCode::kIo,
                          "the page at offset {} is unreadable, and no superblock is readable",
                          unreadable_pages_.front());
      }
      format_storage();
      return {};
    }
    superblock_pages_ = window_;
    // Slot 0 is written first, so it is never older than slot 1.
    Result<Superblock> superblock = decode_superblock(window_.span());
    if (!superblock) {
      Result<Superblock> copy = decode_superblock(window_.span().subspan(kPageBytes));
      if (!copy) {
        return std::unexpected(superblock.error());
      }
      superblock = copy;
    }
    const uint64_t store_bytes = superblock->geometry.get_start(superblock->geometry.segment_count);
    if (store_bytes > storage_.get_size()) {
      return make_error(ErrorCode::kCorrupt, "the store needs {} bytes, and the storage has {}",
                        store_bytes, storage_.get_size());
    }
    adopt_superblock(*superblock);
    read_log();
    return {};
  }

  void adopt_superblock(const Superblock& superblock) {
    geometry_ = superblock.geometry;
    state_ = std::make_unique<StoreState>(geometry_);
    batch_.emplace(*state_);
    log_ = {.superblock = superblock};
    advance_tail(superblock.replay_start);
    cursor_ = superblock.replay_start;
  }

  void advance_tail(LogPosition tail) {
    log_.tail = tail;
    const SegmentId segment = geometry_.get_segment(tail.offset);
    if (log_.segments.empty() || log_.segments.back().segment != segment) {
      log_.segments.push_back({segment, tail.sequence});
    }
  }

  void read_log() {
    read_window({cursor_.offset, geometry_.get_room(cursor_.offset)},
                [this] { return replay_window(); });
  }

  std::optional<CommitHeader> decode_header_in_window(uint64_t offset) const {
    const ByteSpan page = window_.span().subspan(offset - window_range_.offset);
    if (const auto header = decode_commit_header(page, offset, log_.superblock)) {
      return header;
    }
    const auto copy = decode_commit_header(page.subspan(kSealCopyOffset), offset, log_.superblock);
    return copy && copy->is_seal() ? copy : std::nullopt;
  }

  /// A commit is applied once the header of its successor proves that it was durable.
  Result<> replay_window() {
    if (damage_) {
      return refuse_damaged_store();
    }
    std::vector<Commit> durable_commits;
    bool has_ended = false;
    while (!has_ended && window_range_.overlaps({cursor_.offset, 1})) {
      const std::optional<CommitHeader> header = decode_header_in_window(cursor_.offset);
      has_ended = !header || header->position.sequence != cursor_.sequence;
      if (!has_ended && last_commit_) {
        durable_commits.push_back(*std::exchange(last_commit_, std::nullopt));
      }
      has_ended = has_ended || header->is_seal();
      if (!has_ended) {
        last_commit_ = {*header,
                        window_.slice(cursor_.offset - window_range_.offset,
                                      get_commit_bytes(header->data_bytes, header->record_bytes))};
        cursor_ = {cursor_.sequence + 1, header->next_offset};
      }
    }
    if (!has_ended) {
      read_log();
    }
    for (const Commit& commit : durable_commits) {
      FLOWDISK_RETURN_IF_ERROR(apply_commit(commit));
    }
    return has_ended ? verify_last_commit() : Result<>();
  }

  Result<> apply_commit(const Commit& commit) {
    const LogPosition position = commit.header.position;
    const bool is_state_complete = position.sequence > log_.superblock.checkpoint_end_sequence;
    const std::optional<Buffer> records = extract_records(commit.header, commit.bytes.span());
    if (!records || damage_) {
      record_damage(position, "its records fail their checksum");
      return {};
    }
    // A malformed record with a valid checksum is not damage: another program version wrote it.
    const Result<> result = visit_records(
        records->span(), geometry_, [&](const RecordHeader& header, ByteSpan payload) {
          if (header.type != RecordType::kCheckpointEntries || !is_state_complete) {
            batch_->add_record(header, payload);
          }
        });
    if (!result) {
      return make_error(ErrorCode::kCorrupt, "commit {} at offset {} is corrupt: {}",
                        position.sequence, position.offset, result.error().message);
    }
    if (is_state_complete) {
      log_.size_since_checkpoint.add_commit(commit.bytes.size(), commit.header.record_bytes);
    }
    advance_tail({position.sequence + 1, commit.header.next_offset});
    return {};
  }

  /// Discards `last_commit_` if it is torn.
  Result<> verify_last_commit() {
    if (!last_commit_ ||
        last_commit_->header.position.sequence <= log_.superblock.checkpoint_end_sequence) {
      return finish_replay();
    }
    const std::optional<Buffer> records =
        extract_records(last_commit_->header, last_commit_->bytes.span());
    if (!records) {
      torn_bytes_ = last_commit_->bytes.size();
      last_commit_.reset();
      return finish_replay();
    }
    // `apply_commit` reports a malformed record.
    std::ignore = visit_records(
        records->span(), geometry_, [&](const RecordHeader& header, ByteSpan payload) {
          for (size_t offset = 0; header.type == RecordType::kEntries && offset < payload.size();
               offset += sizeof(Entry)) {
            add_block_check(load_value<Entry>(payload, offset));
          }
        });
    after_checks_ = [this] { return finish_replay(); };
    return run_checks();
  }

  void add_block_check(const Entry& entry) {
    if (!entry.has_data()) {
      return;
    }
    checks_.push_back({entry.get_block(), [this, entry](ByteSpan block) {
                         // A media error is no evidence of a torn write.
                         if (compute_crc32c(block) != entry.get_checksum() &&
                             !has_unreadable_page(unreadable_pages_, entry.get_block())) {
                           last_commit_.reset();
                         }
                       }});
  }

  /// Reads and inspects the ranges of `checks_`, then runs `after_checks_`.
  Result<> run_checks() {
    for (; !checks_.empty() && running_check_count_ < kMaxRunningCheckCount; checks_.pop_front()) {
      const ByteRange page_range = expand_to_pages(checks_.front().device_range);
      const Buffer pages = Buffer::allocate(page_range.length, kStorageAlignment);
      ++running_check_count_;
      read_pages(page_range.offset, pages,
                 [this, pages, check = std::move(checks_.front())]() mutable {
                   --running_check_count_;
                   check.inspect(pages.span().subspan(check.device_range.offset % kPageBytes,
                                                      check.device_range.length));
                   return run_checks();
                 });
    }
    return running_check_count_ == 0 ? std::exchange(after_checks_, nullptr)() : Result<>();
  }

  Result<> finish_replay() {
    const uint64_t checkpoint_end = log_.superblock.checkpoint_end_sequence;
    if (last_commit_) {
      FLOWDISK_RETURN_IF_ERROR(apply_commit(*last_commit_));
    }
    batch_->apply_records();
    if (log_.tail.sequence <= checkpoint_end) {
      record_damage(log_.tail,
                    fmt::format("it is in the checkpoint that ends at commit {}", checkpoint_end));
    }
    for (uint64_t offset = cursor_.offset; offset < window_range_.end(); offset += kPageBytes) {
      detect_later_commit(decode_header_in_window(offset));
    }
    for (SegmentId segment = 1; segment < geometry_.segment_count; ++segment) {
      const uint64_t offset = geometry_.get_start(segment);
      checks_.push_back({{offset, kPageBytes}, [this, offset](ByteSpan page) {
                           detect_later_commit(decode_commit_header(page, offset, log_.superblock));
                         }});
    }
    after_checks_ = [this]() -> Result<> {
      if (damage_) {
        return refuse_damaged_store();
      }
      if (policy_.check_store) {
        FLOWDISK_RETURN_IF_ERROR(
            policy_.check_store(log_.superblock.store_id, state_->get_label()));
      }
      FLOWDISK_RETURN_IF_ERROR(check_truncation());
      seal_log();
      return {};
    };
    return run_checks();
  }

  Result<> check_truncation() {
    const uint64_t offset = log_.tail.offset;
    // The header at `cursor_` may prove that a commit which was discarded as torn is durable.
    const bool is_unreadable =
        has_unreadable_page(unreadable_pages_, {offset, std::max(kPageBytes, torn_bytes_)}) ||
        has_unreadable_page(unreadable_pages_, {cursor_.offset, kPageBytes});
    if (!policy_.permit_truncation || !is_unreadable) {
      return {};
    }
    return policy_.permit_truncation(
        {ErrorCode::kIo, fmt::format("the end of the log at offset {} is unreadable", offset)});
  }

  /// A commit after the end of the replay means that corruption, not a crash, ended it.
  void detect_later_commit(const std::optional<CommitHeader>& header) {
    if (header && header->position.sequence > log_.tail.sequence) {
      record_damage(log_.tail, fmt::format("commit {} at offset {} follows it",
                                           header->position.sequence, header->position.offset));
    }
  }

  /// The seal also erases the header of a torn commit, which a torn rewrite of the same offset
  /// could otherwise complete.
  void seal_log() {
    storage_.write_durably(log_.tail.offset, encode_seal(log_.superblock.salt, log_.tail),
                           continue_with([this] {
                             repair_superblocks(0);
                             return Result<>();
                           }));
  }

  void repair_superblocks(uint64_t slot) {
    const Buffer page = encode_superblock(log_.superblock);
    for (; slot < kSuperblockCount; ++slot) {
      if (std::memcmp(page.data(), superblock_pages_.data() + slot * kPageBytes, kPageBytes) != 0) {
        storage_.write_durably(slot * kPageBytes, page, continue_with([this, slot] {
                                 repair_superblocks(slot + 1);
                                 return Result<>();
                               }));
        return;
      }
    }
    std::exchange(on_done_, nullptr)(RecoveredStore{std::move(state_), std::move(log_)});
  }

  EventLoop& loop_;
  Storage& storage_;
  OpenPolicy policy_;
  /// Null once it has been called.
  Callback<void(Result<RecoveredStore>)> on_done_;
  Geometry geometry_;
  std::unique_ptr<StoreState> state_;
  std::optional<ReplayBatch> batch_;
  LogState log_;
  Buffer superblock_pages_ = Buffer::allocate_zeroed(kSuperblockCount * kPageBytes);
  UnreadablePages unreadable_pages_;
  /// Set once the log is known to lack a durable commit.
  std::optional<std::string> damage_;
  Buffer window_;
  ByteRange window_range_;
  /// The position of the next header to decode.
  LogPosition cursor_;
  std::optional<Commit> last_commit_;
  /// The size of a last commit whose records failed their checksum.
  uint64_t torn_bytes_ = 0;
  std::deque<Check> checks_;
  size_t running_check_count_ = 0;
  Step after_checks_;
};

}  // namespace

void recover_store(EventLoop& loop, Storage& storage, OpenPolicy policy,
                   Callback<void(Result<RecoveredStore>)> on_done) {
  std::make_shared<Recovery>(loop, storage, std::move(policy), std::move(on_done))->start();
}

}  // namespace flowdisk::store
