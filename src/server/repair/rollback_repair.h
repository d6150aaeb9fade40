// Undoes a rollback that no recorded position has revealed. The store then counts as complete
// although it lacks acknowledged writes. A server that returns with one of them *offers* it.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "server/repair/late_write_relay.h"
#include "server/sync/range_copier.h"

namespace flowdisk {

/// Makes status name `disk`, of which this server's full copy has lacked an acknowledged write.
void report_rollback(const ServerContext& context, GroupId group, DiskId disk);

/// Makes an event name the disk if this server, as an uncompared one, gives up `local` for the
/// older state `complete`. That write in doubt may have been acknowledged before a rollback.
void report_discarded_write(const ServerContext& context, GroupId group, const Extent& complete,
                            const Extent& local);

/// Returns the confirmed versions in this store that a complete member cannot lack, if `complete`
/// is its state of that range, unless it was rolled back. With layers, it may also have omitted or
/// collected them, which it decides at the offer. An uncompared server adds the writes in doubt of
/// the disk's latest session, which may still take effect.
std::vector<Extent> list_rolled_back_versions(const ServerContext& context, GroupId group,
                                              const Extent& complete);

/// Returns the writes in doubt of earlier sessions that this server, as an uncompared one, would
/// replace with `complete`. See replication/late_write_filter.h.
std::vector<Extent> list_late_writes(const ServerContext& context, GroupId group,
                                     const Extent& complete);
bool is_late_write(const ServerContext& context, const Extent& write);

/// Returns true if `complete` would replace such a version, as `local` or beneath it.
bool replaces_confirmed_version(const ServerContext& context, GroupId group, Extent complete,
                                const Extent& local);

pb::SyncRequest create_offer_request(const CopySource& receiver, std::span<const Extent> extents);

class RollbackRepair {
 public:
  RollbackRepair(const ServerContext& context, PeerLinks& links);

  void handle_map() { relay_.handle_map(); }

 private:
  /// Pinned in all layers. Starts to copy `offered` from `sender`. Returns true if the store lacks
  /// a part of it, and the sender must repeat the offer.
  bool handle_offer(ServerId sender, const pb::GroupEpoch& group, const Extent& offered);
  /// Returns true if the store lacks a part of `offered`.
  bool check_extent(GroupId group, const Extent& offered);
  void start_copy(const CopySource& source, const Extent& offered);
  void report_restored_write(const StoredRange& location);

  const ServerContext context_;
  PeerLinks& links_;
  LateWriteRelay relay_{context_, links_};
  std::map<StoredRange, std::unique_ptr<RangeCopier>> copiers_;
};

}  // namespace flowdisk
