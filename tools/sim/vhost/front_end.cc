#include "sim/vhost/front_end.h"

#include <cstring>

namespace flowdisk::sim {

using enum vhost::MessageType;

VhostFrontEnd::VhostFrontEnd(EventLoop& loop, IpcNamespace& paths, std::string socket_path,
                             GuestDriver& driver, Duration reconnect_delay)
    : paths_(paths),
      socket_path_(std::move(socket_path)),
      driver_(driver),
      reconnect_delay_(reconnect_delay),
      connect_timer_(loop, [this] { connect(); }),
      channel_timer_(loop, [this] { handle_channel_event(); }) {
  connect_timer_.start_soon();
}

void VhostFrontEnd::reconnect() {
  channel_->close();
  // QEMU's handshake takes several round trips, in which the back end sees the close.
  connect_timer_.start_after(1ms);
}

void VhostFrontEnd::continue_in_new_process(std::string socket_path) {
  socket_path_ = std::move(socket_path);
  inflight_file_.reset();
  log_.reset();
  channel_->received.clear();
  reconnect();
}

void VhostFrontEnd::start_log() {
  const uint64_t size = driver_.get_options().memory_bytes / vhost::kLogPageBytes / 8;
  log_ = std::make_shared<MemoryFile>(size);
  send_log();
  send_features();
  for (uint32_t index = 0; index < driver_.get_queues().size(); ++index) {
    send_addresses(index);
  }
}

void VhostFrontEnd::stop_queues() {
  for (const vhost::MessageType type : {kSetRingEnable, kGetRingBase}) {
    for (uint32_t index = 0; index < driver_.get_queues().size(); ++index) {
      send_message(type, {}, vhost_vring_state{index, 0});
    }
  }
}

void VhostFrontEnd::start_queues() {
  if (!inflight_file_) {
    return;  // The arrival of the region starts them.
  }
  const DriverOptions& options = driver_.get_options();
  const uint64_t inflight_bytes =
      std::get<std::shared_ptr<MemoryFile>>(*inflight_file_)->get_bytes().size();
  stopped_count_ = 0;
  send_features();
  send_message(
      kSetInflightRegion, {*inflight_file_},
      vhost::InflightDescription{inflight_bytes, 0, options.queue_count, options.queue_size});
  send_message(kSetMemoryTable, {driver_.get_memory()}, vhost::RegionListHeader{1},
               vhost::RegionDescription{0, options.memory_bytes, kUserAddress});
  for (uint32_t index = 0; index < options.queue_count; ++index) {
    const GuestDriver::Queue& queue = driver_.get_queues()[index];
    send_message(kSetRingCall, {queue.call}, uint64_t{index});
    send_message(kSetRingSize, {}, vhost_vring_state{index, options.queue_size});
    send_message(kSetRingBase, {}, vhost_vring_state{index, available_indexes_[index]});
    send_addresses(index);
    send_message(kSetRingKick, {queue.kick}, uint64_t{index});
  }
  if (log_) {
    send_log();
  }
  for (uint32_t index = 0; index < options.queue_count; ++index) {
    send_message(kSetRingEnable, {}, vhost_vring_state{index, 1});
  }
}

void VhostFrontEnd::connect() {
  channel_ = paths_.connect(socket_path_);
  channel_->watcher = &channel_timer_;
  channel_timer_.start_soon();
  available_indexes_.clear();
  for (const GuestDriver::Queue& queue : driver_.get_queues()) {
    available_indexes_.push_back(queue.used->idx);
  }
  send_message(kSetProtocolFeatures, {},
               vhost::kProtocolMultiqueue | vhost::kProtocolSharedLog | vhost::kProtocolReplyAck |
                   vhost::kProtocolBackendChannel | vhost::kProtocolConfig |
                   vhost::kProtocolInflightRegion | vhost::kProtocolMemorySlots);
  send_message(kSetBackendChannel, {backend_channel_});
  if (inflight_file_) {
    start_queues();
    return;
  }
  const DriverOptions& options = driver_.get_options();
  send_message(kGetInflightRegion, {},
               vhost::InflightDescription{0, 0, options.queue_count, options.queue_size});
}

void VhostFrontEnd::handle_channel_event() {
  std::erase_if(channel_->received, std::bind_front(&VhostFrontEnd::handle_reply, this));
  if (channel_->is_closed && !connect_timer_.is_pending()) {
    connect_timer_.start_after(reconnect_delay_);
  }
}

bool VhostFrontEnd::handle_reply(const IpcPacket& packet) {
  struct {
    vhost::MessageHeader header;
    vhost_vring_state state;
  } reply{};
  std::memcpy(&reply, packet.bytes.data(), std::min(sizeof(reply), packet.bytes.size()));
  switch (vhost::MessageType{reply.header.type}) {
    case kGetInflightRegion:
      inflight_file_ = packet.files.at(0);
      start_queues();
      return true;
    case kGetRingBase:
      if (reply.state.index < available_indexes_.size()) {
        available_indexes_[reply.state.index] = reply.state.num;
        ++stopped_count_;
      }
      return true;
    case kSetLogBase:
      return true;
    default:
      return false;
  }
}

void VhostFrontEnd::send_features() {
  send_message(kSetFeatures, {}, kFeatures | (log_ ? vhost::kFeatureLogAll : 0));
}

void VhostFrontEnd::send_log() {
  send_message(kSetLogBase, {log_}, vhost::LogDescription{log_->get_bytes().size()});
}

void VhostFrontEnd::send_addresses(uint32_t queue_index) {
  const GuestDriver::Queue& queue = driver_.get_queues()[queue_index];
  send_message(
      kSetRingAddresses, {},
      vhost_vring_addr{.index = queue_index,
                       .flags = log_ ? 1U << VHOST_VRING_F_LOG : 0,
                       .desc_user_addr = kUserAddress + driver_.get_address(queue.descriptors),
                       .used_user_addr = kUserAddress + driver_.get_address(queue.used),
                       .avail_user_addr = kUserAddress + driver_.get_address(queue.available),
                       .log_guest_addr = driver_.get_address(queue.used)});
}

}  // namespace flowdisk::sim
