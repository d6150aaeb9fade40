// A VM's client. Like QEMU with `reconnect-delay`, it reconnects and resends its NBD requests. On a
// vhost-user socket it reconnects too, and its requests stay in the rings.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <string>

#include "sim/cluster/client_processes.h"
#include "sim/cluster/disk_history.h"
#include "sim/cluster/nbd_connection.h"
#include "sim/runtime/network.h"
#include "sim/vhost/front_end.h"

namespace flowdisk::sim {

/// The process in which all clients run. No fault affects it.
struct ClientEnvironment {
  SimProcess& process;
  SimNetworkInterface& network;
  /// Optional. Each `DiskClient` then appears to the agents as a process that ends with `close`.
  ClientProcesses* named_processes = nullptr;
};

class DiskClient final : private NbdConnection::Observer {
 public:
  using ReplyCallback = Callback<void(const check::Request&)>;

  static constexpr std::string_view kVhostUserExtension = ".vblk";

  /// `owner` counts the disk's earlier attachments.
  DiskClient(ClientEnvironment environment, DiskHistory& history, std::string socket_path,
             uint16_t owner);

  /// `on_reply` is optional, and does not run for a cancelled request.
  void submit_request(check::RequestType type, ByteRange range, ReplyCallback on_reply = {});
  /// Runs the simulation until the reply. Returns true on success, and false on an error or after
  /// `timeout`, when the request stays pending.
  bool execute_request(check::RequestType type, ByteRange range, Duration timeout = 30s);

  /// Requests beyond `queue_depth` wait in the client.
  void set_queue_depth(size_t queue_depth);
  /// NBD defines no order of resends, and QEMU's differs from that of the first attempts.
  void set_resends_reversed(bool is_reversed) { are_resends_reversed_ = is_reversed; }
  void cancel_queued_requests();
  /// From now on writes hold zeros and reads are not recorded, which saves time and memory. The
  /// checks of P1 and P2 then mean nothing for this disk.
  void disable_stamps();
  /// From now on this client's requests may fail or wait, because the disk has another owner.
  void mark_deposed();
  /// Drops the connection, connects again at once and resends the requests in flight.
  void reconnect();
  /// Like a crash of the VM: the requests in flight stay in doubt, and later ones are ignored.
  void close();

  bool is_connected() const { return front_end_ || (connection_ && connection_->is_negotiated()); }
  /// These two require a vhost-user socket.
  GuestDriver& get_guest() { return *guest_; }
  VhostFrontEnd& get_front_end() { return *front_end_; }
  bool is_idle() const { return queued_.empty() && in_flight_.empty(); }
  const std::string& get_socket_path() const { return socket_path_; }

 private:
  struct QueuedRequest {
    uint32_t index;
    ReplyCallback on_reply;
  };

  void handle_negotiated() override;
  void handle_reply(uint64_t cookie, uint32_t error_number, ByteSpan data) override;
  void handle_disconnected() override;
  void start_guest();
  bool can_send_request();
  void send_queued_requests();
  Buffer create_write_data(uint32_t index);
  check::Request& get_request(uint32_t index) { return history_.record.requests[index]; }

  ClientEnvironment environment_;
  DiskHistory& history_;
  std::string socket_path_;
  uint16_t owner_;
  std::optional<std::string> process_name_;
  uint32_t connection_number_ = 0;
  size_t queue_depth_ = 16;
  bool uses_stamps_ = true;
  bool are_resends_reversed_ = false;
  bool is_deposed_ = false;
  bool is_closed_ = false;
  std::deque<QueuedRequest> queued_;
  absl::btree_map<uint32_t, ReplyCallback> in_flight_;
  std::unique_ptr<NbdConnection> connection_;
  Timer connect_timer_;
  std::optional<GuestDriver> guest_;
  std::optional<VhostFrontEnd> front_end_;
};

}  // namespace flowdisk::sim
