#pragma once

#include <memory>
#include <string>
#include <vector>

#include "protocol/channel.h"

namespace flowdisk {

/// An accepted connection. Its incomplete requests share it, so it outlives its channel.
class InboundConnection {
 public:
  /// Null after the close.
  std::unique_ptr<Channel> channel;
  /// The authenticated host at the other end, or behind the forwarder there. Otherwise empty.
  std::string host_name;
  bool has_received_since_sweep = true;
  /// Higher for a connection whose latest frame, or whose start, is more recent.
  uint64_t activity_number = 0;
  uint64_t io_reply_count = 0;
  /// Sorted. See `pb::ResendNotice`.
  std::vector<uint64_t> resent_request_ids;

  size_t get_incomplete_count() const { return request_count_; }

  template <typename Body>
  void send(MessageType type, const Body& body, const Payload& payload = {}) {
    if (channel && !is_overflowed_) {
      channel->send(type, body, payload);
      is_overflowed_ = channel->get_queued_bytes() > kMaxUnsentBytes;
      update_backpressure();
    }
  }

  /// Stops reading while the incomplete requests and unsent replies are at their bounds.
  void update_backpressure() {
    if (!channel) {
      return;
    }
    const bool has_room = !is_overflowed_ && request_count_ < kMaxRequestCount &&
                          request_bytes_ + channel->get_queued_bytes() < kMaxBytes;
    if (std::exchange(is_reading_, has_room) != has_room) {
      channel->set_reading(has_room);
    }
  }

 private:
  friend class RequestPermit;

  static constexpr size_t kMaxRequestCount = 2048;
  static constexpr size_t kMaxBytes = 16 * kMiB;
  /// The requests of one receive can exceed the other bounds, and each can have a large reply.
  /// Beyond this the connection stays silent in both directions, until either side closes it.
  static constexpr size_t kMaxUnsentBytes = 4 * kMaxBytes;

  size_t request_count_ = 0;
  size_t request_bytes_ = 0;
  bool is_reading_ = true;
  bool is_overflowed_ = false;
};

/// Counts one incomplete request against the bounds of its connection.
class RequestPermit {
 public:
  RequestPermit(std::shared_ptr<InboundConnection> connection, size_t byte_count)
      : connection_(std::move(connection)), byte_count_(byte_count) {
    ++connection_->request_count_;
    connection_->request_bytes_ += byte_count_;
    connection_->update_backpressure();
  }
  RequestPermit(RequestPermit&&) = default;
  RequestPermit& operator=(RequestPermit&&) = delete;
  ~RequestPermit() {
    if (connection_) {
      --connection_->request_count_;
      connection_->request_bytes_ -= byte_count_;
      connection_->update_backpressure();
    }
  }

  InboundConnection& get_connection() const { return *connection_; }

 private:
  std::shared_ptr<InboundConnection> connection_;
  size_t byte_count_;
};

}  // namespace flowdisk
