#include "linux/files/hole_filler.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <optional>

namespace flowdisk {
namespace {

/// A larger write takes longer than the journal, and zeros would compete with it for bandwidth.
constexpr uint64_t kMaxSmallWriteBytes = 256 * kKiB;
/// The zeros bypass the scheduler, so they get the tenth of the time that is never reserved.
constexpr int kPauseFactor = 9;

void clear_chunks(std::vector<bool>& is_hole, uint64_t start_offset, uint64_t end_offset) {
  for (uint64_t chunk = start_offset / kHoleChunkBytes;
       chunk < is_hole.size() && chunk * kHoleChunkBytes < end_offset; ++chunk) {
    is_hole[chunk] = false;
  }
}

class HoleFiller final : public Storage {
 public:
  HoleFiller(EventLoop& loop, std::unique_ptr<Storage> storage, std::vector<bool> is_hole)
      : loop_(loop), storage_(std::move(storage)), is_hole_(std::move(is_hole)) {}

  uint64_t get_size() const override { return storage_->get_size(); }
  void read(uint64_t offset, Buffer destination, CompletionCallback on_done) override {
    storage_->read(offset, std::move(destination), std::move(on_done));
  }
  void write(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    start_write({&Storage::write, offset, std::move(source), std::move(on_done)});
  }
  void write_durably(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    const uint64_t size = source.size();
    const uint64_t last_chunk = (offset + size - 1) / kHoleChunkBytes;
    for (uint64_t chunk = offset / kHoleChunkBytes; chunk <= last_chunk && chunk < is_hole_.size();
         ++chunk) {
      written_hole_count_ += is_hole_[chunk];
    }
    start_write({&Storage::write_durably, offset, std::move(source), std::move(on_done)});
    if (size <= kMaxSmallWriteBytes && written_hole_count_ >= kMinWrittenHoleCount) {
      latest_chunk_ = (offset + size) / kHoleChunkBytes;
      fill_next_chunk();
    }
  }
  void sync(CompletionCallback on_done) override { storage_->sync(std::move(on_done)); }

 private:
  struct Write {
    decltype(&Storage::write) function;
    uint64_t offset;
    Buffer source;
    CompletionCallback on_done;
  };

  void start_write(Write write) {
    const ByteRange range{write.offset, write.source.size()};
    clear_chunks(is_hole_, range.offset, range.end());
    if (filling_range_ && filling_range_->overlaps(range)) {
      waiting_writes_.push_back(std::move(write));
    } else {
      (*storage_.*write.function)(write.offset, std::move(write.source), std::move(write.on_done));
    }
  }

  void fill_next_chunk() {
    if (filling_range_ || pause_timer_.is_pending()) {
      return;
    }
    // The very next chunk is left out, so that a write seldom has to wait.
    const uint64_t end = std::min<uint64_t>(is_hole_.size(), latest_chunk_ + 1 + kFilledChunkCount);
    for (uint64_t chunk = latest_chunk_ + 2; chunk < end; ++chunk) {
      if (is_hole_[chunk]) {
        is_hole_[chunk] = false;
        filling_range_ = {chunk * kHoleChunkBytes, kHoleChunkBytes};
        // A durable write could consume the error of a flush that the store must see.
        storage_->write(filling_range_->offset,
                        Buffer::allocate_zeroed(kHoleChunkBytes, kStorageAlignment),
                        std::bind_front(&HoleFiller::finish_chunk, this, loop_.now()));
        return;
      }
    }
  }

  void finish_chunk(Time start_time, const Result<>& result) {
    filling_range_.reset();
    if (!result) {
      // The store's own write reports the cause if it persists.
      is_hole_.clear();
    }
    pause_timer_.start_after(kPauseFactor * (loop_.now() - start_time));
    for (Write& write : std::exchange(waiting_writes_, {})) {
      start_write(std::move(write));
    }
  }

  EventLoop& loop_;
  const std::unique_ptr<Storage> storage_;
  /// True for a chunk in which no write has ever started.
  std::vector<bool> is_hole_;
  /// The chunks that were holes when a durable write reached them.
  uint64_t written_hole_count_ = 0;
  /// Contains the end of the latest small durable write.
  uint64_t latest_chunk_ = 0;
  std::optional<ByteRange> filling_range_;
  /// They overlap `filling_range_`.
  std::vector<Write> waiting_writes_;
  Timer pause_timer_{loop_, [this] { fill_next_chunk(); }};
};

}  // namespace

std::vector<bool> find_hole_chunks(const FileDescriptor& file, uint64_t size) {
  struct stat status{};
  struct statfs file_system{};
  if (fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode) ||
      fstatfs(file.get(), &file_system) != 0 ||
      (file_system.f_type != EXT4_SUPER_MAGIC && file_system.f_type != XFS_SUPER_MAGIC)) {
    return {};
  }
  std::vector<bool> is_hole(size / kHoleChunkBytes, true);
  for (off_t end = 0;;) {
    const off_t start = lseek(file.get(), end, SEEK_DATA);
    if (start < 0 && errno == ENXIO) {
      return is_hole;
    }
    end = start < 0 ? start : lseek(file.get(), start, SEEK_HOLE);
    if (end <= start) {
      return {};
    }
    clear_chunks(is_hole, start, end);
  }
}

std::unique_ptr<Storage> create_hole_filler(EventLoop& loop, std::unique_ptr<Storage> storage,
                                            std::vector<bool> is_hole) {
  if (std::ranges::count(is_hole, true) == 0) {
    return storage;
  }
  return std::make_unique<HoleFiller>(loop, std::move(storage), std::move(is_hole));
}

}  // namespace flowdisk
