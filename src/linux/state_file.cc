#include "linux/state_file.h"

#include <fcntl.h>

#include <array>
#include <cerrno>

#include "linux/background_thread.h"
#include "linux/file_operations.h"

namespace flowdisk {
namespace {

class LocalStateFile final : public StateFile {
 public:
  LocalStateFile(LinuxLoop& loop, std::string path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)), thread_(loop, "state-file") {}

  Result<std::string> load() override {
    const FileDescriptor file(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_open()) {
      return errno == ENOENT ? Result<std::string>()
                             : make_system_error(errno, "cannot open", path_);
    }
    std::string contents;
    std::array<char, 16 * kKiB> block;
    while (const ssize_t size = read(file.get(), block.data(), block.size())) {
      if (size < 0) {
        return make_system_error(errno, "cannot read", path_);
      }
      contents.append(block.data(), size);
    }
    return contents;
  }

  void save(std::string contents, CompletionCallback on_done) override {
    thread_.run(
        lifetime_,
        [path = path_, contents = std::move(contents)] {
          // With a fixed name, crashes leave one temporary file at most.
          const std::string temporary_path = path + ".new";
          const FileDescriptor file(
              open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
          return replace_file(path, contents, temporary_path, file);
        },
        std::move(on_done));
  }

 private:
  const std::string path_;
  FileDescriptor lock_;
  BackgroundThread thread_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<StateFile>> open_state_file(LinuxLoop& loop, const std::string& path) {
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
  return std::make_unique<LocalStateFile>(loop, path, std::move(lock));
}

}  // namespace flowdisk
