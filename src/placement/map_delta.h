// Sends a map as the difference from an older one, so that a rebuild's many small changes stay
// cheap for hundreds of hosts.
#pragma once

#include <deque>
#include <vector>

#include "base/error.h"
#include "base/types.h"
#include "protocol/client.pb.h"

namespace flowdisk {

/// When each server's entry has changed, among the maps that one process has held. Unlike a group,
/// an entry has no revision.
class ServerRevisions {
 public:
  /// `previous` is the map of the preceding call, or null.
  void record_map(const pb::ClusterMap* previous, const pb::ClusterMap& map);
  /// Returns true if the entry in the latest map is known to equal that in the map of `epoch`.
  bool is_unchanged(ServerId server, Epoch epoch) const;

 private:
  std::vector<Epoch> revisions_;
  /// The latest ones, ascending. An entry may have had any value in the epochs between them.
  std::deque<Epoch> held_epochs_;
};

/// With `revisions`, the reply omits the servers that have not changed either.
pb::MapReply encode_map_reply(const pb::ClusterMap& map, Epoch known_epoch,
                              const ServerRevisions* revisions = nullptr);

/// Returns true if `reply`, which has a `base_epoch`, is a difference from `known`.
bool can_apply_difference(const pb::MapReply& reply, const pb::ClusterMap* known);
/// Validates the difference `reply`, and returns its map without the groups. `known` keeps its
/// value. Requires `can_apply_difference`.
Result<pb::ClusterMap> decode_difference(const pb::MapReply& reply, pb::ClusterMap& known);
/// Completes the result `next` of `decode_difference`. The groups move out of `known`, because a
/// copy of thousands would stop the event loop for milliseconds.
void take_groups(const pb::MapReply& reply, pb::ClusterMap& known, pb::ClusterMap& next);

/// Returns the whole map of `reply`. `known` is the receiver's map, or null. After a success, it
/// may have lost its groups.
Result<pb::ClusterMap> decode_map_reply(const pb::MapReply& reply, pb::ClusterMap* known);

}  // namespace flowdisk
