// A store is *unchecked* if its group relies on it without a comparison with the other copy of its
// last writes, which a rollback may have removed. The map then lists the *uncompared* servers, one
// of which has each of those writes. See journal/STALE-23-replay-log-losses.md.
#pragma once

#include <span>

#include "placement/cluster_map.h"

namespace flowdisk {

/// Records that `group` now relies on the stores of `sources` alone.
void mark_unchecked_stores(const pb::ClusterMap& map, pb::Group& group,
                           std::span<const ServerId> sources);
bool is_uncompared(const pb::Group& group, ServerId server);
void drop_uncompared_server(pb::Group& group, ServerId server);
/// Drops the uncompared servers that have been removed, or promoted: a member offers its writes
/// before that.
void update_uncompared_servers(const pb::ClusterMap& map, pb::Group& group);
/// Returns true if `group` may serve reads without a write that another server can still restore.
bool may_read_unchecked_store(const pb::Group& group);
/// Records that the store of `server` can restore no write any more. `map` has the next epoch.
void record_lost_copy(pb::ClusterMap& map, ServerId server);
/// Gives up the writes that only the lost stores of the servers with `name` had, removed ones too.
/// Returns false if there is no such store.
bool accept_lost_copies(pb::ClusterMap& map, std::string_view name);
/// Returns true if no server is left that could still restore a write to a rolled-back store.
bool are_all_copies_compared(const pb::ClusterMap& map);

}  // namespace flowdisk
