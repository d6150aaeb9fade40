// A non-blocking client of one export, registered with an epoll instance.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "check/stamp.h"

namespace flowdisk::load {

class Connection {
 public:
  struct Reply {
    uint32_t request_index = 0;
    check::Outcome outcome = check::Outcome::kSuccess;
    int error_number = 0;
    /// The monotonic clock when the client had the whole reply.
    Duration time{};
    /// Of a read. Valid until the next `send_request` or `open_connection`.
    std::span<const uint8_t> data;
  };

  /// The events of `epoll_descriptor` carry a pointer to this connection. `disk_index` is for the
  /// event loop's use.
  Connection(int epoll_descriptor, size_t disk_index)
      : epoll_descriptor_(epoll_descriptor), disk_index_(disk_index) {}
  Connection(const Connection&) = delete;
  virtual ~Connection() = default;

  /// Starts to connect. After a failure, now or later, `is_open` is false. The requests in flight
  /// then either get a reply with `Outcome::kAbandoned`, or continue after the next call.
  virtual void open_connection(const std::string& address) = 0;
  /// Every request in flight gets a reply with `Outcome::kAbandoned`.
  virtual void close_connection() = 0;
  virtual void handle_events(uint32_t events) = 0;
  /// Requires `can_send`. `flush_requests` must follow a batch.
  virtual void send_request(const check::Request& request, uint32_t request_index,
                            const check::SectorStamper& stamper) = 0;
  virtual void flush_requests() {}

  virtual std::vector<uint32_t> list_in_flight_requests() const = 0;
  virtual size_t get_in_flight_count() const = 0;
  virtual bool is_open() const = 0;
  virtual bool is_ready() const = 0;
  /// True for a ready connection with fewer requests in flight than the disk's queue depth.
  virtual bool can_send() const { return is_ready(); }

  /// The caller clears the vector after it has processed the replies.
  std::vector<Reply>& get_replies() { return replies_; }
  size_t get_disk_index() const { return disk_index_; }
  const std::string& get_last_error() const { return last_error_; }

 protected:
  int get_epoll_descriptor() const { return epoll_descriptor_; }
  void set_last_error(std::string message) { last_error_ = std::move(message); }
  /// `error_number` ENOTCONN means that the request was abandoned. No back end returns it.
  void add_reply(uint32_t request_index, int error_number, std::span<const uint8_t> data = {});

 private:
  int epoll_descriptor_;
  size_t disk_index_;
  std::vector<Reply> replies_;
  std::string last_error_;
};

}  // namespace flowdisk::load
