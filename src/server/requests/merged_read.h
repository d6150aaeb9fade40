// Executes one read or block status of a group that has no complete member, from the newest version
// on the servers that together hold it. It stores nothing, so it also works on a full server.
#pragma once

#include <vector>

#include "base/lifetime.h"
#include "server/requests/merged_scan.h"
#include "server/requests/read_assembly.h"
#include "server/sync/dispute_ledger.h"

namespace flowdisk {

class MergedRead {
 public:
  struct Outcome {
    /// `kOk`, `kRetryLater` or `kDisputed`.
    IoStatus status = IoStatus::kRetryLater;
    /// Of a read. Empty if every sector is a hole.
    Buffer data;
    /// Of a block status: the visible extents before the plain `scan_end`. A disputed one is
    /// `kData`.
    ExtentList extents;
    uint64_t scan_end = 0;
  };

  /// This server must be able to serve reads of the group, with other servers. `on_done` may
  /// destroy this object.
  MergedRead(const ServerContext& context, PeerLinks& links, const IoRequest& request,
             LayerSpans spans, Time arrival_time, Callback<void(Outcome)> on_done);

 private:
  const pb::Group& get_group() const;
  /// Scans the first of `spans_` on `servers`.
  void scan_span(std::vector<ServerId> servers, MergedScanCallback on_done);
  void scan_next_span();
  void handle_scan(std::vector<NewestExtent> extents);
  /// Returns true if a read would see a sector of `disputed_ranges_`.
  bool is_dispute_visible() const;
  /// Removes `disputed_ranges_` from `span_extents_`, adds those parts of `replacements`, and
  /// finishes the span.
  void replace_disputed_extents(const std::vector<NewestExtent>& replacements);
  void finish_span();
  void read_parts();
  /// `location.range` is layered.
  void read_part(ServerId server, const StoredRange& location);
  void handle_part(ByteRange range, const Result<Buffer>& data);
  void finish(IoStatus status);

  const ServerContext context_;
  PeerLinks& links_;
  const IoRequest request_;
  const Time arrival_time_;
  Callback<void(Outcome)> on_done_;
  DisputeLedger ledger_{context_.store, request_.group};
  /// Those that are not in `overlay_` yet.
  LayerSpans spans_;
  /// Plain. A block status shortens it to what every scan has covered.
  ByteRange range_;
  LayerOverlay overlay_{range_};
  /// These two are of the first span, and ascend.
  std::vector<NewestExtent> span_extents_;
  std::vector<ByteRange> disputed_ranges_;
  /// The extents that `overlay_` has got, with their servers.
  std::vector<NewestExtent> sources_;
  ReadAssembly assembly_{range_};
  size_t pending_count_ = 0;
  Outcome outcome_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
