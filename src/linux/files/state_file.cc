#include "linux/files/state_file.h"

#include <fcntl.h>

#include <array>
#include <cerrno>
#include <optional>

#include "base/checksum.h"
#include "linux/files/file_operations.h"
#include "linux/loop/background_thread.h"

namespace flowdisk {
namespace {

constexpr Duration kLoadTimeout = 1500ms;
/// A slower file system counts as one that fails.
constexpr Duration kSaveTimeout = 5s;

Result<std::string> read_contents(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) {
    return errno == ENOENT ? Result<std::string>() : make_system_error(errno, "cannot open", path);
  }
  std::string contents;
  std::array<char, 16 * kKiB> block;
  while (const ssize_t size = read(file.get(), block.data(), block.size())) {
    if (size < 0) {
      return make_system_error(errno, "cannot read", path);
    }
    contents.append(block.data(), size);
  }
  return contents;
}

Result<> write_contents(const std::string& path, std::string_view contents) {
  // With a fixed name, crashes leave one temporary file at most.
  const std::string temporary_path = path + ".new";
  const FileDescriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  return replace_file(path, contents, temporary_path, file);
}

template <typename Value>
bool is_pending_after(const std::future<Value>& result, Duration timeout) {
  return result.valid() && result.wait_for(timeout) != std::future_status::ready;
}

class LocalStateFile final : public StateFile {
 public:
  LocalStateFile(LinuxLoop& loop, std::string path, std::string fallback_directory,
                 FileDescriptor lock)
      : path_(std::move(path)),
        fallback_directory_(std::move(fallback_directory)),
        lock_(std::move(lock)),
        io_thread_(std::make_unique<BackgroundThread>(loop, "state-file-io")),
        save_thread_(std::in_place, loop, "state-file") {}

  ~LocalStateFile() override {
    save_thread_.reset();
    if (is_pending_after(load_result_, 0s) || is_pending_after(save_result_, 0s)) {
      // No call interrupts a hanging file system, so the thread ends with the process. The lock
      // lasts as long, because the thread may still replace the file.
      std::ignore = io_thread_.release();
      std::ignore = dup(lock_.get());
    }
  }

  Result<std::string> load() override {
    const bool is_overdue = load_result_.valid();
    if (!is_overdue) {
      load_result_ = io_thread_->submit_work([path = path_] { return read_contents(path); });
    }
    if (is_pending_after(load_result_, is_overdue ? 0s : kLoadTimeout)) {
      return make_error(ErrorCode::kIo, "a read of {} has taken over {} ms", path_,
                        kLoadTimeout / 1ms);
    }
    Result<std::string> contents = load_result_.get();
    if (!contents || fallback_directory_.empty()) {
      return contents;
    }
    fallback_path_ = make_fallback_path(*contents);
    const std::string unsaved_contents = read_contents(fallback_path_).value_or("");
    return unsaved_contents.empty() ? *contents : unsaved_contents;
  }

  void save(std::string contents, CompletionCallback on_done) override {
    save_thread_->run(
        lifetime_, [this, contents = std::move(contents)] { return save_or_fall_back(contents); },
        std::move(on_done));
  }

  bool has_fallback_copy() const override { return has_fallback_copy_; }

 private:
  /// The name depends on `saved_contents`, because a release that ignores the fallback file may
  /// save newer contents.
  std::string make_fallback_path(const std::string& saved_contents) const {
    return fmt::format("{}/.state-{:08x}", fallback_directory_,
                       compute_crc32c(std::as_bytes(std::span(saved_contents))));
  }

  Result<> save_with_timeout(const std::string& contents) {
    const bool is_overdue = is_pending_after(save_result_, 0s);
    if (!is_overdue) {
      save_result_ = io_thread_->submit_work(
          [path = path_, contents] { return write_contents(path, contents); });
    }
    if (is_overdue || is_pending_after(save_result_, kSaveTimeout)) {
      return make_error(ErrorCode::kIo, "a write of {} has taken over {} ms", path_,
                        kSaveTimeout / 1ms);
    }
    return save_result_.get();
  }

  Result<> save_or_fall_back(const std::string& contents) {
    Result<> result = save_with_timeout(contents);
    if (result && !fallback_directory_.empty()) {
      unlink(std::exchange(fallback_path_, make_fallback_path(contents)).c_str());
    }
    has_fallback_copy_ =
        !result && !fallback_path_.empty() && write_contents(fallback_path_, contents);
    return result;
  }

  const std::string path_;
  const std::string fallback_directory_;
  FileDescriptor lock_;
  std::future<Result<std::string>> load_result_;
  /// `save_thread_` uses these three during a save.
  std::future<Result<>> save_result_;
  std::string fallback_path_;
  bool has_fallback_copy_ = false;
  /// Makes the system calls on `path_`, and uses no member.
  std::unique_ptr<BackgroundThread> io_thread_;
  std::optional<BackgroundThread> save_thread_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<StateFile>> open_state_file(LinuxLoop& loop, const std::string& path,
                                                   const std::string& fallback_directory) {
  // The state file itself cannot carry the lock, because each save replaces its inode. Read
  // access suffices for the lock, and works on a read-only file system.
  const std::string lock_path = path + ".lock";
  FileDescriptor lock(open(lock_path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!lock.is_open()) {
    return make_system_error(errno, "cannot open", lock_path);
  }
  if (const Result<> locked = lock_file(lock, path); !locked) {
    return std::unexpected(locked.error());
  }
  return std::make_unique<LocalStateFile>(loop, path, fallback_directory, std::move(lock));
}

}  // namespace flowdisk
