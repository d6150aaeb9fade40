// Prototype: measures the rate of this server's link by saturating it with echoes. It only logs
// the result (journal/QOS-6-capacity-of-links.md).
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "protocol/channel.h"
#include "server/server_context.h"

namespace flowdisk {

/// Doubles the messages in flight until the link carries the device's capacity, or until a doubling
/// no longer raises the sum of the probe's and the clients' traffic.
class LinkRateProbe {
 public:
  /// `get_client_bytes` returns the cumulative data received from clients, and sent to them.
  LinkRateProbe(const ServerContext& context, Network& network,
                std::function<std::pair<uint64_t, uint64_t>()> get_client_bytes)
      : context_(context), network_(network), get_client_bytes_(std::move(get_client_bytes)) {}

  /// Starts a measurement against `peer`, unless one is in progress.
  void start_probe(ServerId peer);

 private:
  void start_round();
  void send_message(Channel& channel);
  void handle_reply(Channel& channel);
  void finish_round();

  const ServerContext context_;
  Network& network_;
  std::function<std::pair<uint64_t, uint64_t>()> get_client_bytes_;
  ServerId peer_ = 0;
  std::vector<std::unique_ptr<Channel>> channels_;
  bool is_running_ = false;
  size_t depth_ = 0;
  /// Of the current round. The first `depth_` replies precede its measurement.
  size_t reply_count_ = 0;
  size_t total_reply_count_ = 0;
  /// The consecutive doublings without a gain.
  size_t flat_count_ = 0;
  Time start_time_;
  Time round_start_time_;
  std::pair<uint64_t, uint64_t> start_bytes_;
  /// Units per second in the previous round.
  double total_rate_ = 0;
  double probe_rate_ = 0;
  Timer close_timer_{context_.loop, [this] { channels_.clear(); }};
};

}  // namespace flowdisk
