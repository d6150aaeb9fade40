// Sends a map as the difference from an older one, so that a rebuild's many small changes stay
// cheap for hundreds of hosts.
#pragma once

#include "base/error.h"
#include "base/types.h"
#include "protocol/client.pb.h"

namespace flowdisk {

pb::MapReply encode_map_reply(const pb::ClusterMap& map, Epoch known_epoch);

/// Returns the whole map of `reply`. `known` is the receiver's map, or null.
Result<pb::ClusterMap> decode_map_reply(const pb::MapReply& reply, const pb::ClusterMap* known);

}  // namespace flowdisk
