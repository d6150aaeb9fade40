// The process of a disk's guest: its vhost-user client, or the NBD client that has written. It
// keeps the disk while the agent has ended its connection, because an idle or stopped QEMU may
// reconnect at any later time.
#pragma once

#include <string>

#include "host/host_context.h"

namespace flowdisk::host {

class GuestRecord {
 public:
  /// Keeps `stored.writer_process` current. `on_exit` runs when an expected guest has exited.
  GuestRecord(HostContext& context, pb::StoredDisk& stored, std::string socket_path, Task on_exit);

  /// Adopts the guest of an earlier agent process, which the state file may lack.
  void load_link();
  /// Also restores a link that was deleted.
  void store_link() const { context_.guest_links.store_process(socket_path_, get_process()); }
  /// `process` is connected, or empty if the disk has no guest.
  void set_process(const std::string& process);
  /// `process` is not connected, and may reconnect.
  void expect_process(const std::string& process);

  const std::string& get_process() const { return stored_.writer_process(); }
  bool is_expected() const { return check_timer_.is_pending(); }
  bool is_connected() const { return !get_process().empty() && !is_expected(); }
  /// Returns an empty string unless the guest is expected and still runs.
  std::string find_expected_process() const;

 private:
  void check_process();

  HostContext& context_;
  pb::StoredDisk& stored_;
  const std::string socket_path_;
  Task on_exit_;
  Timer check_timer_{context_.loop, [this] { check_process(); }};
};

}  // namespace flowdisk::host
