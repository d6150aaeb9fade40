// The client for programs in other languages; audit/vhost_user.py declares these functions.
// A function that returns -1 or null has failed, and `vhost_client_get_error` gives the cause.

#include "vhost_client/front_end.h"

namespace flowdisk::vhost_client {
namespace {

thread_local std::string last_error;

template <typename Function>
int catch_failure(Function function) {
  try {
    return function();
  } catch (const Failure& failure) {
    last_error = failure.what();
    return -1;
  }
}

}  // namespace

struct Client {
  explicit Client(const DriverOptions& options) : driver(options) {}

  BlockDriver driver;
  FrontEnd front_end{driver};
};

extern "C" {

const char* vhost_client_get_error() { return last_error.c_str(); }

Client* vhost_client_create(uint32_t queue_depth, uint32_t max_request_bytes,
                            uint32_t queue_count) {
  Client* client = nullptr;
  catch_failure([&] {
    client = new Client({queue_depth, max_request_bytes, queue_count});
    return 0;
  });
  return client;
}

void vhost_client_destroy(Client* client) { delete client; }

/// Closes the previous socket, starts a handshake and returns the new socket's descriptor.
int vhost_client_open_socket(Client* client, const char* path) {
  return catch_failure([&] {
    client->front_end.open_socket(path);
    return client->front_end.get_socket_descriptor();
  });
}

/// Returns 1 if the handshake is complete, or else 0. A failure closes the socket.
int vhost_client_process_messages(Client* client) {
  const int result = catch_failure([&] {
    client->front_end.process_messages();
    return client->front_end.is_ready() ? 1 : 0;
  });
  if (result < 0) {
    client->front_end.close_socket();
  }
  return result;
}

int vhost_client_can_resume(Client* client) { return client->front_end.can_resume() ? 1 : 0; }

int vhost_client_get_call_descriptor(Client* client) {
  return client->driver.get_call_descriptor();
}

/// `data` holds the `length` bytes of a write, and is null for other types.
int vhost_client_submit_request(Client* client, uint64_t tag, uint32_t type, uint64_t offset,
                                uint32_t length, const uint8_t* data) {
  return catch_failure([&] {
    BlockDriver& driver = client->driver;
    const bool is_transfer = type == VIRTIO_BLK_T_IN || type == VIRTIO_BLK_T_OUT;
    if (!driver.has_free_slot() || (is_transfer && length > driver.get_next_buffer().size())) {
      throw Failure("request {} of {} bytes exceeds queue_depth or max_request_bytes", tag, length);
    }
    if (data != nullptr) {
      std::memcpy(driver.get_next_buffer().data(), data, length);
    }
    driver.submit_request({type, offset, length, tag});
    driver.kick_queues();
    return 0;
  });
}

/// Returns 1 and sets the other arguments, or returns 0 if no request has completed.
int vhost_client_take_completion(Client* client, uint64_t* tag, int* error_number,
                                 const uint8_t** data, uint32_t* length) {
  return catch_failure([&] {
    const std::optional<Completion> completion = client->driver.take_completion();
    if (!completion) {
      return 0;
    }
    *tag = completion->tag;
    *error_number = completion->error_number;
    *data = completion->data.data();
    *length = completion->data.size();
    return 1;
  });
}

}  // extern "C"

}  // namespace flowdisk::vhost_client
