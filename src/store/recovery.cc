#include "store/recovery.h"

#include "base/checksum.h"
#include "store/replay_batch.h"

namespace flowdisk::store {
namespace {

/// Covers the signatures of partition tables, LVM and the common file systems.
constexpr uint64_t kBlankCheckBytes = 128 * kKiB;
constexpr size_t kMaxRunningCheckCount = 64;

/// Pending storage operations own the recovery.
class Recovery : public std::enable_shared_from_this<Recovery> {
 public:
  Recovery(EventLoop& loop, Storage& storage, Callback<void(Result<RecoveredStore>)> on_done)
      : loop_(loop), storage_(storage), on_done_(std::move(on_done)) {}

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
    Callback<Result<>(ByteSpan)> inspect;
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
    storage_.read(range.offset, window_, continue_with(std::move(step)));
  }

  Result<> load_superblock() {
    if (std::ranges::all_of(window_.span(), [](std::byte value) { return value == std::byte{}; })) {
      const Geometry geometry = choose_geometry(storage_.get_size());
      adopt_superblock({.store_id = loop_.generate_random() | 1,
                        .salt = loop_.generate_random() | 1,
                        .geometry = geometry,
                        .replay_start = {1, geometry.get_start(1)}});
      repair_superblocks(0);
      return {};
    }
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
    superblock_pages_ = window_;
    geometry_ = superblock.geometry;
    state_ = std::make_unique<StoreState>(geometry_);
    batch_.emplace(*state_);
    log_.superblock = superblock;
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
      if (Result<> result = apply_commit(commit); !result) {
        return result;
      }
    }
    return has_ended ? verify_last_commit() : Result<>();
  }

  Result<> apply_commit(const Commit& commit) {
    const LogPosition position = commit.header.position;
    const bool is_state_complete = position.sequence > log_.superblock.checkpoint_end_sequence;
    const std::optional<Buffer> records = extract_records(commit.header, commit.bytes.span());
    Result<> result = make_error(ErrorCode::kCorrupt, "its records fail their checksum");
    if (records) {
      result = visit_records(
          records->span(), geometry_, [&](const RecordHeader& header, ByteSpan payload) {
            if (header.type != RecordType::kCheckpointEntries || !is_state_complete) {
              batch_->add_record(header, payload);
            }
          });
    }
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
                         if (compute_crc32c(block) != entry.get_checksum()) {
                           last_commit_.reset();
                         }
                         return Result<>();
                       }});
  }

  /// Reads and inspects the ranges of `checks_`, then runs `after_checks_`.
  Result<> run_checks() {
    for (; !checks_.empty() && running_check_count_ < kMaxRunningCheckCount; checks_.pop_front()) {
      const ByteRange page_range = expand_to_pages(checks_.front().device_range);
      const Buffer pages = Buffer::allocate(page_range.length, kStorageAlignment);
      ++running_check_count_;
      storage_.read(page_range.offset, pages,
                    continue_with([this, pages, check = std::move(checks_.front())]() mutable {
                      --running_check_count_;
                      const Result<> result = check.inspect(pages.span().subspan(
                          check.device_range.offset % kPageBytes, check.device_range.length));
                      return result ? run_checks() : result;
                    }));
    }
    return running_check_count_ == 0 ? std::exchange(after_checks_, nullptr)() : Result<>();
  }

  Result<> finish_replay() {
    const uint64_t checkpoint_end = log_.superblock.checkpoint_end_sequence;
    if (last_commit_) {
      if (Result<> result = apply_commit(*last_commit_); !result) {
        return result;
      }
    }
    batch_->apply_records();
    if (log_.tail.sequence <= checkpoint_end) {
      return make_error(
          ErrorCode::kCorrupt,
          "commit {} at offset {} is corrupt, in the checkpoint that ends at commit {}",
          log_.tail.sequence, log_.tail.offset, checkpoint_end);
    }
    for (uint64_t offset = cursor_.offset; offset < window_range_.end(); offset += kPageBytes) {
      if (Result<> result = reject_later_commit(decode_header_in_window(offset)); !result) {
        return result;
      }
    }
    for (SegmentId segment = 1; segment < geometry_.segment_count; ++segment) {
      const uint64_t offset = geometry_.get_start(segment);
      checks_.push_back({{offset, kPageBytes}, [this, offset](ByteSpan page) {
                           return reject_later_commit(
                               decode_commit_header(page, offset, log_.superblock));
                         }});
    }
    after_checks_ = [this] {
      seal_log();
      return Result<>();
    };
    return run_checks();
  }

  /// A commit after the end of the replay means that corruption, not a crash, ended it.
  Result<> reject_later_commit(const std::optional<CommitHeader>& header) const {
    if (header && header->position.sequence > log_.tail.sequence) {
      return make_error(ErrorCode::kCorrupt,
                        "commit {} at offset {} is corrupt, and commit {} at offset {} follows it",
                        log_.tail.sequence, log_.tail.offset, header->position.sequence,
                        header->position.offset);
    }
    return {};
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
  /// Null once it has been called.
  Callback<void(Result<RecoveredStore>)> on_done_;
  Geometry geometry_;
  std::unique_ptr<StoreState> state_;
  std::optional<ReplayBatch> batch_;
  LogState log_;
  Buffer superblock_pages_;
  Buffer window_;
  ByteRange window_range_;
  /// The position of the next header to decode.
  LogPosition cursor_;
  std::optional<Commit> last_commit_;
  std::deque<Check> checks_;
  size_t running_check_count_ = 0;
  Step after_checks_;
};

}  // namespace

void recover_store(EventLoop& loop, Storage& storage,
                   Callback<void(Result<RecoveredStore>)> on_done) {
  std::make_shared<Recovery>(loop, storage, std::move(on_done))->start();
}

}  // namespace flowdisk::store
