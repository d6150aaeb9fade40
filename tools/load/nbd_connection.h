// One non-blocking libnbd handle, registered with an epoll instance.
#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "check/stamp.h"

struct nbd_handle;

namespace flowdisk::load {

class NbdConnection {
 public:
  struct Reply {
    uint32_t request_index = 0;
    check::Outcome outcome = check::Outcome::kSuccess;
    int error_number = 0;
    /// The monotonic clock when libnbd had the whole reply.
    Duration time{};
    /// Of a read. Valid until the next `send_request`.
    std::span<const uint8_t> data;
  };

  /// The events of `epoll_descriptor` carry a pointer to this connection. `disk_index` is for the
  /// event loop's use.
  NbdConnection(int epoll_descriptor, size_t disk_index)
      : epoll_descriptor_(epoll_descriptor), disk_index_(disk_index) {}
  NbdConnection(const NbdConnection&) = delete;
  ~NbdConnection() { close_handle(); }

  /// Starts to connect. After a failure, now or later, `is_open` is false.
  void open_handle(const std::string& uri);
  /// Every request in flight gets a reply with `Outcome::kAbandoned`.
  void close_handle();
  void handle_events(uint32_t events);
  /// Requires `is_ready`.
  void send_request(const check::Request& request, uint32_t request_index,
                    const check::SectorStamper& stamper);

  /// The caller clears the vector after it has processed the replies.
  std::vector<Reply>& get_replies() { return replies_; }
  std::vector<uint32_t> list_in_flight_requests() const;
  size_t get_in_flight_count() const { return commands_.size() - free_commands_.size(); }
  size_t get_disk_index() const { return disk_index_; }
  bool is_open() const { return handle_ != nullptr; }
  bool is_ready() const { return is_ready_; }
  const std::string& get_last_error() const { return last_error_; }

 private:
  struct Command {
    NbdConnection* connection = nullptr;
    bool is_in_flight = false;
    uint32_t request_index = 0;
    std::vector<uint8_t> buffer;
    std::span<uint8_t> data;
  };

  static int handle_completion(void* command_pointer, int* error_number);
  void finish_command(Command& command, int error_number);
  /// Follows every libnbd call that runs the handle's state machine.
  void update_state(int64_t call_result);

  int epoll_descriptor_;
  size_t disk_index_;
  nbd_handle* handle_ = nullptr;
  bool is_ready_ = false;
  uint32_t registered_events_ = 0;
  std::deque<Command> commands_;
  std::vector<Command*> free_commands_;
  std::vector<Reply> replies_;
  std::string last_error_;
};

}  // namespace flowdisk::load
