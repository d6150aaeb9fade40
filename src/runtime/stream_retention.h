// Byte streams on Unix sockets that stay open when this process ends, and that the next process
// inherits together with a memory file. The process may end between any two instructions.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>

#include "runtime/network.h"

namespace flowdisk {

/// The memory file of one connection. The peer has no access to it.
class RetainedMemory {
 public:
  virtual ~RetainedMemory() = default;

  /// Zeros for a new connection. Only written pages take memory.
  virtual std::span<std::byte> get_bytes() const = 0;
  /// Frees the pages within `bytes`, a part of `get_bytes()` or of `Input::buffer`.
  /// Their content is undefined afterwards. Any thread may call it.
  virtual void discard_bytes(ByteSpan bytes) = 0;
  /// The process's total of the unused bytes that it has not discarded. The callers maintain it.
  virtual std::atomic<uint64_t>& get_cached_byte_count() = 0;

  struct Input {
    /// In the stream.
    uint64_t offset = 0;
    ByteSpan bytes;
    /// Contains `bytes`.
    ByteSpan buffer;
  };
  /// Returns the bytes that any process has taken from the socket last. The next receive replaces
  /// them, so the handler must have stored or processed them by then, or disable reading.
  virtual Input get_latest_input() const = 0;
  /// Returns the bytes that all processes have put into the socket. Precedes the first send.
  virtual uint64_t get_sent_bytes() const = 0;
};

class StreamRetention {
 public:
  using AcceptCallback =
      Callback<void(std::unique_ptr<Connection>, std::shared_ptr<RetainedMemory>)>;

  virtual ~StreamRetention() = default;
  /// Like `Network::listen_unix`. `on_accept` also gets the connections that an earlier process has
  /// accepted at `path`, unless their peer has closed them. The destructor of a connection closes
  /// it, except while the process exits. A new connection's memory has `memory_bytes`. It is null
  /// if the process cannot create that, and the connection then closes with the process.
  virtual Result<std::unique_ptr<Listener>> listen_retained(const std::string& path,
                                                            uint64_t memory_bytes,
                                                            AcceptCallback on_accept) = 0;
};

}  // namespace flowdisk
