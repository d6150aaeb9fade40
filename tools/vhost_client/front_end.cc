#include "vhost_client/front_end.h"

#include <linux/vhost_types.h>

#include <array>

namespace flowdisk::vhost_client {
namespace {

constexpr uint64_t kProtocolFeaturesFeature = 1 << 30;
constexpr uint64_t kMultiqueueProtocolFeature = 1 << 0;
constexpr uint64_t kConfigProtocolFeature = 1 << 9;
constexpr uint64_t kInflightProtocolFeature = 1 << 12;
/// The configuration space up to the fields of write-zeroes.
constexpr uint32_t kConfigBytes = 60;

struct ConfigPayload {
  uint32_t offset = 0;
  uint32_t size = kConfigBytes;
  uint32_t flags = 0;
  std::array<uint8_t, kConfigBytes> bytes{};
};

struct MemoryTablePayload {
  uint32_t region_count = 1;
  uint32_t padding = 0;
  uint64_t guest_address = GuestMemory::kGuestBaseAddress;
  uint64_t size = 0;
  uint64_t user_address = 0;
  uint64_t mmap_offset = 0;
};

uint64_t get_user_address(const void* pointer) { return reinterpret_cast<uintptr_t>(pointer); }

}  // namespace

void FrontEnd::open_socket(const std::string& path) {
  socket_.emplace(path);
  has_started_queues_ = false;
  request_reply(MessageType::kGetFeatures);
}

void FrontEnd::process_messages() {
  while (std::optional<Reply> reply = socket_->receive_reply()) {
    if (reply->type != std::exchange(expected_reply_, std::nullopt)) {
      throw Failure("the back end sent an unexpected reply to message {}",
                    std::to_underlying(reply->type));
    }
    handle_reply(std::move(*reply));
  }
}

void FrontEnd::close_socket() { socket_.reset(); }

void FrontEnd::handle_reply(Reply reply) {
  if (reply.type == MessageType::kGetFeatures && has_started_queues_) {
    for (const Virtqueue& queue : driver_.get_queues()) {
      queue.send_kick();
    }
  } else if (reply.type == MessageType::kGetFeatures) {
    device_features_ = reply.decode_payload<uint64_t>();
    if ((device_features_ & kProtocolFeaturesFeature) == 0) {
      throw Failure("the device's features {:#x} lack PROTOCOL_FEATURES", device_features_);
    }
    request_reply(MessageType::kGetProtocolFeatures);
  } else if (reply.type == MessageType::kGetProtocolFeatures) {
    handle_protocol_features(reply.decode_payload<uint64_t>());
  } else if (reply.type == MessageType::kGetConfig) {
    virtio_blk_config config{};
    std::memcpy(&config, reply.decode_payload<ConfigPayload>().bytes.data(), kConfigBytes);
    handle_config(config);
  } else {
    inflight_ = reply.decode_payload<InflightDescription>();
    inflight_file_ = std::move(reply.file);
    if (!inflight_file_.is_open()) {
      throw Failure("the reply to GET_INFLIGHT_FD has no file descriptor");
    }
    start_queues();
  }
}

void FrontEnd::handle_protocol_features(uint64_t offered_features) {
  const uint64_t required_features =
      kConfigProtocolFeature | (can_resume() ? kInflightProtocolFeature : 0);
  if ((required_features & ~offered_features) != 0) {
    throw Failure("the back end's protocol features {:#x} lack {:#x}", offered_features,
                  required_features & ~offered_features);
  }
  protocol_features_ = offered_features & (kMultiqueueProtocolFeature | kConfigProtocolFeature |
                                           kInflightProtocolFeature);
  socket_->send_message(MessageType::kSetProtocolFeatures, protocol_features_);
  socket_->send_message(MessageType::kSetOwner);
  request_reply(MessageType::kGetConfig, ConfigPayload{});
}

void FrontEnd::handle_config(const virtio_blk_config& config) {
  socket_->send_message(
      MessageType::kSetFeatures,
      driver_.negotiate_features(device_features_, config) | kProtocolFeaturesFeature);
  if ((protocol_features_ & kInflightProtocolFeature) == 0 || can_resume()) {
    return start_queues();
  }
  const std::vector<Virtqueue>& queues = driver_.get_queues();
  request_reply(MessageType::kGetInflightFd,
                InflightDescription{.queue_count = static_cast<uint16_t>(queues.size()),
                                    .queue_size = static_cast<uint16_t>(queues[0].get_ring().num)});
}

void FrontEnd::start_queues() {
  if (can_resume()) {
    socket_->send_message(MessageType::kSetInflightFd, inflight_, inflight_file_.get());
  }
  const GuestMemory& memory = driver_.get_memory();
  socket_->send_message(
      MessageType::kSetMemTable,
      MemoryTablePayload{.size = memory.get_bytes().size(),
                         .user_address = get_user_address(memory.get_bytes().data())},
      memory.get_descriptor());
  for (uint32_t index = 0; index < driver_.get_queues().size(); ++index) {
    const Virtqueue& queue = driver_.get_queues()[index];
    const vring& ring = queue.get_ring();
    socket_->send_message(MessageType::kSetVringNum, vhost_vring_state{index, ring.num});
    // A dead back end cannot report its index in the available ring. QEMU also sends this one.
    socket_->send_message(MessageType::kSetVringBase,
                          vhost_vring_state{index, queue.get_used_index()});
    socket_->send_message(MessageType::kSetVringAddr,
                          vhost_vring_addr{.index = index,
                                           .desc_user_addr = get_user_address(ring.desc),
                                           .used_user_addr = get_user_address(ring.used),
                                           .avail_user_addr = get_user_address(ring.avail)});
    socket_->send_message(MessageType::kSetVringKick, uint64_t{index}, queue.get_kick_descriptor());
    socket_->send_message(MessageType::kSetVringCall, uint64_t{index},
                          driver_.get_call_descriptor());
    socket_->send_message(MessageType::kSetVringEnable, vhost_vring_state{index, 1});
  }
  has_started_queues_ = true;
  // Its reply shows that the back end has accepted the messages before it.
  request_reply(MessageType::kGetFeatures);
}

}  // namespace flowdisk::vhost_client
