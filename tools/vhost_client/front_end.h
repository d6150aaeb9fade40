// What QEMU does: connects a driver's memory and queues to a vhost-user back end, and again after
// the back end's restart. Written from docs/interop/vhost-user.rst of QEMU; it shares no code with
// flowdisk's back end.
#pragma once

#include "vhost_client/block_driver.h"
#include "vhost_client/message_socket.h"

namespace flowdisk::vhost_client {

/// No method blocks. After a `Failure` from any method, call `close_socket`.
class FrontEnd {
 public:
  /// `driver` outlives the front end.
  explicit FrontEnd(BlockDriver& driver) : driver_(driver) {}

  /// Starts the handshake. With requests in flight, requires `can_resume`.
  void open_socket(const std::string& path);
  /// Call when the socket is readable.
  void process_messages();
  void close_socket();

  bool is_open() const { return socket_.has_value(); }
  /// Whether the back end serves the queues.
  bool is_ready() const { return is_open() && !expected_reply_; }
  /// Whether the back end tracks the requests in flight, so that its successor resubmits them.
  bool can_resume() const { return inflight_file_.is_open(); }
  /// Requires `is_open`.
  int get_socket_descriptor() const { return socket_->get_descriptor(); }

 private:
  struct InflightDescription {
    uint64_t mmap_size = 0;
    uint64_t mmap_offset = 0;
    uint16_t queue_count = 0;
    uint16_t queue_size = 0;
    uint32_t padding = 0;
  };

  template <typename... Payload>
  void request_reply(MessageType type, const Payload&... payload) {
    socket_->send_message(type, payload...);
    expected_reply_ = type;
  }
  void handle_reply(Reply reply);
  void handle_protocol_features(uint64_t offered_features);
  void handle_config(const virtio_blk_config& config);
  void start_queues();

  BlockDriver& driver_;
  std::optional<MessageSocket> socket_;
  std::optional<MessageType> expected_reply_;
  bool has_started_queues_ = false;
  uint64_t device_features_ = 0;
  uint64_t protocol_features_ = 0;
  InflightDescription inflight_;
  FileDescriptor inflight_file_;
};

}  // namespace flowdisk::vhost_client
