// What a disk's next agent process must know to keep the limit, and its state file may lack. Every
// open session repeats its record to a server that restarts, so the table is volatile.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/types.h"
#include "protocol/client.pb.h"

namespace flowdisk {

class LimitRecordTable {
 public:
  /// Stores the record of `request`, whose session is open, and sets that of `reply`.
  void exchange_record(const pb::OpenRequest& request, pb::OpenReply& reply, Time now);
  void drop_disk(DiskId disk) { entries_.erase(disk); }

 private:
  struct Entry {
    /// Rates count only under the attach epoch that stored them, so no host can limit another.
    uint32_t attach_epoch = 0;
    pb::LimitRecord::Rates rates;
    /// The latest session that has announced large requests, and until when one can be in a window.
    Session large_request_session;
    Time large_request_end_time = Time::min();
  };

  absl::flat_hash_map<DiskId, Entry> entries_;
};

}  // namespace flowdisk
