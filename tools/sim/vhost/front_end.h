// QEMU's part of vhost-user-blk: it connects a driver to a back end, and again after a restart.
#pragma once

#include "sim/vhost/guest_driver.h"

namespace flowdisk::sim {

/// Returns the packet of a message whose payload is the concatenation of `fields`.
template <typename... Fields>
IpcPacket encode_message(vhost::MessageType type, std::vector<IpcFile> files,
                         const Fields&... fields) {
  IpcPacket packet{.files = std::move(files)};
  const auto append = [&packet](const auto& value) {
    const ByteSpan bytes = std::as_bytes(std::span(&value, 1));
    packet.bytes.insert(packet.bytes.end(), bytes.begin(), bytes.end());
  };
  append(vhost::MessageHeader{std::to_underlying(type), vhost::kVersion,
                              (sizeof(Fields) + ... + uint32_t{0})});
  (append(fields), ...);
  return packet;
}

class VhostFrontEnd {
 public:
  /// The address of guest address 0 in the front end's process.
  static constexpr uint64_t kUserAddress = 0x7f00'0000'0000;
  static constexpr uint64_t kFeatures = vhost::kFeatureEventIndex | vhost::kFeatureProtocol |
                                        vhost::make_feature(VIRTIO_RING_F_INDIRECT_DESC);

  /// Connects at once, and `reconnect_delay` after each close. The references outlive it.
  VhostFrontEnd(EventLoop& loop, IpcNamespace& paths, std::string socket_path, GuestDriver& driver,
                Duration reconnect_delay = 1s);
  ~VhostFrontEnd() { channel_->close(); }

  /// Drops the connection, and connects again at once.
  void reconnect();
  /// Like a migration or a restore: connects to `socket_path` without the inflight region and the
  /// dirty log, and continues from the used indexes.
  void continue_in_new_process(std::string socket_path);
  /// Starts the dirty log, on this connection and on later ones.
  void start_log();
  /// Stops each queue. Later starts use the available indexes in the replies.
  void stop_queues();
  void start_queues();
  bool are_queues_stopped() const { return stopped_count_ == driver_.get_queues().size(); }

  /// Packets that the front end did not ask for stay in `IpcChannel::received`.
  const std::shared_ptr<IpcChannel>& get_channel() const { return channel_; }
  const std::shared_ptr<MemoryFile>& get_log() const { return log_; }
  const SocketFile& get_backend_channel() const { return *backend_channel_; }

  /// May change or drop each message before it is sent.
  Callback<void(IpcPacket&)> filter_packet;

  template <typename... Fields>
  void send_message(vhost::MessageType type, std::vector<IpcFile> files, const Fields&... fields) {
    IpcPacket packet = encode_message(type, std::move(files), fields...);
    if (filter_packet) {
      filter_packet(packet);
    }
    channel_->send_packet(std::move(packet));
  }

 private:
  void connect();
  void handle_channel_event();
  /// Returns false for a packet that the front end did not ask for.
  bool handle_reply(const IpcPacket& packet);
  void send_features();
  void send_log();
  void send_addresses(uint32_t queue_index);

  IpcNamespace& paths_;
  std::string socket_path_;
  GuestDriver& driver_;
  const Duration reconnect_delay_;
  std::shared_ptr<IpcChannel> channel_ = std::make_shared<IpcChannel>();
  const std::shared_ptr<SocketFile> backend_channel_ = std::make_shared<SocketFile>();
  std::optional<IpcFile> inflight_file_;
  std::shared_ptr<MemoryFile> log_;
  std::vector<uint32_t> available_indexes_;
  size_t stopped_count_ = 0;
  Timer connect_timer_;
  Timer channel_timer_;
};

}  // namespace flowdisk::sim
