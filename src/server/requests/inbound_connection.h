#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/channel.h"
#include "protocol/connection_bounds.h"
#include "runtime/event_loop.h"

namespace flowdisk {

/// An accepted connection. Its incomplete requests share it, so it outlives its channel.
class InboundConnection {
 public:
  /// Null after the close.
  std::unique_ptr<Channel> channel;
  /// Its task calls `resume_frames`.
  std::optional<Timer> resume_timer;
  /// Receives the data size of each frame that is sent.
  Callback<void(size_t)> on_send;
  /// The authenticated host at the other end, or behind the forwarder there. Otherwise empty.
  std::string host_name;
  bool has_received_since_sweep = true;
  /// `ConnectionTable::is_frame_expected` at the latest sweep.
  bool was_frame_expected = true;
  /// The arrival time of the latest frame.
  Time frame_time = Time::min();
  /// `ConnectionTable::load_version_` at the latest notice that a request caused.
  uint64_t load_version = 0;
  /// That notice follows the next frame that is sent.
  bool needs_load_notice = false;
  /// Higher for a connection whose latest frame, or whose start, is more recent.
  uint64_t activity_number = 0;
  uint64_t io_reply_count = 0;
  /// These two are of large echoes.
  Time echo_time = Time::min();
  Time echo_request_time = Time::min();
  /// Indexed by server: `pb::Ping::reached_servers` of the latest echo.
  std::vector<bool> is_server_reached;
  /// Earlier heartbeats give this connection no read lease. See `RequestHints::follows_silence`.
  Time lease_start_time = Time::min();
  /// Sorted. See `pb::ResendNotice`.
  std::vector<uint64_t> resent_request_ids;

  size_t get_incomplete_count() const { return request_count_; }

  template <typename Body>
  void send(MessageType type, const Body& body, const Payload& payload = {}) {
    if (channel) {
      channel->send(type, body, payload);
      on_send(payload.data.size());
      update_backpressure();
    }
  }

  /// Stops reading while the incomplete requests and unsent replies are at their bounds.
  void update_backpressure() {
    if (!channel) {
      return;
    }
    if (has_room() && !deferred_frames_.empty()) {
      resume_timer->start_soon();
    }
    const bool should_read = has_room() && deferred_frames_.empty();
    if (std::exchange(is_reading_, should_read) != should_read) {
      channel->set_reading(should_read);
    }
  }

  /// One receive holds thousands of requests, each of which can have a large reply. Keeps `frame`
  /// and returns true if it arrived after reading has stopped.
  bool defer_frame(Frame& frame) {
    if (!is_reading_) {
      deferred_frames_.push_back(
          {frame.type, Buffer::copy_from(frame.body), std::move(frame.payload)});
    }
    return !is_reading_;
  }

  /// Passes deferred frames to `on_frame` for as long as there is room, or until it fails.
  Result<> resume_frames(absl::FunctionRef<Result<>(Frame&)> on_frame) {
    while (channel && has_room() && !deferred_frames_.empty()) {
      DeferredFrame deferred = std::move(deferred_frames_.front());
      deferred_frames_.pop_front();
      Frame frame{deferred.type, deferred.body.span(), std::move(deferred.payload)};
      FLOWDISK_RETURN_IF_ERROR(on_frame(frame));
    }
    update_backpressure();
    return {};
  }

 private:
  friend class RequestPermit;

  struct DeferredFrame {
    MessageType type;
    Buffer body;
    Payload payload;
  };

  bool has_room() const {
    return request_count_ < kMaxConnectionRequestCount &&
           request_bytes_ + channel->get_queued_bytes() < kMaxConnectionBytes;
  }

  size_t request_count_ = 0;
  size_t request_bytes_ = 0;
  bool is_reading_ = true;
  std::list<DeferredFrame> deferred_frames_;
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
