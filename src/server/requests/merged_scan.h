// Finds the newest version of each sector on several servers that only together hold a group.
#pragma once

#include <optional>
#include <vector>

#include "server/layers/layer_overlay.h"
#include "server/membership/peer_links.h"

namespace flowdisk {

struct MergeScope {
  GroupId group = 0;
  Epoch group_epoch = 0;
  /// Members, at least one of them other than this server.
  std::vector<ServerId> servers;
  /// For the loads of this server's index.
  JobTag tag{.job_class = JobClass::kRebuild};
};

struct NewestExtent {
  /// A `kZero` extent with the default version if no server has one.
  Extent extent;
  /// This server if it has an intact copy.
  ServerId server = 0;
  /// The servers that have this version.
  size_t server_count = 0;
  /// `may_be_hidden` holds on all of them.
  bool is_hideable = false;
};

/// Adjacent extents that cover a non-empty prefix of a range. Empty if a server did not answer.
using MergedScanCallback = Callback<void(std::vector<NewestExtent>)>;

/// The local store is read in the same step as `on_done` runs, which is never inside this call.
void scan_newest_extents(const ServerContext& context, PeerLinks& links, const MergeScope& scope,
                         DiskId disk, ByteRange range, MergedScanCallback on_done);

/// The same for the plain `range` in each layer of `span`. The extents ascend by layered offset,
/// one without a version may cross layers, and the last one ends with the prefix in the last layer.
void scan_newest_layers(const ServerContext& context, PeerLinks& links, const MergeScope& scope,
                        LayerSpan span, ByteRange range, MergedScanCallback on_done);

pb::SyncRequest create_merge_scan(GroupId group, Epoch group_epoch, ExtentKey start, ExtentKey end,
                                  pb::ScanRequest::Purpose purpose);

/// Returns true unless this server can rule out that a later session has read past `extent`.
bool may_be_hidden(const ServerContext& context, GroupId group, const Extent& extent);
inline bool may_be_hidden(const pb::Extent& message) {
  return message.is_in_doubt() && !message.is_never_hidden();
}
/// Visits this server's extents from `start` on that `may_be_hidden`, until `visitor` returns
/// false. The cost is that of the server's in-doubt writes, whatever the size of `group`.
void visit_hidden_extents(const ServerContext& context, GroupId group, ExtentKey start,
                          absl::FunctionRef<bool(const Extent&)> visitor);

}  // namespace flowdisk
