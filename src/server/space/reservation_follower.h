// Gives `ReservedSpace` the reservations in etcd, and those for which the manager holds room.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/lifetime.h"
#include "protocol/control.pb.h"
#include "protocol/metadata_keys.h"
#include "server/membership/log_cursor.h"
#include "server/server_context.h"

namespace flowdisk {

class ReservationFollower {
 public:
  ReservationFollower(const ServerContext& context, MetadataStore& metadata,
                      Callback<void(const pb::ControlMessage&)> send_reply)
      : context_(context), metadata_(metadata), send_reply_(std::move(send_reply)) {}

  /// Starts to read etcd once the server has joined.
  void handle_map();
  /// The request waits for a later read of etcd, and is dropped if that fails.
  void handle_request(const pb::SpaceHoldRequest& request);

 private:
  struct Hold {
    Time expiry;
    std::vector<DiskId> disks;
  };

  void read_page();
  void handle_page(const Result<std::vector<MetadataEntry>>& entries, size_t request_count);
  void apply_entry(const MetadataEntry& entry);
  void add_hold(const pb::SpaceHoldRequest& request);
  void remove_hold(uint64_t id);
  /// Applies a reservation that covers the stored and the held ones of `disk`.
  void update_disk(DiskId disk);

  const ServerContext context_;
  MetadataStore& metadata_;
  Callback<void(const pb::ControlMessage&)> send_reply_;
  LogCursor cursor_{kSpaceReservationPrefix};
  /// Keyed by the disk and the hold's id, which is 0 for the stored reservation.
  absl::btree_map<std::pair<DiskId, uint64_t>, pb::SpaceReservation> reservations_;
  absl::btree_map<uint64_t, Hold> holds_;
  std::deque<pb::SpaceHoldRequest> requests_;
  bool is_started_ = false;
  Timer poll_timer_{context_.loop, [this] { read_page(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
