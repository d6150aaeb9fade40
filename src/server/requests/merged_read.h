// Executes one read or block status of a group that has no complete member, from the newest version
// on the servers that together hold it. It stores nothing, so it also works on a full server.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "server/requests/merged_scan.h"
#include "server/sync/dispute_ledger.h"

namespace flowdisk {

class MergedRead {
 public:
  struct Outcome {
    /// `kOk`, `kRetryLater` or `kDisputed`.
    IoStatus status = IoStatus::kRetryLater;
    /// Of a read. Empty if every sector is a hole.
    Buffer data;
    /// Of a block status: the ranges before `scan_end` that may hold data.
    std::vector<ByteRange> allocated_ranges;
    uint64_t scan_end = 0;
  };

  /// This server must be able to serve reads of the group, with other servers. `on_done` may
  /// destroy this object.
  MergedRead(const ServerContext& context, PeerLinks& links, const IoRequest& request,
             Time arrival_time, Callback<void(Outcome)> on_done);

 private:
  const pb::Group& get_group() const;
  void handle_scan(const std::vector<NewestExtent>& extents);
  void handle_arbiter_scan(const std::vector<NewestExtent>& extents);
  /// Makes the server of `newest` the source of the sectors in `range`.
  void assign_sources(const NewestExtent& newest, ByteRange range);
  void read_parts();
  void read_part(ServerId server, ByteRange range);
  void handle_part(ByteRange range, const Result<Buffer>& data);
  void finish(IoStatus status);

  const ServerContext context_;
  PeerLinks& links_;
  const IoRequest request_;
  const Time arrival_time_;
  Callback<void(Outcome)> on_done_;
  DisputeLedger ledger_{context_.store, request_.group};
  /// Ascending.
  std::vector<ByteRange> disputed_ranges_;
  /// By sector of the request. No value for a hole.
  std::array<std::optional<ServerId>, kMaxFragmentBytes / kSectorBytes> sources_;
  size_t pending_count_ = 0;
  Outcome outcome_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
