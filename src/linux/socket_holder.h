// A process that has a copy of some sockets of its parent, so that they outlive the parent.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/types.h"
#include "linux/file_descriptor.h"
#include "runtime/ipc.h"

namespace flowdisk {

/// A connection that the parent no longer serves.
struct OrphanedSocket {
  FileDescriptor socket;
  IpcState state = IpcState::kNew;
  /// False if the parent has closed it and continues to run.
  bool has_parent_ended = false;
  /// The latest one, if any. It is current only in `IpcState::kLogging`.
  FileDescriptor dirty_log;
};

/// The child's side of a `SocketHolder`.
class SocketInbox {
 public:
  SocketInbox(FileDescriptor channel, std::span<const IpcState> states)
      : channel_(std::move(channel)), states_(states) {}

  /// Readable when `take_orphans` has work. Negative once the parent has ended.
  int get_descriptor() const { return channel_.get(); }
  /// Does not block. Includes the backlog of each listener that the parent no longer serves.
  std::vector<OrphanedSocket> take_orphans();

 private:
  FileDescriptor channel_;
  const std::span<const IpcState> states_;
  /// By the parent's descriptor number.
  std::map<int, OrphanedSocket> sockets_;
};

class SocketHolder {
 public:
  /// The child has a copy of `socket` from the construction on, and inherits it at the destruction.
  class Registration {
   public:
    /// Does nothing if `holder` is null. `holder` and `socket` outlive this object.
    Registration(SocketHolder* holder, int socket);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

    /// Makes no system call.
    void set_state(IpcState state);
    void set_dirty_log(int descriptor);

   private:
    SocketHolder* const holder_;
    const int socket_;
  };

  /// Forks a child that runs `serve_orphans` and exits. Call it before the first thread starts.
  static Result<std::unique_ptr<SocketHolder>> start_process(
      absl::FunctionRef<void(SocketInbox&)> serve_orphans);

  /// Makes the child inherit the sockets only when this process ends, as after a crash.
  void prepare_exit() { is_exiting_ = true; }

 private:
  SocketHolder(pid_t child, FileDescriptor channel, std::span<IpcState> states)
      : child_(child), channel_(std::move(channel)), states_(states) {}

  /// `descriptor` is `socket` to add that, its dirty log, or -1 to remove it.
  void send_notice(int socket, int descriptor);

  const pid_t child_;
  /// Closed if the child has failed.
  FileDescriptor channel_;
  /// Shared with the child, by descriptor number.
  const std::span<IpcState> states_;
  bool is_exiting_ = false;
};

}  // namespace flowdisk
