#include "load/vhost_user_connection.h"

#include <sys/epoll.h>

namespace flowdisk::load {
namespace {

using check::RequestType;

uint32_t to_virtio_type(RequestType type) {
  switch (type) {
    case RequestType::kRead:
      return VIRTIO_BLK_T_IN;
    case RequestType::kWrite:
      return VIRTIO_BLK_T_OUT;
    case RequestType::kTrim:
      return VIRTIO_BLK_T_DISCARD;
    case RequestType::kZero:
      return VIRTIO_BLK_T_WRITE_ZEROES;
    case RequestType::kFlush:
      return VIRTIO_BLK_T_FLUSH;
  }
  std::unreachable();
}

}  // namespace

void VhostUserConnection::open_connection(const std::string& address) {
  try {
    if (!front_end_) {
      front_end_.emplace(driver_.emplace(options_));
      // Each write to an eventfd is an edge, so the counter is never read.
      control_epoll(EPOLL_CTL_ADD, driver_->get_call_descriptor(), EPOLLIN | EPOLLET);
    }
    front_end_->open_socket(address);
    control_epoll(EPOLL_CTL_ADD, front_end_->get_socket_descriptor(), EPOLLIN | EPOLLRDHUP);
  } catch (const Failure& failure) {
    handle_disconnection(failure);
  }
}

void VhostUserConnection::handle_events(uint32_t events) {
  collect_completions();
  if (!is_open() || (is_ready() && events == EPOLLIN)) {
    return;
  }
  try {
    front_end_->process_messages();
    if (is_ready()) {
      // From now on, EPOLLIN alone means completions, which need no system call on the socket.
      control_epoll(EPOLL_CTL_MOD, front_end_->get_socket_descriptor(), EPOLLRDHUP);
    }
  } catch (const Failure& failure) {
    handle_disconnection(failure);
  }
}

void VhostUserConnection::send_request(const check::Request& request, uint32_t request_index,
                                       const check::SectorStamper& stamper) {
  if (std::exchange(has_unreported_violation_, false)) {
    return add_reply(request_index, EPROTO);
  }
  if (request.type == RequestType::kWrite) {
    stamper.stamp_sectors(driver_->get_next_buffer().first(request.length), request.offset,
                          request_index);
  }
  driver_->submit_request(
      {to_virtio_type(request.type), request.offset, request.length, request_index});
}

void VhostUserConnection::flush_requests() {
  if (front_end_) {
    driver_->kick_queues();
  }
}

std::vector<uint32_t> VhostUserConnection::list_in_flight_requests() const {
  if (!front_end_) {
    return {};
  }
  const std::vector<uint64_t> tags = driver_->list_in_flight_tags();
  return {tags.begin(), tags.end()};
}

size_t VhostUserConnection::get_in_flight_count() const {
  return front_end_ ? driver_->get_in_flight_count() : 0;
}

void VhostUserConnection::control_epoll(int operation, int descriptor, uint32_t events) {
  epoll_event event{.events = events, .data = {.ptr = static_cast<Connection*>(this)}};
  FLOWDISK_CHECK(epoll_ctl(get_epoll_descriptor(), operation, descriptor, &event) == 0);
}

void VhostUserConnection::collect_completions() {
  if (!front_end_) {
    return;
  }
  try {
    while (const std::optional<vhost_client::Completion> completion = driver_->take_completion()) {
      add_reply(completion->tag, completion->error_number, completion->data);
    }
  } catch (const Failure& failure) {
    fmt::print(stderr, "flowdisk-load: {}\n", failure.what());
    set_last_error(failure.what());
    has_unreported_violation_ = get_in_flight_count() == 0;
    reset_device(EPROTO);
  }
}

void VhostUserConnection::handle_disconnection(const Failure& failure) {
  set_last_error(failure.what());
  if (front_end_ && front_end_->can_resume()) {
    close_socket();
  } else {
    reset_device(ENOTCONN);
  }
}

void VhostUserConnection::close_socket() {
  if (is_open()) {
    // Fails if `open_socket` threw before the registration.
    epoll_ctl(get_epoll_descriptor(), EPOLL_CTL_DEL, front_end_->get_socket_descriptor(), nullptr);
    front_end_->close_socket();
  }
}

void VhostUserConnection::reset_device(int error_number) {
  if (!front_end_) {
    return;
  }
  close_socket();
  control_epoll(EPOLL_CTL_DEL, driver_->get_call_descriptor(), 0);
  for (const uint32_t request_index : list_in_flight_requests()) {
    add_reply(request_index, error_number);
  }
  front_end_.reset();
}

}  // namespace flowdisk::load
