#include "linux/network/socket_holder.h"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <random>

#include "linux/network/descriptor_passing.h"

namespace flowdisk {
namespace {

/// Bounds the parent's wait for a child that does not read.
constexpr timeval kSendTimeout{.tv_sec = 2};
/// After a replacement that has failed, possibly after `kSendTimeout`.
constexpr Duration kRetryInterval = 5s;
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

/// The child must not keep the parent's locks or output pipes, or get its terminal's signals. A
/// fork without an exec would keep the parent's io_uring instances, and with them its sockets.
Result<pid_t> spawn_child(std::vector<std::string> arguments, int channel) {
  arguments.emplace(arguments.begin(), kSocketHolderName);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, channel, kChildChannelNumber);
  posix_spawn_file_actions_addclosefrom_np(&actions, kChildChannelNumber + 1);
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_addopen(&actions, number, "/dev/null", O_RDWR, 0);
  }
  sigset_t blocked_signals;
  sigemptyset(&blocked_signals);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  pid_t child = 0;
  // The link leads to the running program also after an upgrade has replaced its file.
  const int error =
      posix_spawn(&child, "/proc/self/exe", &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_system_error(error, "cannot start the process", kSocketHolderName);
  }
  return child;
}

/// `memory` may be negative.
std::vector<int> list_descriptors(int socket, int memory) {
  return memory < 0 ? std::vector{socket} : std::vector{socket, memory};
}

}  // namespace

Result<SocketHolderMemory> SocketHolderMemory::map_file(int descriptor) {
  const off_t size = lseek(descriptor, 0, SEEK_END);
  void* const address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    return make_system_error(errno, "cannot map the memory of", kSocketHolderName);
  }
  return SocketHolderMemory{
      static_cast<Header*>(address),
      std::span(static_cast<IpcState*>(address), size).subspan(sizeof(Header))};
}

Result<SocketInbox> SocketInbox::open_inbox() {
  prctl(PR_SET_NAME, std::string(kSocketHolderName).c_str());
  rlimit file_limit{};
  getrlimit(RLIMIT_NOFILE, &file_limit);
  file_limit.rlim_cur = file_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &file_limit);
  std::array<std::byte, 1> bytes{};
  const ReceivedMessage received = receive_with_descriptors(kChildChannelNumber, bytes);
  if (received.descriptors.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "descriptor {} is no channel from a host agent",
                      kChildChannelNumber);
  }
  const auto memory = SocketHolderMemory::map_file(received.descriptors.front().get());
  FLOWDISK_RETURN_IF_ERROR(memory);
  return SocketInbox(FileDescriptor(kChildChannelNumber), *memory);
}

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
        orphan.state = memory_.states[number];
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
    : holder_(holder != nullptr && std::cmp_less(socket, holder->memory_.states.size()) ? holder
                                                                                        : nullptr),
      socket_(socket) {
  if (holder_ != nullptr) {
    set_state(state);
    holder_->notify_child(socket_, list_descriptors(socket_, memory));
    Entry& entry = holder_->entries_[socket_];
    entry.memory = memory < 0 ? FileDescriptor() : entry.copy_descriptor(memory);
  }
}

SocketHolder::Registration::~Registration() {
  if (holder_ != nullptr && !holder_->is_exiting_) {
    holder_->notify_child(socket_, /*descriptors=*/{});
    holder_->entries_.erase(socket_);
    holder_->omitted_sockets_.erase(socket_);
  }
}

void SocketHolder::Registration::set_state(IpcState state) {
  if (holder_ != nullptr) {
    holder_->memory_.states[socket_] = state;
  }
}

void SocketHolder::Registration::record_message(ByteSpan bytes, std::span<const int> descriptors) {
  if (holder_ == nullptr) {
    return;
  }
  holder_->notify_child(socket_, descriptors, bytes);
  Entry& entry = holder_->entries_.at(socket_);
  SocketMessage message{{bytes.begin(), bytes.end()}};
  for (const int descriptor : descriptors) {
    message.descriptors.push_back(entry.copy_descriptor(descriptor));
  }
  holder_->add_message_(entry.messages, std::move(message));
}

FileDescriptor SocketHolder::Entry::copy_descriptor(int descriptor) {
  FileDescriptor copy(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  is_complete &= copy.is_open();
  return copy;
}

Result<std::unique_ptr<SocketHolder>> SocketHolder::start_process(
    std::vector<std::string> arguments, MessageReducer add_message) {
  rlimit file_limit{};
  getrlimit(RLIMIT_NOFILE, &file_limit);
  const auto size = static_cast<off_t>(sizeof(SocketHolderMemory::Header) + file_limit.rlim_max);
  FileDescriptor file(memfd_create("flowdisk-socket-states", MFD_CLOEXEC));
  if (!file.is_open() || ftruncate(file.get(), size) != 0) {
    return make_system_error(errno, "cannot create the memory of", kSocketHolderName);
  }
  const auto memory = SocketHolderMemory::map_file(file.get());
  FLOWDISK_RETURN_IF_ERROR(memory);
  std::random_device random;
  memory->header->id = std::uniform_int_distribution<uint64_t>(1)(random);
  std::unique_ptr<SocketHolder> holder(
      new SocketHolder(std::move(arguments), std::move(add_message), std::move(file), *memory));
  FLOWDISK_RETURN_IF_ERROR(holder->start_child());
  return holder;
}

Result<> SocketHolder::start_child() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error(errno, "cannot create the channel of", kSocketHolderName);
  }
  channel_ = FileDescriptor(ends[0]);
  FileDescriptor child_channel(ends[1]);
  setsockopt(channel_.get(), SOL_SOCKET, SO_SNDTIMEO, &kSendTimeout, sizeof(kSendTimeout));
  FLOWDISK_RETURN_IF_ERROR(
      send_with_descriptor(channel_.get(), view_bytes(uint8_t{0}), memory_file_.get()));
  const Result<pid_t> child = spawn_child(arguments_, child_channel.get());
  FLOWDISK_RETURN_IF_ERROR(child);
  child_ = *child;
  // A send then fails at once if the child has ended.
  child_channel = {};
  for (const auto& [socket, entry] : entries_) {
    if (!entry.is_complete) {
      omitted_sockets_.insert(socket);
      continue;
    }
    // If this process ends now, the child must not pass on a part of the messages.
    IpcState& shared_state = memory_.states[socket];
    const IpcState state = std::exchange(shared_state, IpcState::kUnknown);
    const Result<> result = send_entry(socket, entry);
    shared_state = state;
    FLOWDISK_RETURN_IF_ERROR(result);
  }
  return {};
}

Result<> SocketHolder::send_entry(int socket, const Entry& entry) {
  FLOWDISK_RETURN_IF_ERROR(send_notice(socket, list_descriptors(socket, entry.memory.get())));
  for (const SocketMessage& message : entry.messages) {
    std::vector<int> descriptors(message.descriptors.size());
    std::ranges::transform(message.descriptors, descriptors.begin(), &FileDescriptor::get);
    FLOWDISK_RETURN_IF_ERROR(send_notice(socket, descriptors, message.bytes));
  }
  return {};
}

void SocketHolder::kill_child(const Error& error) {
  if (std::exchange(failure_, error.message) != error.message) {
    spdlog::error("{} has failed: {}", kSocketHolderName, error.message);
  }
  if (child_ != 0) {
    // It must not serve the connections of a running process, which the close would order.
    kill(child_, SIGKILL);
    former_children_.push_back(std::exchange(child_, 0));
  }
  channel_ = {};
}

void SocketHolder::replace_child() {
  if (std::chrono::steady_clock::now() < retry_time_) {
    return;
  }
  if (const Result<> result = start_child(); !result) {
    kill_child(result.error());
    retry_time_ = std::chrono::steady_clock::now() + kRetryInterval;
  }
}

void SocketHolder::check_process() {
  if (child_ != 0 && waitpid(child_, nullptr, WNOHANG) != 0) {
    child_ = 0;
    kill_child({ErrorCode::kIo, "its process has ended"});
  }
  std::erase_if(former_children_,
                [](pid_t child) { return waitpid(child, nullptr, WNOHANG) != 0; });
  if (child_ == 0) {
    replace_child();
  } else if (!std::exchange(failure_, "").empty()) {
    spdlog::info("process {} has replaced {}", child_, kSocketHolderName);
  }
}

std::string SocketHolder::get_problem() const {
  if (!failure_.empty()) {
    return fmt::format("{} does not run ({})", kSocketHolderName, failure_);
  }
  return omitted_sockets_.empty()
             ? ""
             : fmt::format("{} lacks {} connections, because the agent had too many open files",
                           kSocketHolderName, omitted_sockets_.size());
}

void SocketHolder::prepare_exit() {
  retry_time_ = {};
  check_process();
  is_exiting_ = true;
}

Result<> SocketHolder::send_notice(int socket, std::span<const int> descriptors, ByteSpan message) {
  const Notice notice{socket, memory_.states[socket]};
  std::vector bytes(view_bytes(notice).begin(), view_bytes(notice).end());
  bytes.insert(bytes.end(), message.begin(), message.end());
  return send_with_descriptors(channel_.get(), bytes, descriptors, /*may_block=*/true);
}

void SocketHolder::notify_child(int socket, std::span<const int> descriptors, ByteSpan message) {
  if (child_ == 0) {
    return;
  }
  const auto send_or_kill = [&] {
    if (const Result<> result = send_notice(socket, descriptors, message); !result) {
      kill_child(result.error());
    }
  };
  send_or_kill();
  if (child_ == 0) {
    replace_child();
    if (child_ != 0) {
      send_or_kill();
    }
  }
}

}  // namespace flowdisk
