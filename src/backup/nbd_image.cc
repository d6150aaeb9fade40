#include "backup/nbd_image.h"

#include <libnbd.h>
#include <poll.h>
#include <sys/mman.h>

#include <algorithm>
#include <deque>

#include "config/failure.h"
#include "config/files.h"
#include "config/interruption.h"
#include "linux/file_descriptor.h"

namespace flowdisk::backup {
namespace {

/// The length of a request is a 32-bit field.
constexpr uint64_t kMaxStatusBytes = 2 * kGiB;
constexpr size_t kMaxStatusRequestCount = 16;
constexpr int kPollTimeoutMs = 200;
/// `NBD_STATE_DIRTY` of QEMU.
constexpr uint32_t kStateDirty = 1;

int store_extents(void* destination, const char* /*context*/, uint64_t /*offset*/,
                  uint32_t* entries, size_t entry_count, int* /*error*/) {
  static_cast<std::vector<uint32_t>*>(destination)->assign(entries, entries + entry_count);
  return 0;
}

struct StatusRequest {
  ByteRange range;
  int64_t cookie = 0;
  /// Pairs of a length and a state.
  std::vector<uint32_t> entries;
};

void poll_images(std::span<const NbdImage* const> images) {
  std::vector<pollfd> descriptors;
  for (const NbdImage* image : images) {
    const unsigned direction = nbd_aio_get_direction(image->get_handle());
    descriptors.push_back(
        {.fd = static_cast<int>(image->check_result(nbd_aio_get_fd(image->get_handle()))),
         .events =
             static_cast<int16_t>(((direction & LIBNBD_AIO_DIRECTION_READ) != 0 ? POLLIN : 0) |
                                  ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0 ? POLLOUT : 0))});
  }
  poll(descriptors.data(), descriptors.size(), kPollTimeoutMs);
  check_interruption();
  auto descriptor = descriptors.begin();
  for (const NbdImage* image : images) {
    if ((descriptor++)->revents != 0) {
      image->check_result(nbd_poll(image->get_handle(), 0));
    }
  }
}

}  // namespace

NbdImage::NbdImage(std::string name, const std::string& bitmap_name)
    : name_(std::move(name)), has_bitmap_(!bitmap_name.empty()), handle_(nbd_create(), nbd_close) {
  FLOWDISK_CHECK(handle_ != nullptr);
  const std::string context =
      has_bitmap_ ? "qemu:dirty-bitmap:" + bitmap_name : LIBNBD_CONTEXT_BASE_ALLOCATION;
  check_result(nbd_add_meta_context(get_handle(), context.c_str()));
}

NbdImage NbdImage::connect_uri(const std::string& uri, const std::string& bitmap_name) {
  NbdImage image(uri, bitmap_name);
  if (nbd_connect_uri(image.get_handle(), uri.c_str()) != 0) {
    throw Failure("'{}': {}; run this command on the machine of --host", uri, nbd_get_error());
  }
  return image;
}

NbdImage NbdImage::start_server(std::vector<std::string> command, const std::string& name) {
  NbdImage image(name, "");
  // The server prints a line for each request that an error or a signal abandons, so its output is
  // shown only if it does not start. It opens all files of a chain, and ends on a terminal's SIGHUP
  // even under `nohup`.
  const FileDescriptor errors(memfd_create("errors", MFD_CLOEXEC));
  const std::string errors_path = fmt::format("/proc/{}/fd/{}", getpid(), errors.get());
  command.insert(
      command.begin(),
      {"sh", "-c", R"sh(ulimit -Sn "$(ulimit -Hn)"; exec setsid "$@" 2>"$0")sh", errors_path});
  std::vector<char*> words(command.size() + 1);
  std::ranges::transform(command, words.begin(), [](std::string& word) { return word.data(); });
  if (nbd_connect_systemd_socket_activation(image.get_handle(), words.data()) != 0) {
    check_interruption();
    const std::string text = read_file(errors_path);
    throw Failure("cannot open '{}': {}", name,
                  text.empty() ? nbd_get_error() : text.substr(0, text.find('\n')));
  }
  return image;
}

int64_t NbdImage::check_result(int64_t result) const {
  if (result < 0) {
    const std::string message = nbd_get_error();
    const bool is_full = nbd_get_errno() == ENOSPC;
    // A signal may have interrupted the call, or ended the server too.
    check_interruption();
    if (nbd_aio_is_dead(get_handle()) == 1 || nbd_aio_is_closed(get_handle()) == 1) {
      throw ConnectionFailure("'{}': {}", name_, message);
    }
    // Only disks are written over NBD.
    if (is_full) {
      throw Failure(
          "the pool is full (No space left on device); trim or purge disks, delete snapshots, or "
          "add servers");
    }
    throw Failure("'{}': {}", name_, message);
  }
  return result;
}

uint64_t NbdImage::get_size() const { return check_result(nbd_get_size(get_handle())); }

void NbdImage::wait_for_command(int64_t cookie,
                                std::span<const NbdImage* const> polled_images) const {
  while (check_result(nbd_aio_command_completed(get_handle(), cookie)) == 0) {
    poll_images(polled_images);
  }
}

void NbdImage::visit_ranges(ByteRange range, absl::FunctionRef<void(ByteRange)> visitor,
                            absl::FunctionRef<void(uint64_t)> on_progress) const {
  const auto send_request = [this](StatusRequest& request) {
    request.entries.clear();
    request.cookie = check_result(
        nbd_aio_block_status(get_handle(), request.range.length, request.range.offset,
                             {.callback = store_extents, .user_data = &request.entries}, {}, 0));
  };
  std::deque<StatusRequest> requests;
  for (uint64_t next_offset = range.offset; next_offset < range.end() || !requests.empty();) {
    while (next_offset < range.end() && requests.size() < kMaxStatusRequestCount) {
      const uint64_t length = std::min(range.end() - next_offset, kMaxStatusBytes);
      send_request(requests.emplace_back(ByteRange{next_offset, length}));
      next_offset += length;
    }
    auto& [rest, cookie, entries] = requests.front();
    wait_for_command(cookie, std::array{this});
    const uint64_t start = rest.offset;
    for (size_t index = 0; index + 1 < entries.size() && rest.length > 0; index += 2) {
      const uint64_t length = std::min<uint64_t>(entries[index], rest.length);
      const uint32_t state = entries[index + 1];
      if (has_bitmap_ ? (state & kStateDirty) != 0 : (state & LIBNBD_STATE_ZERO) == 0) {
        visitor({rest.offset, length});
      }
      rest = {rest.offset + length, rest.length - length};
    }
    if (rest.offset == start) {
      throw Failure("'{}': the block status of offset {} has no extent", name_, start);
    }
    on_progress(rest.offset - start);
    if (rest.length > 0) {
      send_request(requests.front());
    } else {
      requests.pop_front();
    }
  }
}

}  // namespace flowdisk::backup
