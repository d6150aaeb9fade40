// Which servers hold the writes of which group epochs. While a group has fewer than two full
// copies, the map remembers the members that have left, so that it can find two copies of every
// write.
#pragma once

#include <absl/types/span.h>

#include <limits>
#include <optional>
#include <vector>

#include "placement/cluster_map.h"

namespace flowdisk {

inline constexpr Epoch kEndlessEpoch = std::numeric_limits<Epoch>::max();

/// `server` holds every write that was acknowledged in a group epoch in [`from_epoch`,
/// `until_epoch`). `from_epoch` is 0 for a full copy, and `until_epoch` endless for a member.
struct Holding {
  ServerId server = 0;
  Epoch from_epoch = 0;
  Epoch until_epoch = kEndlessEpoch;
};

/// Includes the members.
std::vector<Holding> list_holdings(const pb::Group& group);
/// Returns the members and the former members. Each acknowledged write is on two of them, unless a
/// store was destroyed.
std::vector<ServerId> list_holders(const pb::Group& group);
bool is_holder(const pb::Group& group, ServerId server);
/// Returns few servers of `holdings` that together hold every epoch, the latest full copy first.
std::optional<std::vector<ServerId>> find_cover(const std::vector<Holding>& holdings);

/// Does nothing for a member. `map` has the next epoch, here and below.
void add_backfilling_member(const pb::ClusterMap& map, pb::Group& group, ServerId server);
/// Skips the servers that are down.
void add_backfilling_members(const pb::ClusterMap& map, pb::Group& group,
                             absl::Span<const ServerId> servers);
/// Removes a member, and remembers what it holds.
void remove_member(const pb::ClusterMap& map, pb::Group& group, ServerId server);
void remove_down_members(const pb::ClusterMap& map, pb::Group& group);
/// Forgets what `server` held in its earlier memberships.
void forget_holdings(pb::Group& group, ServerId server);
/// Lets the holdings that end at `unused_epoch` end at the group's present epoch instead.
void extend_holdings(pb::Group& group, Epoch unused_epoch);
/// Forgets the holdings whose writes are all on two other servers.
void drop_redundant_holdings(pb::Group& group);

}  // namespace flowdisk
