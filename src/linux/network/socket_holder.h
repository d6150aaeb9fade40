// A process that has a copy of some sockets of its parent, so that they outlive the parent.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/types.h"
#include "linux/file_descriptor.h"
#include "runtime/ipc.h"

namespace flowdisk {

/// The child's `argv[0]` and process name.
inline constexpr std::string_view kSocketHolderName = "flowdisk-holder";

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

/// The memory that the parent shares with each of its children.
struct SocketHolderMemory {
  struct Header {
    uint64_t id;
    std::atomic<uint64_t> heartbeat_count;
  };

  /// The mapping lasts until the process ends.
  static Result<SocketHolderMemory> map_file(int descriptor);

  Header* header = nullptr;
  /// By the parent's descriptor number.
  std::span<IpcState> states;
};

/// The child's side of a `SocketHolder`.
class SocketInbox {
 public:
  /// Call it once, in a process that a `SocketHolder` has started.
  static Result<SocketInbox> open_inbox();

  /// Returns `SocketHolder::get_id`.
  uint64_t get_id() const { return memory_.header->id; }
  /// Counts the calls of `SocketHolder::record_heartbeat`. Thread-safe.
  uint64_t get_heartbeat_count() const { return memory_.header->heartbeat_count; }
  /// Readable when `take_orphans` has work. Negative once the parent has ended.
  int get_descriptor() const { return channel_.get(); }
  /// Does not block. Includes the backlog of each listener that the parent no longer serves.
  /// `add_message` applies each recorded message to `OrphanedSocket::messages`.
  std::vector<OrphanedSocket> take_orphans(
      absl::FunctionRef<void(SocketMessageList&, SocketMessage)> add_message);

 private:
  SocketInbox(FileDescriptor channel, SocketHolderMemory memory)
      : channel_(std::move(channel)), memory_(memory) {}

  FileDescriptor channel_;
  const SocketHolderMemory memory_;
  /// By the parent's descriptor number.
  std::map<int, OrphanedSocket> sockets_;
};

/// Keeps all that the child has, and replaces a child that has ended or does not read its channel.
class SocketHolder {
 public:
  using MessageReducer = std::function<void(SocketMessageList&, SocketMessage)>;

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

  /// Each child runs this process's program with `kSocketHolderName` and `arguments`.
  /// `add_message` is what the child passes to `SocketInbox::take_orphans`.
  static Result<std::unique_ptr<SocketHolder>> start_process(std::vector<std::string> arguments,
                                                             MessageReducer add_message);

  /// Replaces a child that has ended, and updates `get_problem`. Call it periodically.
  void check_process();
  /// Returns why a socket would close with this process, or an empty string.
  std::string get_problem() const;
  void record_heartbeat() const { ++memory_.header->heartbeat_count; }
  /// Makes the child inherit the sockets only when this process ends, as after a crash.
  void prepare_exit();
  bool is_exiting() const { return is_exiting_; }
  /// Returns a random number that is not 0, and is the same for all children.
  uint64_t get_id() const { return memory_.header->id; }

 private:
  /// What a new child needs beside the socket.
  struct Entry {
    FileDescriptor copy_descriptor(int descriptor);

    FileDescriptor memory;
    SocketMessageList messages;
    /// False if this process had no descriptor number left for a copy.
    bool is_complete = true;
  };

  SocketHolder(std::vector<std::string> arguments, MessageReducer add_message,
               FileDescriptor memory_file, SocketHolderMemory memory)
      : arguments_(std::move(arguments)),
        add_message_(std::move(add_message)),
        memory_file_(std::move(memory_file)),
        memory_(memory) {}

  /// Sends all complete entries to the new child.
  Result<> start_child();
  Result<> send_entry(int socket, const Entry& entry);
  void kill_child(const Error& error);
  /// Does nothing before `retry_time_`.
  void replace_child();
  /// Without a `message`, `descriptors` starts with `socket` to add that, or is empty to remove it.
  Result<> send_notice(int socket, std::span<const int> descriptors, ByteSpan message = {});
  /// Like `send_notice`, but replaces a child that fails. Call it before the change of `entries_`.
  void notify_child(int socket, std::span<const int> descriptors, ByteSpan message = {});

  const std::vector<std::string> arguments_;
  const MessageReducer add_message_;
  const FileDescriptor memory_file_;
  const SocketHolderMemory memory_;
  /// By socket.
  std::map<int, Entry> entries_;
  /// The sockets that the child lacks, because their entries were incomplete at its start.
  std::set<int> omitted_sockets_;
  /// 0 without a child, and `channel_` is closed then.
  pid_t child_ = 0;
  FileDescriptor channel_;
  /// Killed, and not yet reaped.
  std::vector<pid_t> former_children_;
  /// Set from a child's failure until a check finds its replacement running.
  std::string failure_;
  std::chrono::steady_clock::time_point retry_time_;
  bool is_exiting_ = false;
};

}  // namespace flowdisk
