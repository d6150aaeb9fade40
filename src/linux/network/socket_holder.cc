#include "linux/network/socket_holder.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <cerrno>
#include <csignal>
#include <cstring>
#include <random>

#include "linux/network/descriptor_passing.h"

namespace flowdisk {
namespace {

/// Bounds the parent's wait for a child that does not read.
constexpr timeval kSendTimeout{.tv_sec = 2};
constexpr int kChildChannelNumber = STDERR_FILENO + 1;

/// Adds the socket that comes with it, and its memory file. Without one, it removes `socket`. If
/// bytes follow, they and the descriptors are instead a recorded message of `socket`.
struct [[gnu::packed]] Notice {
  int socket = 0;
  /// Of a socket that is removed.
  IpcState state = IpcState::kNew;
};

void add_orphan(std::vector<OrphanedSocket>& orphans, OrphanedSocket orphan) {
  const int socket = orphan.socket.get();
  int is_listener = 0;
  socklen_t size = sizeof(is_listener);
  getsockopt(socket, SOL_SOCKET, SO_ACCEPTCONN, &is_listener, &size);
  if (is_listener == 0) {
    orphans.push_back(std::move(orphan));
    return;
  }
  // Refuses further connections, and keeps the backlog.
  shutdown(socket, SHUT_RD);
  for (int number = 0; (number = accept4(socket, nullptr, nullptr, SOCK_NONBLOCK)) >= 0;) {
    orphans.push_back({FileDescriptor(number), IpcState::kNew, orphan.has_parent_ended});
  }
}

/// The child must not keep the parent's locks or output pipes, or get its terminal's signals.
FileDescriptor detach_from_parent(int channel) {
  setsid();
  prctl(PR_SET_NAME, "flowdisk-holder");
  dup2(channel, kChildChannelNumber);
  close_range(kChildChannelNumber + 1, ~0U, 0);
  const FileDescriptor null_device(open("/dev/null", O_RDWR));
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    dup2(null_device.get(), number);
  }
  return FileDescriptor(kChildChannelNumber);
}

}  // namespace

std::vector<OrphanedSocket> SocketInbox::take_orphans(
    absl::FunctionRef<void(SocketMessageList&, SocketMessage)> add_message) {
  std::vector<OrphanedSocket> orphans;
  while (channel_.is_open()) {
    std::array<std::byte, sizeof(Notice) + kMaxRecordedMessageBytes> bytes{};
    ReceivedMessage received = receive_with_descriptors(channel_.get(), bytes);
    if (received.size < 0) {
      break;
    }
    Notice notice;
    std::memcpy(&notice, bytes.data(), sizeof(notice));
    if (received.size == 0) {
      channel_ = {};
      for (auto& [number, orphan] : std::exchange(sockets_, {})) {
        orphan.state = states_[number];
        orphan.has_parent_ended = true;
        add_orphan(orphans, std::move(orphan));
      }
    } else if (std::cmp_greater(received.size, sizeof(notice))) {
      if (const auto entry = sockets_.find(int{notice.socket}); entry != sockets_.end()) {
        add_message(entry->second.messages,
                    {{bytes.begin() + sizeof(notice), bytes.begin() + received.size},
                     std::move(received.descriptors)});
      }
    } else if (!received.descriptors.empty()) {
      received.descriptors.resize(2);
      sockets_[int{notice.socket}] = {.socket = std::move(received.descriptors[0]),
                                      .memory = std::move(received.descriptors[1])};
    } else if (const auto entry = sockets_.extract(int{notice.socket})) {
      entry.mapped().state = notice.state;
      add_orphan(orphans, std::move(entry.mapped()));
    }
  }
  return orphans;
}

SocketHolder::Registration::Registration(SocketHolder* holder, int socket, IpcState state,
                                         int memory)
    : holder_(holder != nullptr && std::cmp_less(socket, holder->states_.size()) ? holder
                                                                                 : nullptr),
      socket_(socket) {
  if (holder_ != nullptr) {
    set_state(state);
    const std::array descriptors{socket_, memory};
    holder_->send_notice(socket_, std::span(descriptors).first(memory < 0 ? 1 : 2));
  }
}

SocketHolder::Registration::~Registration() {
  if (holder_ != nullptr && !holder_->is_exiting_) {
    holder_->send_notice(socket_, /*descriptors=*/{});
  }
}

void SocketHolder::Registration::set_state(IpcState state) {
  if (holder_ != nullptr) {
    holder_->states_[socket_] = state;
  }
}

void SocketHolder::Registration::record_message(ByteSpan bytes, std::span<const int> descriptors) {
  if (holder_ != nullptr) {
    holder_->send_notice(socket_, descriptors, bytes);
  }
}

Result<std::unique_ptr<SocketHolder>> SocketHolder::start_process(
    absl::FunctionRef<void(SocketInbox&)> serve_orphans) {
  rlimit file_limit{};
  getrlimit(RLIMIT_NOFILE, &file_limit);
  void* const memory = mmap(nullptr, file_limit.rlim_max, PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  std::array<int, 2> ends{};
  if (memory == MAP_FAILED ||
      socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error(errno, "cannot prepare the process", "flowdisk-holder");
  }
  FileDescriptor channel(ends[0]);
  const FileDescriptor child_channel(ends[1]);
  const std::span states(static_cast<IpcState*>(memory), file_limit.rlim_max);
  std::random_device random;
  const uint64_t id = std::uniform_int_distribution<uint64_t>(1)(random);
  const pid_t child = fork();
  if (child < 0) {
    return make_system_error(errno, "cannot start the process", "flowdisk-holder");
  }
  if (child == 0) {
    file_limit.rlim_cur = file_limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &file_limit);
    SocketInbox inbox(detach_from_parent(child_channel.get()), states, id);
    serve_orphans(inbox);
    _exit(0);
  }
  setsockopt(channel.get(), SOL_SOCKET, SO_SNDTIMEO, &kSendTimeout, sizeof(kSendTimeout));
  return std::unique_ptr<SocketHolder>(new SocketHolder(child, std::move(channel), states, id));
}

void SocketHolder::send_notice(int socket, std::span<const int> descriptors, ByteSpan message) {
  if (!channel_.is_open()) {
    return;
  }
  const Notice notice{socket, states_[socket]};
  std::vector bytes(view_bytes(notice).begin(), view_bytes(notice).end());
  bytes.insert(bytes.end(), message.begin(), message.end());
  if (const Result<> result =
          send_with_descriptors(channel_.get(), bytes, descriptors, /*may_block=*/true);
      !result) {
    spdlog::error(
        "flowdisk-holder has failed, so a restart closes the NBD connections, and may hang paused "
        "or booting VMs: {}",
        result.error().message);
    // It must not serve the connections of a running process. Its id stays reserved as a zombie's.
    kill(child_, SIGKILL);
    channel_ = {};
  }
}

}  // namespace flowdisk
