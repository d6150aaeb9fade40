#include "linux/files/initializing_storage.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <functional>
#include <optional>

#include "linux/file_descriptor.h"

namespace flowdisk {
namespace {

constexpr uint64_t kChunkBytes = kInitializedChunkBytes;
/// The chunks after that of a small write which are initialized.
constexpr uint64_t kLeadChunkCount = 2;
/// Larger writes indicate a device without bandwidth to spare, and need few commits of the journal.
constexpr uint64_t kMaxSmallWriteBytes = 256 * kKiB;

uint64_t count_chunks(uint64_t byte_count) { return (byte_count + kChunkBytes - 1) / kChunkBytes; }

bool is_zero(ByteSpan bytes) {
  return bytes.front() == std::byte{0} &&
         std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

class InitializingStorage final : public Storage {
 public:
  InitializingStorage(std::unique_ptr<Storage> storage, std::vector<bool> is_chunk_unwritten)
      : is_chunk_unwritten_(std::move(is_chunk_unwritten)), storage_(std::move(storage)) {}

  uint64_t get_size() const override { return storage_->get_size(); }
  void sync(CompletionCallback on_done) override { storage_->sync(std::move(on_done)); }

  void read(uint64_t offset, Buffer destination, CompletionCallback on_done) override {
    storage_->read(offset, std::move(destination), std::move(on_done));
  }

  void read_and_verify(uint64_t offset, Buffer destination, BlockChecksums blocks,
                       VerificationCallback on_done) override {
    storage_->read_and_verify(offset, std::move(destination), std::move(blocks),
                              std::move(on_done));
  }

  void write(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    write_parts(offset, {std::move(source)}, /*is_durable=*/false, std::move(on_done));
  }

  void write_durably(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    write_parts(offset, {std::move(source)}, /*is_durable=*/true, std::move(on_done));
  }

  void write_parts(uint64_t offset, std::vector<Buffer> parts, bool is_durable,
                   CompletionCallback on_done) override {
    ByteRange range{offset, 0};
    for (const Buffer& part : parts) {
      range.length += part.size();
    }
    if (pending_range_ && pending_range_->overlaps(range)) {
      waiting_writes_.emplace_back(
          [=, this, parts = std::move(parts), on_done = std::move(on_done)]() mutable {
            write_parts(offset, std::move(parts), is_durable, std::move(on_done));
          });
      return;
    }
    const uint64_t end_chunk = count_chunks(range.end());
    for (uint64_t chunk = offset / kChunkBytes; chunk < end_chunk; ++chunk) {
      take_unwritten_chunk(chunk);
    }
    storage_->write_parts(offset, std::move(parts), is_durable, std::move(on_done));
    if (is_durable && range.length <= kMaxSmallWriteBytes) {
      for (uint64_t chunk = end_chunk; chunk < end_chunk + kLeadChunkCount; ++chunk) {
        if (!pending_range_ && take_unwritten_chunk(chunk)) {
          initialize_range({chunk * kChunkBytes, kChunkBytes});
        }
      }
    }
  }

 private:
  /// Marks `chunk` as written. Returns false if it already was.
  bool take_unwritten_chunk(uint64_t chunk) {
    if (chunk >= is_chunk_unwritten_.size() || !is_chunk_unwritten_[chunk]) {
      return false;
    }
    is_chunk_unwritten_[chunk] = false;
    return true;
  }

  /// The read does not reach the device. It protects data that the file system has reported as a
  /// hole. The write is not durable, so it cannot consume the error of a flush, and its own error
  /// concerns no data.
  void initialize_range(ByteRange range) {
    pending_range_ = range;
    const Buffer contents = Buffer::allocate(range.length, kStorageAlignment);
    storage_->read(range.offset, contents, [this, range, contents](const Result<>& result) {
      if (!result || !is_zero(contents.span())) {
        return finish_range();
      }
      storage_->write(range.offset, contents, [this](const Result<>&) { finish_range(); });
    });
  }

  void finish_range() {
    pending_range_.reset();
    for (Task& write : std::exchange(waiting_writes_, {})) {
      write();
    }
  }

  std::vector<bool> is_chunk_unwritten_;
  /// Is being initialized. `waiting_writes_` overlap it.
  std::optional<ByteRange> pending_range_;
  std::vector<Task> waiting_writes_;
  const std::unique_ptr<Storage> storage_;
};

}  // namespace

std::vector<bool> find_unwritten_chunks(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  struct statfs file_system{};
  if (fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode) ||
      status.st_blocks * S_BLKSIZE < status.st_size || fstatfs(file.get(), &file_system) != 0 ||
      (file_system.f_type != EXT4_SUPER_MAGIC && file_system.f_type != XFS_SUPER_MAGIC)) {
    return {};
  }
  std::vector<bool> is_unwritten(status.st_size / kChunkBytes);
  for (uint64_t chunk = 0; chunk < is_unwritten.size();) {
    const off_t data_offset = lseek(file.get(), chunk * kChunkBytes, SEEK_DATA);
    if (data_offset < 0 && errno != ENXIO) {
      return {};
    }
    const uint64_t data_chunk = (data_offset < 0 ? status.st_size : data_offset) / kChunkBytes;
    for (; chunk < std::min<uint64_t>(data_chunk, is_unwritten.size()); ++chunk) {
      is_unwritten[chunk] = true;
    }
    const off_t hole_offset = lseek(file.get(), (chunk + 1) * kChunkBytes, SEEK_HOLE);
    if (hole_offset < 0) {
      break;
    }
    chunk = count_chunks(hole_offset);
  }
  return is_unwritten;
}

std::unique_ptr<Storage> create_initializing_storage(std::unique_ptr<Storage> storage,
                                                     std::vector<bool> is_chunk_unwritten) {
  if (std::ranges::none_of(is_chunk_unwritten, std::identity())) {
    return storage;
  }
  return std::make_unique<InitializingStorage>(std::move(storage), std::move(is_chunk_unwritten));
}

}  // namespace flowdisk
