#include "linux/network/socket_listener.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <cerrno>
#include <list>
#include <map>

#include "linux/network/socket_address.h"
#include "linux/network/unix_socket.h"

namespace flowdisk {
namespace {

/// A further connection evicts the oldest handshake that waits for its peer, or else is closed.
constexpr size_t kMaxPendingHandshakes = 4096;
constexpr int kMaxAcceptsPerIteration = 32;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kWarningInterval = 1s;

/// Accepts sockets. When the process has no file descriptor left, they wait in the backlog.
class Acceptor {
 public:
  /// `on_socket` may destroy the acceptor.
  using SocketCallback = Callback<void(FileDescriptor, const SocketAddress&)>;

  Acceptor(LinuxLoop& loop, std::string address, SocketCallback on_socket)
      : loop_(loop), address_(std::move(address)), on_socket_(std::move(on_socket)) {}

  /// `socket` is bound.
  Result<> start(FileDescriptor socket) {
    socket_ = std::move(socket);
    // io_uring keeps a polled file open for a moment after the process has exited, which would make
    // an immediate restart fail with EADDRINUSE. An epoll instance does not keep its files open.
    epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
    epoll_event event{.events = EPOLLIN};
    if (!epoll_.is_open() || listen(socket_.get(), SOMAXCONN) != 0 ||
        epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket_.get(), &event) != 0) {
      return make_system_error(errno, "cannot listen on", address_);
    }
    watch_.start_once(epoll_.get(), POLLIN);
    return {};
  }

  /// Logs at most one message per `kWarningInterval`.
  void log_warning(const Error& error) {
    if (loop_.now() >= next_warning_time_) {
      next_warning_time_ = loop_.now() + kWarningInterval;
      spdlog::warn("listener '{}': {}", address_, error.message);
    }
  }

 private:
  void accept_sockets() {
    const std::weak_ptr<void> token = lifetime_.get_token();
    for (int count = 0; count < kMaxAcceptsPerIteration; ++count) {
      SocketAddress peer;
      FileDescriptor socket(
          accept4(socket_.get(), peer.get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket.is_open()) {
        on_socket_(std::move(socket), peer);
        if (token.expired()) {
          return;
        }
      } else if (errno == EAGAIN) {
        break;
      } else if (errno != ECONNABORTED) {
        log_warning(make_socket_error(errno, "cannot accept on", address_));
        retry_timer_.start_after(kAcceptRetryDelay);
        return;
      }
    }
    watch_.start_once(epoll_.get(), POLLIN);
  }

  LinuxLoop& loop_;
  const std::string address_;
  SocketCallback on_socket_;
  FileDescriptor socket_;
  FileDescriptor epoll_;
  ReadinessWatch watch_{loop_.get_ring(), [this](uint32_t) { accept_sockets(); }};
  Timer retry_timer_{loop_, [this] { accept_sockets(); }};
  Time next_warning_time_;
  Lifetime lifetime_;
};

class TcpListener final : public Listener {
 public:
  TcpListener(NetworkContext& context, std::string address, bool is_encrypted,
              Network::AcceptCallback on_accept)
      : context_(context),
        address_(std::move(address)),
        is_encrypted_(is_encrypted),
        on_accept_(std::make_shared<Network::AcceptCallback>(std::move(on_accept))) {}

  /// `socket` is bound.
  Result<> add_socket(FileDescriptor socket) {
    return acceptors_
        .emplace_back(context_.loop, address_, std::bind_front(&TcpListener::start_handshake, this))
        .start(std::move(socket));
  }

  bool has_socket() const { return !acceptors_.empty(); }

 private:
  void start_handshake(FileDescriptor socket, const SocketAddress& peer) {
    if (handshakes_.size() == kMaxPendingHandshakes) {
      const auto waiting = std::ranges::find_if(
          handshakes_, [](const auto& entry) { return entry.second.is_waiting_for_peer(); });
      if (waiting == handshakes_.end()) {
        return;
      }
      handshakes_.erase(waiting);
    }
    const uint64_t id = next_handshake_id_++;
    handshakes_.try_emplace(
        id, context_.handshake,
        HandshakeRequest{std::move(socket), format_address(peer), std::nullopt, is_encrypted_},
        [this, id](Result<EstablishedSocket> established) {
          handshakes_.erase(id);
          if (established) {
            const auto on_accept = on_accept_;
            (*on_accept)(context_.create_connection(std::move(*established)));
          } else if (established.error().code == ErrorCode::kPermissionDenied) {
            acceptors_.front().log_warning(established.error());
          }
        });
  }

  NetworkContext& context_;
  const std::string address_;
  const bool is_encrypted_;
  /// Shared with a running call, which may destroy the listener.
  std::shared_ptr<Network::AcceptCallback> on_accept_;
  std::list<Acceptor> acceptors_;
  std::map<uint64_t, TlsHandshake> handshakes_;
  uint64_t next_handshake_id_ = 0;
};

/// The device and the inode, or no value for a file that does not exist.
using FileIdentity = std::optional<std::pair<dev_t, ino_t>>;

FileIdentity identify_file(const std::string& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 ? FileIdentity({status.st_dev, status.st_ino})
                                           : std::nullopt;
}

/// The socket's file must exist before the construction.
class UnixListener final : public Listener {
 public:
  using SocketCallback = Callback<void(FileDescriptor)>;

  UnixListener(LinuxLoop& loop, std::string path, SocketCallback on_socket)
      : path_(std::move(path)),
        on_socket_(std::make_shared<SocketCallback>(std::move(on_socket))),
        acceptor_(loop, path_, [this](FileDescriptor socket, const SocketAddress&) {
          const auto on_socket = on_socket_;
          (*on_socket)(std::move(socket));
        }) {}

  ~UnixListener() override {
    if (is_reachable()) {
      unlink(path_.c_str());
    }
  }

  bool is_reachable() const override { return identify_file(path_) == file_identity_; }

  Result<> start(FileDescriptor socket, SocketHolder* holder) {
    registration_.emplace(holder, socket.get());
    return acceptor_.start(std::move(socket));
  }

 private:
  const std::string path_;
  /// The socket holds a reference to its inode, so no other file can get this number.
  const FileIdentity file_identity_ = identify_file(path_);
  /// Shared with a running call, which may destroy the listener.
  std::shared_ptr<SocketCallback> on_socket_;
  Acceptor acceptor_;
  std::optional<SocketHolder::Registration> registration_;
};

/// Leaves other files, and the socket of a running process, for `bind` to report.
void remove_stale_socket(const sockaddr_un& address) {
  struct stat status{};
  if (lstat(address.sun_path, &status) == 0 && S_ISSOCK(status.st_mode)) {
    const FileDescriptor probe = create_unix_socket();
    if (connect(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 &&
        errno == ECONNREFUSED) {
      unlink(address.sun_path);
    }
  }
}

}  // namespace

Result<std::unique_ptr<Listener>> create_tcp_listener(NetworkContext& context,
                                                      const std::string& address, bool is_encrypted,
                                                      Network::AcceptCallback on_accept) {
  const auto addresses = resolve_address(address, NameLookup::kBlocking);
  if (!addresses) {
    return std::unexpected(addresses.error());
  }
  auto listener =
      std::make_unique<TcpListener>(context, address, is_encrypted, std::move(on_accept));
  int error_number = 0;
  for (const SocketAddress& local : *addresses) {
    FileDescriptor socket = create_tcp_socket(local);
    if (socket.is_open() && bind(socket.get(), local.get(), local.size) == 0) {
      FLOWDISK_RETURN_IF_ERROR(listener->add_socket(std::move(socket)));
      continue;
    }
    error_number = errno;
    if (error_number != EADDRNOTAVAIL && error_number != EAFNOSUPPORT) {
      return make_system_error(error_number, "cannot listen on", address);
    }
  }
  if (!listener->has_socket()) {
    return make_system_error(error_number, "cannot listen on", address);
  }
  return listener;
}

Result<std::unique_ptr<Listener>> create_unix_listener(LinuxLoop& loop, const std::string& path,
                                                       mode_t mode,
                                                       Callback<void(FileDescriptor)> on_socket,
                                                       SocketHolder* holder) {
  const Result<sockaddr_un> resolved = make_unix_address(path);
  FLOWDISK_RETURN_IF_ERROR(resolved);
  const sockaddr_un& address = *resolved;
  remove_stale_socket(address);
  FileDescriptor socket = create_unix_socket();
  if (!socket.is_open() ||
      bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error(errno, "cannot listen on", path);
  }
  auto listener = std::make_unique<UnixListener>(loop, path, std::move(on_socket));
  // No client can connect before `listen`, so the initial permissions grant nothing.
  if (chmod(path.c_str(), mode) != 0) {
    return make_system_error(errno, "cannot set the permissions of", path);
  }
  if (const Result<> started = listener->start(std::move(socket), holder); !started) {
    return std::unexpected(started.error());
  }
  return listener;
}

}  // namespace flowdisk
