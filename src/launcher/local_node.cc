#include "launcher/local_node.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>
#include <cstdlib>
#include <fstream>

#include "base/polling.h"
#include "config/failure.h"
#include "launcher/ports.h"
#include "linux/network/socket_address.h"

namespace flowdisk {
namespace {

constexpr Duration kStartTimeout = 60s;
constexpr Duration kPortReleaseTimeout = 5s;

struct flock describe_exclusive_lock() { return {.l_type = F_WRLCK, .l_whence = SEEK_SET}; }

/// Runs between vfork and exec, so it makes async-signal-safe calls only.
[[noreturn]] void execute_detached(const char* program, const char* role, const char* config_path,
                                   const char* log_path, const char* lock_path,
                                   bool shares_session) {
  if (shares_session) {
    setpgid(0, 0);
  } else {
    setsid();
  }
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  dup2(open(log_path, O_WRONLY | O_CREAT | O_APPEND, 0600), STDOUT_FILENO);
  dup2(STDOUT_FILENO, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  struct flock lock = describe_exclusive_lock();
  if (fcntl(open(lock_path, O_WRONLY | O_CREAT, 0600), F_SETLK, &lock) == 0) {
    execl(program, program, role, "--config", config_path, nullptr);
  }
  _exit(1);
}

}  // namespace

LocalNode::LocalNode(const ClusterDirectory& directory, const std::string& name)
    : config_(load_node_config(directory.get_node_file(name))),
      log_path_(directory.root / "logs" / (name + ".log")),
      lock_path_(config_.directory / "process.lock") {}

std::optional<pid_t> LocalNode::find_pid() const {
  const FileDescriptor file(open(lock_path_.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = describe_exclusive_lock();
  if (!file.is_open() || fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
    return std::nullopt;
  }
  if (lock.l_pid <= 0) {
    throw Failure("node '{}' runs in another PID namespace", get_name());
  }
  return lock.l_pid;
}

ProcessState LocalNode::get_state() const {
  const auto pid = find_pid();
  if (!pid) {
    return ProcessState::kStopped;
  }
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", *pid)), status);
  return status.contains(") T ") ? ProcessState::kPaused : ProcessState::kRunning;
}

void LocalNode::spawn() const {
  if (find_pid()) {
    return;
  }
  // The kernel closes the sockets of an io_uring instance some time after its process has ended.
  for (const Endpoint& endpoint : config_.self.endpoints) {
    if (!poll_until([&] { return is_port_free(endpoint); }, kPortReleaseTimeout)) {
      throw Failure("node '{}': address {} is in use", get_name(), endpoint.to_string());
    }
  }
  create_directory_tree(log_path_.parent_path());
  const Path program = std::filesystem::read_symlink("/proc/self/exe");
  const std::string role(get_role_name(get_role()));
  const Path config_path = config_.directory / "node.toml";
  // Linux gives each session an equal share of the CPUs (autogroup in sched(7)). That isolates the
  // nodes from the caller's other programs, and is the default. It also starves a load generator,
  // which should therefore set this: see journal/local-fleet.md.
  const bool shares_session = std::getenv("FLOWDISK_SHARE_SESSION") != nullptr;
  // Returns once the child has taken the lock and called exec, or has failed. `fork` would copy the
  // page tables for the configurations of all nodes, and `posix_spawn` cannot take a lock.
  // NOLINTBEGIN(bugprone-unsafe-functions, clang-analyzer-*fork)
  const pid_t pid = vfork();
  if (pid < 0) {
    throw Failure("cannot start node '{}': {}", get_name(), describe_errno());
  }
  if (pid == 0) {
    execute_detached(program.c_str(), role.c_str(), config_path.c_str(), log_path_.c_str(),
                     lock_path_.c_str(), shares_session);
  }
  // NOLINTEND(bugprone-unsafe-functions, clang-analyzer-*fork)
}

void LocalNode::wait_until_started() const {
  const auto has_started = [&] {
    check_alive();
    return get_role() == NodeRole::kEtcd ? is_port_listening(config_.self.endpoints.front())
                                         : call_control_socket();
  };
  if (!poll_until(has_started, kStartTimeout)) {
    throw Failure("node '{}' did not start within {} s; see '{}'", get_name(), kStartTimeout / 1s,
                  log_path_.string());
  }
}

void LocalNode::check_alive() const {
  if (find_pid()) {
    return;
  }
  std::ifstream log(log_path_);
  std::string last_line;
  for (std::string line; std::getline(log, line);) {
    last_line = line;
  }
  throw Failure("node '{}' exited; '{}' ends with: {}", get_name(), log_path_.string(), last_line);
}

void LocalNode::send_signal(int signal_number) const {
  if (const auto pid = find_pid(); pid && kill(*pid, signal_number) != 0 && errno != ESRCH) {
    throw Failure("cannot signal node '{}' (process {}): {}", get_name(), *pid, describe_errno());
  }
}

bool LocalNode::wait_for_state(ProcessState state, Duration timeout) const {
  return poll_until([&] { return get_state() == state || !find_pid(); }, timeout, 1ms);
}

void LocalNode::erase_state() const {
  // The socket holder of a killed agent saves the replay log there, under this lock.
  const FileDescriptor directory(
      open(config_.self.state_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.is_open()) {
    flock(directory.get(), LOCK_EX);
  }
  std::filesystem::remove_all(config_.self.state_directory);
  if (config_.self.device_size) {
    std::filesystem::remove(config_.self.device);
  }
}

void LocalNode::set_faults(const InjectedFaults& faults) const {
  save_injected_faults(config_, faults);
  if (!call_control_socket() && get_state() == ProcessState::kRunning) {
    wait_until_started();
  }
}

bool LocalNode::call_control_socket() const {
  const FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  sockaddr_un address = get_or_throw(make_unix_address(get_control_socket_path(config_)));
  pollfd closure{.fd = connection.get(), .events = POLLIN};
  return connect(connection.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0 &&
         get_state() == ProcessState::kRunning && poll(&closure, 1, kStartTimeout / 1ms) == 1 &&
         (closure.revents & POLLERR) == 0;
}

}  // namespace flowdisk
