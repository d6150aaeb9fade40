#include "linux/files/file_storage.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <cerrno>
#include <climits>
#include <deque>
#include <numeric>

#include "base/lifetime.h"
#include "base/object_pool.h"
#include "linux/files/device_geometry.h"
#include "linux/files/file_operations.h"
#include "linux/loop/ring.h"

namespace flowdisk {
namespace {

/// Bounds how long synchronous copies delay other events and each other's completions.
constexpr size_t kCopyBatchBytes = 512 * kKiB;

bool is_memory_file(const FileDescriptor& file) {
  struct stat status{};
  struct statfs file_system{};
  // The node of a block device is on a tmpfs too.
  return fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
         fstatfs(file.get(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

/// io_uring can complete an operation on a healthy device with these, which is known for SCSI.
bool is_transient_error(int result) { return result == -EAGAIN || result == -EINTR; }

bool is_aligned(const Buffer& buffer) {
  return (reinterpret_cast<uintptr_t>(buffer.data()) | buffer.size()) % kStorageAlignment == 0;
}

std::vector<iovec> list_vectors(std::span<const Buffer> parts) {
  std::vector<iovec> vectors;
  vectors.reserve(parts.size());
  for (const Buffer& part : parts) {
    vectors.push_back({part.data(), part.size()});
  }
  return vectors;
}

class FileStorage final : public Storage {
 public:
  FileStorage(LinuxLoop& loop, std::shared_ptr<const FileDescriptor> file, std::string path,
              uint64_t size)
      : loop_(loop),
        ring_(loop.get_ring()),
        file_(std::move(file)),
        path_(std::move(path)),
        size_(size) {}

  /// Queued operations refer to the descriptor by its number, which the next `open` reuses.
  ~FileStorage() override { ring_.submit(); }

  uint64_t get_size() const override { return size_; }

  void read(uint64_t offset, Buffer destination, CompletionCallback on_done) override {
    transfer({.offset = offset, .parts = {std::move(destination)}, .on_done = std::move(on_done)});
  }

  void write(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    transfer({true, 0, offset, {std::move(source)}, std::move(on_done)});
  }

  void write_durably(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    transfer({true, RWF_DSYNC, offset, {std::move(source)}, std::move(on_done)});
  }

  void write_parts(uint64_t offset, std::vector<Buffer> parts, bool is_durable,
                   CompletionCallback on_done) override {
    Transfer request{true, is_durable ? RWF_DSYNC : 0, offset, {}, std::move(on_done)};
    if (parts.size() <= IOV_MAX && std::ranges::all_of(parts, is_aligned)) {
      request.parts.assign(std::move_iterator(parts.begin()), std::move_iterator(parts.end()));
    } else {
      request.parts = {concatenate_parts(parts)};
    }
    transfer(std::move(request));
  }

  void sync(CompletionCallback on_done) override {
    if (is_memory_file_) {
      queue_copy({.parts = {Buffer()}, .on_done = std::move(on_done)});
      return;
    }
    ring_.start(
        [this](io_uring_sqe* submission) {
          io_uring_prep_fsync(submission, file_->get(), IORING_FSYNC_DATASYNC);
        },
        lifetime_.guard([this, on_done = std::move(on_done)](int result, bool) mutable {
          if (is_transient_error(result)) {
            return sync(std::move(on_done));
          }
          on_done(result < 0 ? make_system_error(-result, "cannot sync", path_) : Result<>());
        }));
  }

 private:
  struct Transfer {
    bool is_write = false;
    int flags = 0;
    uint64_t offset = 0;
    /// A read has one.
    absl::InlinedVector<Buffer, 1> parts;
    CompletionCallback on_done;

    size_t get_size() const {
      return std::transform_reduce(parts.begin(), parts.end(), size_t{0}, std::plus(),
                                   std::mem_fn(&Buffer::size));
    }
  };

  void transfer(Transfer request) {
    const size_t size = request.get_size();
    const uint64_t offset = request.offset;
    FLOWDISK_CHECK(offset % kStorageAlignment == 0 &&
                   std::ranges::all_of(request.parts, is_aligned));
    FLOWDISK_CHECK(size <= size_ && offset <= size_ - size);
    if (is_memory_file_) {
      queue_copy(std::move(request));
      return;
    }
    std::vector<iovec> vectors =
        request.parts.size() > 1 ? list_vectors(request.parts) : std::vector<iovec>();
    // The kernel shortens a vectored write that exceeds its limit.
    const auto prepare = [&, is_write = request.is_write, flags = request.flags,
                          data = request.parts.front().data(),
                          list = std::span(vectors)](io_uring_sqe* entry) {
      if (list.empty()) {
        io_uring_prep_rw(is_write ? IORING_OP_WRITE : IORING_OP_READ, entry, file_->get(), data,
                         std::min(size, kGiB), offset);
      } else {
        io_uring_prep_writev(entry, file_->get(), list.data(), list.size(), offset);
      }
      entry->rw_flags = flags;
    };
    ring_.start(
        prepare,
        move_to_pool(lifetime_.guard(
            [this, request = std::move(request), vectors = std::move(vectors)](
                int result, bool) mutable { handle_transferred(std::move(request), result); })));
  }

  void queue_copy(Transfer request) {
    pending_copies_.push_back(std::move(request));
    copy_timer_.start_soon();
  }

  void run_copies() {
    const std::weak_ptr<void> token = lifetime_.get_token();
    for (size_t byte_count = 0; byte_count < kCopyBatchBytes && !pending_copies_.empty();) {
      Transfer request = std::move(pending_copies_.front());
      pending_copies_.pop_front();
      byte_count += std::max(request.get_size(), kStorageAlignment);
      const ssize_t result = copy_bytes(request);
      handle_transferred(std::move(request), result);
      if (token.expired()) {
        return;
      }
    }
    if (!pending_copies_.empty()) {
      copy_timer_.start_soon();
    }
  }

  /// Returns the byte count, or the negative error number.
  ssize_t copy_bytes(const Transfer& request) const {
    if (!request.is_write) {
      const Buffer& buffer = request.parts.front();
      const ssize_t result = pread(file_->get(), buffer.data(), buffer.size(), request.offset);
      return result < 0 ? -errno : result;
    }
    const std::vector<iovec> vectors = list_vectors(request.parts);
    const ssize_t result = pwritev(file_->get(), vectors.data(), vectors.size(), request.offset);
    return result < 0 ? -errno : result;
  }

  void handle_transferred(Transfer request, int result) {
    const size_t size = request.get_size();
    if (std::cmp_equal(result, size)) {
      request.on_done({});
    } else if (is_transient_error(result)) {
      transfer(std::move(request));
    } else if (result > 0 && result % kStorageAlignment == 0) {
      request.offset += result;
      const Buffer whole =
          request.parts.size() == 1 ? request.parts.front() : concatenate_parts(request.parts);
      request.parts = {whole.slice(result, size - result)};
      transfer(std::move(request));
    } else {
      const std::string action =
          fmt::format("cannot {} {} bytes at offset {} of", request.is_write ? "write" : "read",
                      size, request.offset);
      request.on_done(make_system_error(result < 0 ? -result : EIO, action, path_));
    }
  }

  LinuxLoop& loop_;
  Ring& ring_;
  const std::shared_ptr<const FileDescriptor> file_;
  const std::string path_;
  const uint64_t size_;
  /// io_uring hands every tmpfs operation to a kernel thread, which costs more than the copy. Such
  /// a file is therefore accessed synchronously. See journal/data-path-speed.md.
  const bool is_memory_file_ = is_memory_file(*file_);
  std::deque<Transfer> pending_copies_;
  Timer copy_timer_{loop_, [this] { run_copies(); }};
  Lifetime lifetime_;
};

Result<FileDescriptor> open_direct(const std::string& path, bool may_create) {
  struct stat status{};
  const bool exists = stat(path.c_str(), &status) == 0;
  if (exists && !S_ISREG(status.st_mode) && !S_ISBLK(status.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a file or a block device", path);
  }
  // O_EXCL refuses a block device that is mounted or part of a volume.
  const int flags = exists && S_ISBLK(status.st_mode) ? O_EXCL : (may_create ? O_CREAT : 0);
  FileDescriptor file(open(path.c_str(), flags | O_RDWR | O_CLOEXEC, 0600));
  // A tmpfs has no device to reach directly, and refuses O_DIRECT on Linux 6.1.
  if (!file.is_open() || (!is_memory_file(file) && fcntl(file.get(), F_SETFL, O_DIRECT) != 0)) {
    return make_system_error(errno, "cannot open for direct I/O", path);
  }
  return file;
}

}  // namespace

Result<std::unique_ptr<Storage>> open_file_storage(
    LinuxLoop& loop, const std::string& path, uint64_t creation_bytes,
    std::optional<StorageOffloadThreshold> threshold) {
  Result<FileDescriptor> file = open_direct(path, creation_bytes > 0);
  if (!file) {
    return std::unexpected(file.error());
  }
  if (const Result<> locked = lock_file(*file, path); !locked) {
    return std::unexpected(locked.error());
  }
  const Result<DeviceGeometry> geometry = read_device_geometry(*file, path);
  FLOWDISK_RETURN_IF_ERROR(geometry);
  FLOWDISK_RETURN_IF_ERROR(check_device_geometry(*geometry, path));
  uint64_t size = geometry->size_bytes;
  if (size == 0) {
    size = creation_bytes;
    if (ftruncate(file->get(), size) != 0 || fsync(file->get()) != 0) {
      return make_system_error(errno, fmt::format("cannot set size {} on", size), path);
    }
    if (const Result<> synced = sync_parent_directory(path); !synced) {
      return std::unexpected(synced.error());
    }
  }
  const auto create_storage = [shared = std::make_shared<const FileDescriptor>(std::move(*file)),
                               path, size](LinuxLoop& owner) -> std::unique_ptr<Storage> {
    return std::make_unique<FileStorage>(owner, shared, path, size - size % kStorageAlignment);
  };
  return threshold ? create_threaded_storage(loop, create_storage, *threshold)
                   : create_storage(loop);
}

}  // namespace flowdisk
