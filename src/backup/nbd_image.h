// A client of one NBD export. Everything throws `Failure`.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "config/failure.h"

struct nbd_handle;

namespace flowdisk::backup {

/// The server has closed an established connection.
class ConnectionFailure : public Failure {
 public:
  using Failure::Failure;
};

class NbdImage {
 public:
  /// With a `bitmap_name`, `visit_ranges` gives that bitmap's dirty ranges. Otherwise it gives the
  /// ranges that may have data.
  static NbdImage connect_uri(const std::string& uri, const std::string& bitmap_name = "");
  /// Starts a server through socket activation, and ends it in the destructor. `name` is for
  /// errors.
  static NbdImage start_server(std::vector<std::string> command, const std::string& name);

  nbd_handle* get_handle() const { return handle_.get(); }
  uint64_t get_size() const;
  /// Visits ascending parts of `range`. Passes the length of each examined part to `on_progress`.
  void visit_ranges(ByteRange range, absl::FunctionRef<void(ByteRange)> visitor,
                    absl::FunctionRef<void(uint64_t)> on_progress) const;
  /// Retires the command `cookie`, and meanwhile serves the connections of `polled_images`, which
  /// include this one. Throws after a signal.
  void wait_for_command(int64_t cookie, std::span<const NbdImage* const> polled_images) const;

  /// Returns `result` of a call to libnbd, unless it is negative.
  int64_t check_result(int64_t result) const;

 private:
  NbdImage(std::string name, const std::string& bitmap_name);

  std::string name_;
  bool has_bitmap_;
  std::unique_ptr<nbd_handle, void (*)(nbd_handle*)> handle_;
};

}  // namespace flowdisk::backup
