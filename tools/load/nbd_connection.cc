#include "load/nbd_connection.h"

#include <libnbd.h>
#include <sys/epoll.h>

#include <cerrno>

#include "base/error.h"

namespace flowdisk::load {

using check::RequestType;

void NbdConnection::open_connection(const std::string& address) {
  handle_ = nbd_create();
  FLOWDISK_CHECK(handle_ != nullptr);
  // libnbd receives each part of a reply with its own system call, and a simple reply has fewer.
  nbd_set_request_structured_replies(handle_, false);
  nbd_set_pread_initialize(handle_, false);
  update_state(nbd_aio_connect_uri(handle_, address.c_str()));
}

void NbdConnection::close_connection() {
  if (handle_ == nullptr) {
    return;
  }
  if (const int descriptor = nbd_aio_get_fd(handle_); descriptor >= 0) {
    epoll_ctl(get_epoll_descriptor(), EPOLL_CTL_DEL, descriptor, nullptr);
  }
  nbd_close(std::exchange(handle_, nullptr));
  is_ready_ = false;
  registered_events_ = 0;
  for (Command& command : commands_) {
    if (command.is_in_flight) {
      finish_command(command, ENOTCONN);
    }
  }
}

void NbdConnection::handle_events(uint32_t events) {
  const uint32_t ready_events =
      (events & (EPOLLHUP | EPOLLERR)) != 0 ? registered_events_ : events & registered_events_;
  if ((ready_events & EPOLLIN) != 0) {
    update_state(nbd_aio_notify_read(handle_));
  } else if ((ready_events & EPOLLOUT) != 0) {
    update_state(nbd_aio_notify_write(handle_));
  }
}

void NbdConnection::send_request(const check::Request& request, uint32_t request_index,
                                 const check::SectorStamper& stamper) {
  if (free_commands_.empty()) {
    free_commands_.push_back(&commands_.emplace_back(Command{.connection = this}));
  }
  Command& command = *free_commands_.back();
  free_commands_.pop_back();
  command.is_in_flight = true;
  command.request_index = request_index;
  const size_t data_length = request.is_transfer() ? request.length : 0;
  command.buffer.resize(std::max(command.buffer.size(), data_length));
  command.data = std::span(command.buffer).first(data_length);
  const nbd_completion_callback callback{.callback = handle_completion, .user_data = &command};
  uint8_t* data = command.data.data();
  switch (request.type) {
    case RequestType::kRead:
      return update_state(nbd_aio_pread(handle_, data, data_length, request.offset, callback, 0));
    case RequestType::kWrite:
      stamper.stamp_sectors(command.data, request.offset, request_index);
      return update_state(nbd_aio_pwrite(handle_, data, data_length, request.offset, callback, 0));
    case RequestType::kTrim:
      return update_state(nbd_aio_trim(handle_, request.length, request.offset, callback, 0));
    case RequestType::kZero:
      return update_state(nbd_aio_zero(handle_, request.length, request.offset, callback, 0));
    case RequestType::kFlush:
      return update_state(nbd_aio_flush(handle_, callback, 0));
  }
}

std::vector<uint32_t> NbdConnection::list_in_flight_requests() const {
  std::vector<uint32_t> indexes;
  for (const Command& command : commands_) {
    if (command.is_in_flight) {
      indexes.push_back(command.request_index);
    }
  }
  return indexes;
}

int NbdConnection::handle_completion(void* command_pointer, int* error_number) {
  Command& command = *static_cast<Command*>(command_pointer);
  command.connection->finish_command(command, *error_number);
  return 1;  // Retires the command.
}

void NbdConnection::finish_command(Command& command, int error_number) {
  // NBD has no error code that maps to ENOTCONN: libnbd uses it for a lost connection.
  add_reply(command.request_index, error_number, command.data);
  command.is_in_flight = false;
  free_commands_.push_back(&command);
}

void NbdConnection::update_state(int64_t call_result) {
  if (call_result < 0 || nbd_aio_is_dead(handle_) != 0 || nbd_aio_is_closed(handle_) != 0) {
    const char* message = call_result < 0 ? nbd_get_error() : nullptr;
    set_last_error(message == nullptr ? "the server closed the connection" : message);
    close_connection();
    return;
  }
  is_ready_ = is_ready_ || nbd_aio_is_ready(handle_) != 0;
  const unsigned direction = nbd_aio_get_direction(handle_);
  const uint32_t events = ((direction & LIBNBD_AIO_DIRECTION_READ) != 0 ? uint32_t{EPOLLIN} : 0) |
                          ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0 ? uint32_t{EPOLLOUT} : 0);
  if (events != registered_events_) {
    epoll_event event{.events = events, .data = {.ptr = static_cast<Connection*>(this)}};
    const int operation = registered_events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
    FLOWDISK_CHECK(epoll_ctl(get_epoll_descriptor(), operation, nbd_aio_get_fd(handle_), &event) ==
                   0);
    registered_events_ = events;
  }
}

}  // namespace flowdisk::load
