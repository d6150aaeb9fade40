#include "node/guest_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <iterator>

#include "linux/file_descriptor.h"
#include "node/process_link.h"

namespace flowdisk {
namespace {

Path get_guest_link(Path socket_path) { return socket_path.replace_extension(".guest"); }

Path get_write_access_path(Path socket_path) { return socket_path.replace_extension(".writer"); }

std::string load_write_access(const std::string& socket_path) {
  std::ifstream file(get_write_access_path(socket_path), std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

/// Does not sync, because no connection outlives a reboot. A failure keeps the previous contents.
void store_write_access(const std::string& socket_path, const std::string& contents) {
  const Path path = get_write_access_path(socket_path);
  std::error_code error;
  if (contents.empty()) {
    std::filesystem::remove(path, error);
    return;
  }
  if (load_write_access(socket_path) == contents) {
    return;
  }
  const Path temporary_path = path.native() + ".new";
  std::filesystem::remove(temporary_path, error);
  // The contents name a client's command line.
  const FileDescriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  const bool is_written =
      write(file.get(), contents.data(), contents.size()) == std::ssize(contents);
  if (is_written) {
    std::filesystem::rename(temporary_path, path, error);
  }
  if (!is_written || error) {
    std::filesystem::remove(temporary_path, error);
  }
}

}  // namespace

GuestLinks create_guest_links() {
  return {.load_process = [](const auto& path) { return load_process_link(get_guest_link(path)); },
          .store_process =
              [](const auto& path, const auto& process) {
                store_process_link(get_guest_link(path), process);
              },
          .load_write_access = load_write_access,
          .store_write_access = store_write_access};
}

}  // namespace flowdisk
