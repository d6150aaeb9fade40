// The servers that keep the ledger of an aggregated policy: the members of one placement group.
#pragma once

#include <algorithm>
#include <string_view>

#include "base/checksum.h"
#include "placement/cluster_map.h"

namespace flowdisk {

inline GroupId select_ledger_group(const pb::ClusterMap& map, std::string_view ledger_token) {
  return compute_crc32c(std::as_bytes(std::span(ledger_token))) % map.groups_size();
}

/// Returns the map epoch since which the present process of `member` has been in its group.
inline Epoch get_process_join_epoch(const pb::Member& member) {
  return std::max(member.join_epoch(), member.restart_epoch());
}

/// Returns the member with the longest history, which grants the tokens. `group` has a member.
inline const pb::Member& select_ledger_primary(const pb::Group& group) {
  return *std::ranges::min_element(group.members(), {}, [](const pb::Member& member) {
    return std::pair(get_process_join_epoch(member), member.server());
  });
}

}  // namespace flowdisk
