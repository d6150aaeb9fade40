// Unix sockets that pass file descriptors, and the shared memory and events behind those. The rules
// of network.h about callbacks apply. The peer is not trusted: no function blocks, whatever it
// does.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "runtime/network.h"

namespace flowdisk {

/// The peer may change the bytes at any time. See also `IpcConnection::has_memory_fault`.
class SharedMemory {
 public:
  virtual ~SharedMemory() = default;
  virtual std::span<std::byte> get_bytes() const = 0;
};

/// An eventfd.
class Event {
 public:
  virtual ~Event() = default;
  virtual void send_signal() = 0;
  /// Runs `on_signal` after each signal or batch of signals. Call it at most once.
  virtual void watch_signals(Task on_signal) = 0;
};

/// A file descriptor that the peer has too. Each function fails on a descriptor of another kind.
class Descriptor {
 public:
  virtual ~Descriptor() = default;
  /// The mapping does not need the descriptor afterwards.
  virtual Result<std::unique_ptr<SharedMemory>> map_memory(uint64_t offset, uint64_t size) = 0;
  /// Leaves the descriptor unusable.
  virtual Result<std::unique_ptr<Event>> open_event() = 0;
  /// For a socket. Fails unless all bytes fit into its buffer.
  virtual Result<> send(ByteSpan bytes) = 0;
};

using DescriptorList = std::vector<std::unique_ptr<Descriptor>>;

/// The most descriptors that one `IpcConnection::receive` accepts.
inline constexpr size_t kMaxReceivedDescriptorCount = 8;
inline constexpr size_t kMaxRecordedMessageBytes = 1024;

/// The handler does its work on shared memory in turns, which the loop ranks like the receives and
/// sends of a `Connection` of the same traffic class. Each turn should take as long as one of
/// those.
class IpcHandler {
 public:
  virtual ~IpcHandler() = default;
  /// Follows `schedule_receive_turn`, or the arrival of bytes.
  virtual void handle_receive_turn() = 0;
  /// Follows `schedule_send_turn`.
  virtual void handle_send_turn() = 0;
  /// The peer has closed the socket. Does not wait for a turn, or for `receive` to reach the end.
  virtual void handle_hangup() = 0;
};

/// What the peer expects, for a process that inherits the connection when its owner ends.
enum class IpcState : uint8_t {
  /// No byte has been read.
  kNew,
  /// A message is being processed, or has failed. The connection can only be closed.
  kUnknown,
  kStopped,
  kStarted,
  /// Started, and the peer reads the dirty log.
  kLogging,
  /// The peer waits for the reply to a stop.
  kStopping,
  /// A connection of `StreamRetention`, whose state is in its memory file.
  kRetained,
};

/// The destructor closes the connection, or passes it to the process that inherits it.
class IpcConnection {
 public:
  virtual ~IpcConnection() = default;

  /// Must be called before control returns to the event loop.
  virtual void set_handler(IpcHandler& handler) = 0;
  virtual void set_traffic_class(TrafficClass traffic_class) = 0;
  /// Returns the name of the peer's process, or an empty string.
  virtual std::string identify_peer() const { return {}; }
  /// Makes no system call. `receive` sets `IpcState::kUnknown` when it takes bytes.
  virtual void set_state(IpcState /*state*/) {}
  /// Copies results of `receive` to the process that inherits the connection. `bytes` has from 1
  /// to `kMaxRecordedMessageBytes` bytes.
  virtual void record_message(ByteSpan /*bytes*/, const DescriptorList& /*descriptors*/) {}
  /// Accepts `socket`, a connection that the peer has inherited, as the listener would. Fails
  /// unless the peer has this process's user. The result is in `IpcState::kUnknown`.
  virtual Result<std::unique_ptr<IpcConnection>> accept_connection(Descriptor& /*socket*/) {
    return make_error(ErrorCode::kInvalidArgument, "no process inherits connections");
  }
  virtual void schedule_receive_turn() = 0;
  virtual void schedule_send_turn() = 0;

  /// Fills a prefix of `bytes`, which is not empty, and returns its size: 0 if nothing has arrived.
  /// Appends the descriptors that came with those bytes.
  virtual Result<size_t> receive(std::span<std::byte> bytes, DescriptorList& descriptors) = 0;
  /// Fails unless all bytes fit into the socket's buffer. `descriptor` is null, or a result of
  /// `create_memory`.
  virtual Result<> send(ByteSpan bytes, const Descriptor* descriptor) = 0;
  /// Returns a memory file of `size` zeros.
  virtual Result<std::unique_ptr<Descriptor>> create_memory(uint64_t size) = 0;
  /// Returns true once an access to memory that was mapped through this connection has found no
  /// page, for example after the peer truncated the file. Such a page reads as zeros, and writes to
  /// it do not reach the peer. Makes no system call.
  virtual bool has_memory_fault() const = 0;
};

class StreamRetention;

class Ipc {
 public:
  using AcceptCallback = Callback<void(std::unique_ptr<IpcConnection>)>;

  virtual ~Ipc() = default;
  /// Like `Network::listen_unix`.
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& path,
                                                   AcceptCallback on_accept) = 0;
  /// Returns null if every byte stream closes when this process ends.
  virtual StreamRetention* get_stream_retention() { return nullptr; }
};

}  // namespace flowdisk
