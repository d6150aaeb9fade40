// A process that has a copy of some sockets of its parent, so that they outlive the parent.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/types.h"
#include "linux/file_descriptor.h"
#include "runtime/ipc.h"

namespace flowdisk {

struct SocketMessage {
  std::vector<std::byte> bytes;
  std::vector<FileDescriptor> descriptors;
};

using SocketMessageList = std::vector<SocketMessage>;

/// A connection that the parent no longer serves.
struct OrphanedSocket {
  FileDescriptor socket;
  IpcState state = IpcState::kNew;
  /// False if the parent has closed it and continues to run.
  bool has_parent_ended = false;
  /// What the child has kept of the recorded messages.
  SocketMessageList messages;
  /// Open in `IpcState::kRetained`.
  FileDescriptor memory;
};

/// The child's side of a `SocketHolder`.
class SocketInbox {
 public:
  SocketInbox(FileDescriptor channel, std::span<const IpcState> states, uint64_t id)
      : channel_(std::move(channel)), states_(states), id_(id) {}

  /// Returns `SocketHolder::get_id`.
  uint64_t get_id() const { return id_; }
  /// Readable when `take_orphans` has work. Negative once the parent has ended.
  int get_descriptor() const { return channel_.get(); }
  /// Does not block. Includes the backlog of each listener that the parent no longer serves.
  /// `add_message` applies each recorded message to `OrphanedSocket::messages`.
  std::vector<OrphanedSocket> take_orphans(
      absl::FunctionRef<void(SocketMessageList&, SocketMessage)> add_message);

 private:
  FileDescriptor channel_;
  const std::span<const IpcState> states_;
  const uint64_t id_;
  /// By the parent's descriptor number.
  std::map<int, OrphanedSocket> sockets_;
};

class SocketHolder {
 public:
  /// The child has a copy of `socket` from the construction on, and inherits it at the destruction.
  class Registration {
   public:
    /// Does nothing if `holder` is null. `holder` and `socket` outlive this object. The child also
    /// gets a copy of `memory`, unless that is negative.
    Registration(SocketHolder* holder, int socket, IpcState state = IpcState::kNew,
                 int memory = -1);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

    /// Makes no system call.
    void set_state(IpcState state);
    /// See `IpcConnection::record_message`.
    void record_message(ByteSpan bytes, std::span<const int> descriptors);

   private:
    SocketHolder* const holder_;
    const int socket_;
  };

  /// Forks a child that runs `serve_orphans` and exits. Call it before the first thread starts.
  static Result<std::unique_ptr<SocketHolder>> start_process(
      absl::FunctionRef<void(SocketInbox&)> serve_orphans);

  /// Makes the child inherit the sockets only when this process ends, as after a crash.
  void prepare_exit() { is_exiting_ = true; }
  bool is_exiting() const { return is_exiting_; }
  /// Returns a random number that is not 0.
  uint64_t get_id() const { return id_; }

 private:
  SocketHolder(pid_t child, FileDescriptor channel, std::span<IpcState> states, uint64_t id)
      : child_(child), channel_(std::move(channel)), states_(states), id_(id) {}

  /// Without a `message`, `descriptors` starts with `socket` to add that, or is empty to remove it.
  void send_notice(int socket, std::span<const int> descriptors, ByteSpan message = {});

  const pid_t child_;
  /// Closed if the child has failed.
  FileDescriptor channel_;
  /// Shared with the child, by descriptor number.
  const std::span<IpcState> states_;
  const uint64_t id_;
  bool is_exiting_ = false;
};

}  // namespace flowdisk
