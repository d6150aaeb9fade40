// A vhost-user-blk device. Its address is a socket path. As in a VM, the requests in flight outlive
// a restart of a back end that tracks them, and each stays one request of the record.
#pragma once

#include "load/connection.h"
#include "vhost_client/front_end.h"

namespace flowdisk::load {

class VhostUserConnection final : public Connection {
 public:
  VhostUserConnection(int epoll_descriptor, size_t disk_index,
                      const vhost_client::DriverOptions& options)
      : Connection(epoll_descriptor, disk_index), options_(options) {}
  ~VhostUserConnection() override { reset_device(ENOTCONN); }

  void open_connection(const std::string& address) override;
  void close_connection() override { reset_device(ENOTCONN); }
  void handle_events(uint32_t events) override;
  void send_request(const check::Request& request, uint32_t request_index,
                    const check::SectorStamper& stamper) override;
  void flush_requests() override;

  std::vector<uint32_t> list_in_flight_requests() const override;
  size_t get_in_flight_count() const override;
  bool is_open() const override { return front_end_ && front_end_->is_open(); }
  bool is_ready() const override { return front_end_ && front_end_->is_ready(); }
  bool can_send() const override { return is_ready() && driver_->has_free_slot(); }

 private:
  void control_epoll(int operation, int descriptor, uint32_t events);
  void collect_completions();
  void handle_disconnection(const Failure& failure);
  void close_socket();
  /// Completes the requests in flight with `error_number`. The next connection has new memory.
  void reset_device(int error_number);

  vhost_client::DriverOptions options_;
  /// Outlives `front_end_` until the next connection, because replies point into its memory.
  std::optional<vhost_client::BlockDriver> driver_;
  std::optional<vhost_client::FrontEnd> front_end_;
  /// The back end violated the specification while no request was in flight, so the next one fails.
  bool has_unreported_violation_ = false;
};

}  // namespace flowdisk::load
