// The way of a socket's segments through the links of the two machines.
#include <algorithm>

#include "sim/runtime/socket.h"

namespace flowdisk::sim {
namespace {

/// As with segmentation offload.
constexpr size_t kMaxPacketBytes = 64 * kKiB;

}  // namespace

bool Socket::uses_links() const {
  return !route_.is_unix && (local_link_.is_enabled() || remote_link_.is_enabled() ||
                             !socket_buffer_.empty() || !packets_.empty());
}

void Socket::transmit_packets() {
  Simulation& simulation = network_.simulation_;
  const Time now = simulation.now();
  while (!acknowledgements_.empty() && acknowledgements_.front().time <= now) {
    unacknowledged_bytes_ -= acknowledgements_.front().byte_count;
    acknowledgements_.pop_front();
  }
  const size_t window_bytes = std::min(local_link_.options.congestion_window_bytes,
                                       remote_link_.options.congestion_window_bytes);
  while (!socket_buffer_.empty() && unacknowledged_bytes_ < window_bytes) {
    transmit_packet();
  }
  if (!socket_buffer_.empty() && !acknowledgements_.empty() &&
      !std::exchange(is_awaiting_acknowledgement_, true)) {
    simulation.schedule_at(acknowledgements_.front().time, [self = shared_from_this()] {
      self->is_awaiting_acknowledgement_ = false;
      self->transmit_packets();
    });
  }
}

void Socket::transmit_packet() {
  Packet packet;
  while (!socket_buffer_.empty() && packet.byte_count < kMaxPacketBytes) {
    Buffer& bytes = socket_buffer_.front().bytes;
    const size_t length = std::min(bytes.size(), kMaxPacketBytes - packet.byte_count);
    packet.byte_count += length;
    if (length < bytes.size()) {
      packet.segments.push_back({SegmentKind::kData, {}, bytes.slice(0, length)});
      bytes = bytes.slice(length, bytes.size() - length);
    } else {
      packet.segments.push_back(std::move(socket_buffer_.front()));
      socket_buffer_.pop_front();
    }
  }
  Simulation& simulation = network_.simulation_;
  Random& random = simulation.get_random();
  Time time = local_link_.transmit_packet(simulation.now(), packet.byte_count, traffic_class_);
  time += compute_arrival_time(packet.byte_count) - simulation.now();
  time += random.generate_duration(local_link_.options.jitter);
  time += random.generate_duration(remote_link_.options.jitter);
  last_packet_time_ = std::max(last_packet_time_, time);
  unacknowledged_bytes_ += packet.byte_count;
  packets_.push_back(std::move(packet));
  simulation.schedule_at(last_packet_time_,
                         [self = shared_from_this()] { self->forward_packet(); });
}

void Socket::forward_packet() {
  Packet packet = std::move(packets_.front());
  packets_.pop_front();
  const Time time =
      remote_link_.receive_packet(network_.simulation_.now(), packet.byte_count, traffic_class_);
  acknowledgements_.push_back({time + network_.options_.latency.minimum, packet.byte_count});
  if (!peer_ || (peer_->is_reset_ && peer_->state_ != State::kClosed)) {
    socket_buffer_.clear();
    return;
  }
  for (Segment& segment : packet.segments) {
    segment.arrival_time = time;
    peer_->inbound_.push_back(std::move(segment));
  }
  peer_->schedule_receive();
  transmit_packets();
}

}  // namespace flowdisk::sim
