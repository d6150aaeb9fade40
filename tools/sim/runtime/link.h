// The connection of one machine to the network.
#pragma once

#include <algorithm>

#include "base/random.h"
#include "base/types.h"
#include "runtime/network.h"

namespace flowdisk::sim {

struct LinkOptions {
  /// Of the transmit queue, and of the receive queue. 0 disables the model.
  double bytes_per_second = 0;
  /// Both directions use one queue, as when the CPU time of a tunnel is the limit.
  bool is_half_duplex = false;
  /// Packets of `TrafficClass::kPriority` wait only for each other, and delay later packets.
  bool honors_dscp = false;
  /// Added to the size of each packet.
  size_t packet_overhead_bytes = 100;
  /// The unacknowledged bytes of one connection, like TCP's congestion window. The rest waits in
  /// the sender's socket buffer, where it delays no other connection.
  size_t congestion_window_bytes = 256 * kKiB;
  /// Added to the latency of each packet, in each direction.
  DurationRange jitter{};
};

/// Two FIFO queues that all connections of a machine share. They drop nothing.
class Link {
 public:
  bool is_enabled() const { return options.bytes_per_second > 0; }

  /// These two return the time at which a packet that arrives at `now` has left the queue.
  Time transmit_packet(Time now, size_t byte_count, TrafficClass traffic_class) {
    return enqueue(transmit_, now, byte_count, traffic_class);
  }
  Time receive_packet(Time now, size_t byte_count, TrafficClass traffic_class) {
    return enqueue(options.is_half_duplex ? transmit_ : receive_, now, byte_count, traffic_class);
  }

  /// These two are cumulative. A half-duplex link has only the first.
  Duration get_transmit_time() const { return transmit_.busy_time; }
  Duration get_receive_time() const { return receive_.busy_time; }

  /// Changes apply to later packets.
  LinkOptions options;

 private:
  struct Queue {
    Time end_time;
    Time priority_end_time;
    Duration busy_time{};
  };

  Time enqueue(Queue& queue, Time now, size_t byte_count, TrafficClass traffic_class) const {
    if (!is_enabled()) {
      return now;
    }
    const Duration duration = from_seconds(
        static_cast<double>(byte_count + options.packet_overhead_bytes) / options.bytes_per_second);
    queue.busy_time += duration;
    queue.end_time = std::max(queue.end_time, now) + duration;
    if (options.honors_dscp && traffic_class == TrafficClass::kPriority) {
      queue.priority_end_time = std::max(queue.priority_end_time, now) + duration;
      return queue.priority_end_time;
    }
    return queue.end_time;
  }

  Queue transmit_;
  Queue receive_;
};

}  // namespace flowdisk::sim
