#include "linux/network/orphaned_stream.h"

#include <poll.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cerrno>

#include "linux/network/descriptor_passing.h"
#include "linux/network/peer_process.h"
#include "linux/network/retained_file.h"
#include "linux/network/unix_socket.h"

namespace flowdisk {
namespace {

using namespace std::string_view_literals;

/// A channel has an abstract address, because the agent must recognize it before it sends the
/// greeting.
constexpr std::string_view kChannelPrefix = "\0flowdisk-transfer-"sv;

/// The result is closed if nothing listens on `path`.
FileDescriptor open_channel(const std::string& path) {
  FileDescriptor channel = create_unix_socket();
  sockaddr_un address{.sun_family = AF_UNIX};
  uint64_t suffix = 0;
  FLOWDISK_CHECK(getrandom(&suffix, sizeof(suffix), 0) == sizeof(suffix));
  fmt::format_to(address.sun_path, "{}{:x}", kChannelPrefix, suffix);
  return bind(channel.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0
             ? connect_unix_socket(path, std::move(channel))
             : FileDescriptor();
}

}  // namespace

bool is_transfer_channel(int socket) {
  sockaddr_un address{};
  socklen_t size = sizeof(address);
  getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size);
  if (std::string_view(address.sun_path, kChannelPrefix.size()) != kChannelPrefix) {
    return false;
  }
  const std::optional<uid_t> user = find_peer_user(socket);
  return user == geteuid() || user == 0U;
}

bool has_hung_up(int socket) {
  pollfd entry{.fd = socket};
  return poll(&entry, 1, 0) > 0;
}

OrphanedStream::OrphanedStream(OrphanedSocket orphan, uint64_t holder_id)
    : socket_(std::move(orphan.socket)),
      memory_(std::move(orphan.memory)),
      path_(get_socket_path(socket_.get())),
      holder_id_(holder_id) {}

bool OrphanedStream::advance_transfer(absl::FunctionRef<bool(int socket)> must_not_reconnect) {
  if (channel_.is_open()) {
    std::byte reply{};
    const ssize_t size = recv(channel_.get(), &reply, sizeof(reply), MSG_DONTWAIT);
    if (size > 0) {
      // Only an agent that accepts no transfer sends anything.
      return must_not_reconnect(socket_.get()) && is_valid();
    }
    if (size == 0 || errno != EAGAIN) {
      channel_ = {};
    }
  }
  if (!is_valid()) {
    return false;
  }
  if (!channel_.is_open()) {
    channel_ = open_channel(path_);
    const TransferMessage message{.owner = holder_id_};
    if (channel_.is_open() &&
        !send_with_descriptors(channel_.get(), view_bytes(message),
                               std::array{socket_.get(), memory_.get()}, /*may_block=*/false)) {
      channel_ = {};
    }
  }
  return true;
}

bool OrphanedStream::is_valid() const {
  return RetainedFile::read_owner(memory_.get()) == holder_id_ && !has_hung_up(socket_.get());
}

}  // namespace flowdisk
