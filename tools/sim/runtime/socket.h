// One end of a simulated connection. Internal to the simulated network.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sim/runtime/network.h"

namespace flowdisk::sim {

struct Route {
  std::string address;
  std::string local_machine;
  std::string remote_machine;
  std::optional<uint32_t> path;
  bool is_unix = false;
  bool is_data_link = false;
  /// Of a Unix socket.
  std::string client_process;
};

/// The two ends own each other until both are closed, so bytes in flight outlive their sender.
class Socket : public std::enable_shared_from_this<Socket> {
 public:
  Socket(SimNetwork& network, Route route)
      : network_(network),
        route_(std::move(route)),
        local_link_(network.get_link(route_.local_machine)),
        remote_link_(network.get_link(route_.remote_machine)) {}

  static std::unique_ptr<Connection> connect(SimNetworkInterface& interface, Route route,
                                             Identity expected_peer);

  const Route& get_route() const { return route_; }
  /// Returns the class of the other end while this end has none.
  TrafficClass get_traffic_class() const {
    return peer_ && traffic_class_ == TrafficClass::kDefault ? peer_->traffic_class_
                                                             : traffic_class_;
  }
  /// Null before the accept and after the close.
  const SimNetworkInterface* get_interface() const { return interface_; }

  /// Discards the unsent bytes. Without `notifies_peer`, the peer learns of the close only when
  /// it sends.
  void close(bool notifies_peer);
  /// Discards the bytes in flight to this end and reports a reset to its handler.
  void reset();
  void resume_after_partition();
  /// `connection` was accepted at a Unix socket. Its transfers are recorded in `memory` from now
  /// on.
  static void retain_connection(Connection& connection, std::shared_ptr<SimRetainedMemory> memory);
  /// Discards the unsent bytes, and keeps the socket open. Returns false unless it is retained.
  bool pass_to_holder();
  bool is_held() const { return state_ == State::kHeld; }
  /// Passes a held socket to `on_accept`, unless its peer has closed it.
  void transfer_to(SimNetworkInterface& interface, StreamRetention::AcceptCallback& on_accept);
  void unlink_peer() { peer_.reset(); }
  bool is_abandoned() const { return state_ == State::kClosed || peer_->state_ == State::kClosed; }
  /// Called once this end has spent `NetworkOptions::handshake_cost`. Runs no callback.
  void finish_handshake();

 private:
  class Handle;
  enum class State : uint8_t { kUnaccepted, kConnecting, kOpen, kHeld, kClosed };
  enum class SegmentKind : uint8_t { kOpen, kAccept, kData, kClose };
  enum class HandshakeWork : uint8_t { kNotQueued, kQueued, kDone };
  struct Segment {
    SegmentKind kind;
    Time arrival_time;
    Buffer bytes;
    ErrorCode close_code = ErrorCode::kUnavailable;
  };

  struct Packet {
    std::vector<Segment> segments;
    size_t byte_count = 0;
  };
  struct Acknowledgement {
    Time time;
    size_t byte_count;
  };

  bool is_surplus() const { return traffic_class_ == TrafficClass::kSurplus; }
  void detach_from_process();
  void queue_span(ByteSpan bytes);
  void queue_bytes(ByteSpan bytes);
  void queue_buffer(Buffer buffer);
  void seal_copied_bytes();
  void schedule_flush();
  void flush();
  void duplicate_batch();
  void transmit_window();
  Time compute_arrival_time(size_t byte_count);
  void transmit_control(SegmentKind kind, ErrorCode close_code = ErrorCode::kUnavailable);

  bool uses_links() const;
  /// Transmits as much of `socket_buffer_` as the congestion window allows.
  void transmit_packets();
  void transmit_packet();
  /// Passes the oldest packet to the receive queue of the remote machine.
  void forward_packet();

  /// Returns the most bytes that one read or write transfers.
  size_t get_batch_bytes() const;
  void charge_receive(size_t byte_count);
  /// Returns true if the network holds the first inbound segment back. Requires one.
  bool is_inbound_blocked() const;
  void schedule_receive();
  void receive();
  void accept();
  /// Returns true if this end's part of the handshake is done. Otherwise queues it.
  bool poll_handshake_work();
  /// Called on the connecting end when the connection has reached a listener.
  void start_handshake_timeout();
  void deliver_segment(size_t max_bytes);

  SimNetwork& network_;
  Route route_;
  Link& local_link_;
  Link& remote_link_;
  State state_ = State::kUnaccepted;
  HandshakeWork handshake_work_ = HandshakeWork::kNotQueued;
  bool has_reached_listener_ = false;
  TrafficClass traffic_class_ = TrafficClass::kDefault;
  SimNetworkInterface* interface_ = nullptr;
  ConnectionHandler* handler_ = nullptr;
  std::shared_ptr<Socket> peer_;
  Identity peer_identity_;
  std::shared_ptr<SimRetainedMemory> retained_memory_;

  /// The sends since the last flush are `batch_` followed by `copied_bytes_`.
  std::vector<Buffer> batch_;
  std::vector<std::byte> copied_bytes_;
  std::vector<Buffer> pending_duplicate_;
  std::deque<Buffer> send_queue_;
  size_t queued_bytes_ = 0;
  uint64_t batch_count_ = 0;
  bool is_flush_scheduled_ = false;
  bool has_sent_close_ = false;

  /// The stream offset of the next byte that the sender queues.
  uint64_t send_offset_ = 0;

  /// Only with `uses_links()`: written by the process and not yet transmitted.
  std::deque<Segment> socket_buffer_;
  /// Transmitted, and not yet at the remote machine.
  std::deque<Packet> packets_;
  Time last_packet_time_;
  std::deque<Acknowledgement> acknowledgements_;
  size_t unacknowledged_bytes_ = 0;
  bool is_awaiting_acknowledgement_ = false;

  /// In flight to this end, or arrived and unread.
  std::deque<Segment> inbound_;
  size_t inbound_bytes_ = 0;
  /// The stream offsets of the next byte to read, and of each unread `send(ByteSpan)`.
  uint64_t receive_offset_ = 0;
  std::deque<uint64_t> send_call_offsets_;
  Simulation::EventId receive_event_ = 0;
  bool is_reading_ = true;
  bool is_partitioned_ = false;
  bool is_reset_ = false;
};

}  // namespace flowdisk::sim
