// Keeps a host's writes within its disk, whose size only the manager can vouch for.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "protocol/control.pb.h"
#include "protocol/frame.h"
#include "server/server_context.h"

namespace flowdisk {

class DiskSizeCache {
 public:
  using Sender = Callback<void(const pb::ControlMessage&)>;

  DiskSizeCache(const ServerContext& context, Sender send_to_manager);

  /// Returns false if `request` ends beyond the last known size of its disk, and asks the manager,
  /// because the disk may have grown. No write waits for a manager that is down or of release
  /// 0.3.0: a size that is not confirmed in time is dropped. Requires an authorized session.
  bool check_write(const IoRequest& request);
  void handle_reply(const pb::DiskSizeReply& reply);

 private:
  struct Entry {
    std::optional<uint64_t> size_bytes;
    /// Of the first request since the last reply.
    std::optional<Time> unanswered_time;
    Time next_request_time = Time::min();
  };

  void request_size(DiskId disk, Entry& entry);
  void drop_unused_entries();

  const ServerContext context_;
  Sender send_to_manager_;
  absl::flat_hash_map<DiskId, Entry> entries_;
  pb::ControlMessage next_request_;
  Timer request_timer_{context_.loop,
                       [this] { send_to_manager_(std::exchange(next_request_, {})); }};
  Timer expiry_timer_{context_.loop, [this] { drop_unused_entries(); }};
};

}  // namespace flowdisk
