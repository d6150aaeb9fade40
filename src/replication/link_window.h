// Bounds the sum, over all disks of a host, of the requests at one server that may wait there for
// their fair share. The server therefore keeps reading the host's connections, and sees each due
// request, overdue report and ping at once.
#pragma once

#include "protocol/connection_bounds.h"
#include "protocol/frame.h"

namespace flowdisk {

class LinkWindow {
 public:
  /// `fraction` is the part of a connection's bounds.
  explicit LinkWindow(double fraction) : fraction_(fraction) {}

  bool has_room() const {
    return static_cast<double>(request_count_) < fraction_ * kMaxConnectionRequestCount &&
           static_cast<double>(bytes_) < fraction_ * kMaxConnectionBytes;
  }
  void add_request(const IoRequest& request) {
    ++request_count_;
    bytes_ += get_data_bytes(request);
  }
  void remove_request(const IoRequest& request) {
    --request_count_;
    bytes_ -= get_data_bytes(request);
  }

 private:
  static size_t get_data_bytes(const IoRequest& request) {
    return has_data(request.operation) ? request.length : 0;
  }

  double fraction_;
  size_t request_count_ = 0;
  size_t bytes_ = 0;
};

}  // namespace flowdisk
