#include "launcher/local_node.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <csignal>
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

struct NodeCommand {
  std::string role;
  Path config_path;
  Path log_path;
  Path lock_path;
};

/// Runs between vfork and exec, so it makes async-signal-safe calls only.
[[noreturn]] void execute_node(const char* program, const NodeCommand& command) {
  setpgid(0, 0);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  dup2(open(command.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600), STDOUT_FILENO);
  dup2(STDOUT_FILENO, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  struct flock lock = describe_exclusive_lock();
  if (fcntl(open(command.lock_path.c_str(), O_WRONLY | O_CREAT, 0600), F_SETLK, &lock) == 0) {
    execl(program, program, command.role.c_str(), "--config", command.config_path.c_str(), nullptr);
  }
  _exit(1);
}

/// Runs in a forked child, whose exit status is 0 or the errno of a failed vfork. Linux gives each
/// session an equal share of the CPUs (sched(7), autogroup), so a session for each node would give
/// a server the share of an idle agent. See journal/local-fleet.md.
[[noreturn]] void execute_in_one_session(const char* program,
                                         std::span<const NodeCommand> commands) {
  if (!getenv("NOSETSID")) { setsid(); }
  if (getenv("BATCH")) { sched_param parameters{}; sched_setscheduler(0, SCHED_BATCH, &parameters); }
  for (const NodeCommand& command : commands) {
    // Returns once the child has taken the lock and called exec, or has failed. `fork` would copy
    // the page tables for the configurations of all nodes, and `posix_spawn` cannot take a lock.
    // NOLINTBEGIN(bugprone-unsafe-functions, clang-analyzer-*fork)
    const pid_t pid = vfork();
    if (pid < 0) {
      _exit(errno);
    }
    if (pid == 0) {
      execute_node(program, command);
    }
    // NOLINTEND(bugprone-unsafe-functions, clang-analyzer-*fork)
  }
  _exit(0);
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

void LocalNode::spawn_nodes(std::span<const LocalNode> nodes) {
  std::vector<NodeCommand> commands;
  for (const LocalNode& node : nodes) {
    if (!node.find_pid()) {
      node.wait_until_ports_are_free();
      create_directory_tree(node.log_path_.parent_path());
      commands.push_back({std::string(get_role_name(node.get_role())),
                          node.config_.directory / "node.toml", node.log_path_, node.lock_path_});
    }
  }
  const Path program = std::filesystem::read_symlink("/proc/self/exe");
  const pid_t pid = fork();
  if (pid == 0) {
    execute_in_one_session(program.c_str(), commands);
  }
  int status = 0;
  // If SIGCHLD is ignored, the wait ends with ECHILD, and `check_alive` finds a missing process.
  while (pid > 0 && waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  if (pid < 0 || WEXITSTATUS(status) != 0) {
    throw Failure("cannot start {} nodes: {}", commands.size(),
                  std::generic_category().message(pid < 0 ? errno : WEXITSTATUS(status)));
  }
}

// The kernel closes the sockets of an io_uring instance some time after its process has ended.
void LocalNode::wait_until_ports_are_free() const {
  for (const Endpoint& endpoint : config_.self.endpoints) {
    if (!poll_until([&] { return is_port_free(endpoint); }, kPortReleaseTimeout)) {
      throw Failure("node '{}': address {} is in use", get_name(), endpoint.to_string());
    }
  }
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
