#include "node/connection_transfer.h"

#include <sys/socket.h>

#include <cerrno>

#include "linux/network/descriptor_passing.h"
#include "node/device_setup.h"

namespace flowdisk {

ConnectionTransfer::Status ConnectionTransfer::advance_transfer() {
  while (send_next_message()) {
    ++sent_count_;
  }
  // Only `kEndTransfer` has a reply.
  vhost::MessageHeader reply;
  const ssize_t size = recv(channel_.get(), &reply, sizeof(reply), MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) {
    return Status::kPending;
  }
  return size > 0 ? Status::kAccepted : Status::kRefused;
}

bool ConnectionTransfer::send_next_message() {
  const auto send_message = [this](const SocketMessage& message, int descriptor) {
    return send_with_descriptor(channel_.get(), message.bytes, descriptor).has_value();
  };
  const bool has_header = has_transfer_header(setup_);
  if (sent_count_ == 0) {
    return has_header ? send_message(setup_.front(), socket_)
                      : send_message(encode_request(vhost::MessageType::kBeginTransfer), socket_);
  }
  const size_t index = sent_count_ - (has_header ? 0 : 1);
  if (index < setup_.size()) {
    const SocketMessage& message = setup_[index];
    return send_message(message,
                        message.descriptors.empty() ? -1 : message.descriptors.front().get());
  }
  return index == setup_.size() &&
         send_message(encode_request(vhost::MessageType::kEndTransfer), -1);
}

}  // namespace flowdisk
