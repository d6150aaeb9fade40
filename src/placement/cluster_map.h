// Creation, validation and queries of the cluster map.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/types.h"
#include "protocol/cluster_map.pb.h"

namespace flowdisk {

/// The format until the upgrade from 0.2.1 is finalized.
inline constexpr uint32_t kFirstMapFormatVersion = 1;
/// Release 0.2.1 refuses this format, so none of its nodes takes part in a finalized pool. See
/// journal/missed-finalization.md.
inline constexpr uint32_t kMapFormatVersion = 2;
inline constexpr size_t kMaxServerCount = 1024;
/// Each server saves the serialized map as the label of its store.
inline constexpr size_t kMaxMapBytes = kMiB;
inline constexpr size_t kMaxPathCount = 2;

/// A server as the configuration describes it.
struct ServerDescription {
  std::string name;
  /// One "host:port" per network; one or two.
  std::vector<std::string> addresses;
  /// Optional. Machines are separated without it (placement/machines.h).
  std::string failure_domain;
};

/// Fixed when the pool is created.
struct PoolLayout {
  uint32_t group_count = 480;
  uint32_t stripe_bytes = 64 * kKiB;
};

/// Requires two or more servers. A server's index in `servers` is its `ServerId`.
Result<pb::ClusterMap> create_cluster_map(uint64_t pool_id, PoolLayout layout,
                                          const std::vector<ServerDescription>& servers);

/// Appends an entry for `server`, marked down.
Result<> append_server(pb::ClusterMap& map, const ServerDescription& server);

/// Fails if failovers and moves could take `map` beyond `kMaxMapBytes`.
Result<> check_map_headroom(const pb::ClusterMap& map);

/// Checks the format version, the size and every index, so that the other functions need not.
Result<> validate_cluster_map(const pb::ClusterMap& map);
/// Checks that every server and group index of `previous` is valid in `next`.
Result<> validate_map_change(const pb::ClusterMap& previous, const pb::ClusterMap& next);
Result<pb::ClusterMap> parse_cluster_map(std::string_view serialized);
/// Never lowers the pool version. Also sets the format version that belongs to it.
void raise_pool_version(pb::ClusterMap& map, uint32_t pool_version);

/// Indexed by server, so removed servers are included.
std::vector<ServerDescription> describe_servers(const pb::ClusterMap& map);
/// Returns a value that changes when the server goes up or down, or restarts.
inline std::pair<bool, uint64_t> get_process_state(const pb::ServerEntry& entry) {
  return {entry.is_up(), entry.incarnation()};
}
/// Returns false for a new pool. A manager also creates one after the loss of etcd's data, while
/// the other nodes still serve the real pool.
bool has_joined_server(const pb::ClusterMap& map);
/// Ignores removed servers.
bool has_down_server(const pb::ClusterMap& map);
/// Ignores removed servers.
std::optional<ServerId> find_server(const pb::ClusterMap& map, std::string_view name);
/// Returns null if `server` is not a member.
const pb::Member* find_member(const pb::Group& group, ServerId server);
/// Counts the complete members whose server is up.
int count_live_copies(const pb::ClusterMap& map, const pb::Group& group);

/// Returns true for a member that holds every acknowledged write unless it was rolled back.
inline bool is_full_copy(const pb::Member& member) {
  return member.state() != pb::Member::BACKFILLING;
}
bool has_live_full_copy(const pb::ClusterMap& map, const pb::Group& group);
bool is_home_server(const pb::Group& group, ServerId server);
/// Returns true if `server` is a member that stays once the group's planned move has ended.
bool is_staying_member(const pb::ClusterMap& map, const pb::Group& group, ServerId server);
/// Returns the member that holds every write acknowledged since the former member left, or null.
const pb::Member* find_successor(const pb::Group& group);

struct GroupSummary {
  /// Groups with fewer than two live complete members, the unavailable ones included.
  uint32_t degraded_count = 0;
  /// Groups that cannot serve both reads and writes.
  uint32_t unavailable_count = 0;
  /// Groups with two live complete members and a planned move in progress.
  uint32_t moving_count = 0;
};

GroupSummary summarize_groups(const pb::ClusterMap& map);
uint32_t count_memberships(const pb::ClusterMap& map, ServerId server);

}  // namespace flowdisk
