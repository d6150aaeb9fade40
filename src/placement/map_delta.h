// Sends a map as the difference from an older one, so that a rebuild's many small changes stay
// cheap for hundreds of hosts.
#pragma once

#include "base/error.h"
#include "base/types.h"
#include "protocol/client.pb.h"

namespace flowdisk {
namespace pb {
class MapDifference;
}  // namespace pb

pb::MapReply encode_map_reply(const pb::ClusterMap& map, Epoch known_epoch);

/// Returns the whole map of `reply`. `known` is the receiver's map, or null.
Result<pb::ClusterMap> decode_map_reply(const pb::MapReply& reply, const pb::ClusterMap* known);

/// These two are for servers, whose copies must equal etcd's. `known_epoch` is below that of `map`.
pb::MapDifference encode_map_difference(const pb::ClusterMap& map, Epoch known_epoch);
Result<pb::ClusterMap> decode_map_difference(const pb::MapDifference& difference,
                                             const pb::ClusterMap& known);

}  // namespace flowdisk
