#include "server/health/link_rate_probe.h"

#include <fmt/core.h>

#include "protocol/peer.pb.h"
#include "qos/control_periods.h"

namespace flowdisk {
namespace {

constexpr size_t kMessageBytes = 32 * kKiB;
/// Stays within a congestion window, which would otherwise look like the link's limit.
constexpr size_t kConnectionDepth = 4;
constexpr size_t kMaxDepth = 256;
constexpr size_t kRoundTurnoverCount = 4;
/// Below this part of the traffic, the clients' variation hides the effect of a doubling.
constexpr double kMinProbeFraction = 0.25;

}  // namespace

void LinkRateProbe::start_probe(ServerId peer) {
  if (channels_.empty()) {
    peer_ = peer;
    is_running_ = true;
    depth_ = total_reply_count_ = flat_count_ = 0;
    total_rate_ = probe_rate_ = 0;
    start_time_ = context_.loop.now();
    start_round();
  }
}

void LinkRateProbe::start_round() {
  const pb::ServerEntry& entry = context_.maps.get_map().servers(peer_);
  for (const size_t end = std::max<size_t>(1, 2 * depth_); depth_ < end; ++depth_) {
    if (depth_ % kConnectionDepth == 0) {
      channels_.push_back(std::make_unique<Channel>(
          network_.connect(entry.addresses(0), {.peer = {Role::kServer, entry.name()}}),
          Channel::Callbacks{.on_frame =
                                 [this, index = channels_.size()](Frame&) {
                                   handle_reply(*channels_[index]);
                                   return Result<>();
                                 },
                             .on_closed =
                                 [this](const Error&) {
                                   is_running_ = false;
                                   close_timer_.start_soon();
                                 }}));
    }
    send_message(*channels_.back());
  }
  reply_count_ = 0;
}

void LinkRateProbe::send_message(Channel& channel) {
  pb::PeerMessage message;
  message.set_pool_id(context_.maps.get_map().pool_id());
  message.mutable_probe();
  channel.send(MessageType::kPeer, message,
               Payload::create(Buffer::allocate_zeroed(kMessageBytes)));
}

void LinkRateProbe::handle_reply(Channel& channel) {
  if (!is_running_) {
    return;
  }
  ++total_reply_count_;
  send_message(channel);
  const Time now = context_.loop.now();
  if (++reply_count_ == depth_) {
    round_start_time_ = now;
    start_bytes_ = get_client_bytes_();
  } else if (reply_count_ > kRoundTurnoverCount * depth_ &&
             now - round_start_time_ >= kAveragingTime) {
    finish_round();
  }
}

void LinkRateProbe::finish_round() {
  const Time now = context_.loop.now();
  const double unit_seconds = kUnitBytes * to_seconds(now - round_start_time_);
  const auto [received_bytes, sent_bytes] = get_client_bytes_();
  const double probe_rate = (reply_count_ - depth_) * kMessageBytes / unit_seconds;
  const double total_rate =
      probe_rate + std::max(received_bytes - start_bytes_.first, sent_bytes - start_bytes_.second) /
                       unit_seconds;
  const bool is_flat =
      probe_rate_ > kMinProbeFraction * total_rate_ && total_rate - total_rate_ < probe_rate_ / 4;
  flat_count_ = is_flat ? flat_count_ + 1 : 0;
  const bool is_saturated = flat_count_ == 2;
  const bool is_fast = total_rate >= context_.device.get_statistics().device_capacity_units;
  total_rate_ = std::max(total_rate, total_rate_);
  probe_rate_ = probe_rate;
  if (!is_saturated && !is_fast && depth_ < kMaxDepth) {
    start_round();
    return;
  }
  fmt::print("link probe: {} {:.0f} units/s, depth {}, {} ms, {} KiB\n",
             is_fast ? "above-device" : (is_saturated ? "limit" : "unknown"), total_rate_, depth_,
             (now - start_time_) / 1ms, total_reply_count_ * kMessageBytes / kKiB);
  is_running_ = false;
  close_timer_.start_soon();
}

}  // namespace flowdisk
