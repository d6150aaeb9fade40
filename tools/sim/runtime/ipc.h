// Unix sockets that pass descriptors, between a simulated process and a test. They take no time.
#pragma once

#include <deque>
#include <map>
#include <variant>

#include "runtime/event_loop.h"
#include "runtime/ipc.h"

namespace flowdisk::sim {

class MemoryFile {
 public:
  /// Holds zeros. Only written pages take memory.
  explicit MemoryFile(size_t size);
  std::span<std::byte> get_bytes() const { return {data_.get(), size_}; }

 private:
  std::unique_ptr<std::byte, void (*)(void*)> data_;
  size_t size_;
};

struct EventFile {
  void send_signal();

  uint64_t signal_count = 0;
  /// Started by each signal.
  Timer* watcher = nullptr;
};

struct SocketFile {
  std::vector<std::byte> received;
};

using IpcFile = std::variant<std::shared_ptr<MemoryFile>, std::shared_ptr<EventFile>,
                             std::shared_ptr<SocketFile>>;

/// The bytes and descriptors of one send.
struct IpcPacket {
  std::vector<std::byte> bytes;
  std::vector<IpcFile> files;
};

/// A connection, as the side that opened it sees it.
struct IpcChannel {
  void send_packet(IpcPacket packet);
  void close();

  std::deque<IpcPacket> received;
  bool is_closed = false;
  /// Started when `received` grows, and when the other side closes.
  Timer* watcher = nullptr;
  /// What the other side has set.
  TrafficClass traffic_class = TrafficClass::kDefault;
  /// What the other side's `has_memory_fault` returns.
  bool has_memory_fault = false;
  /// What the other side's `identify_peer` returns.
  std::string process;
  /// What the other side has mapped, and the turns that it has run.
  size_t mapping_count = 0;
  uint64_t turn_count = 0;

  std::deque<IpcPacket> sent;
  Timer* peer_watcher = nullptr;
};

/// The socket paths of all machines.
class IpcNamespace {
 public:
  /// The result is closed if nothing listens on `path`.
  std::shared_ptr<IpcChannel> connect(const std::string& path);

 private:
  friend class SimIpc;
  class SimListener;

  std::map<std::string, SimListener*> listeners_;
};

class SimIpc final : public Ipc {
 public:
  /// The references outlive everything that this object creates.
  SimIpc(IpcNamespace& paths, EventLoop& loop) : paths_(paths), loop_(loop) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& path,
                                           AcceptCallback on_accept) override;
  StreamRetention* get_stream_retention() override { return stream_retention_; }
  void set_stream_retention(StreamRetention& retention) { stream_retention_ = &retention; }

 private:
  IpcNamespace& paths_;
  StreamRetention* stream_retention_ = nullptr;
  EventLoop& loop_;
};

}  // namespace flowdisk::sim
