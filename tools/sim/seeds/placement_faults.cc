#include "placement/load_shedding.h"
#include "protocol/metadata_keys.h"
#include "sim/seeds/fault_injector.h"

namespace flowdisk::sim {
namespace {

GroupRates list_unit_rates(const pb::ClusterMap& map) {
  GroupRates rates;
  for (int group = 0; group < map.groups_size(); ++group) {
    rates[group] = 1;
  }
  return rates;
}

bool commit_map(SimCluster& cluster, const std::optional<pb::ClusterMap>& map) {
  const std::string key(kMapKey);
  return map && cluster.get_metadata().find_entry(key) &&
         cluster.get_metadata().commit_now({.mutations = {{key, map->SerializeAsString()}}});
}

}  // namespace

// The guests are too light to make a server late often. No server pushes this map either, so each
// learns of it at another time.
bool FaultInjector::shed_server_groups() {
  const pb::ClusterMap& map = cluster_.get_map();
  const auto server = static_cast<ServerId>(random_.generate_below(map.servers_size()));
  std::vector<ServerWriteLoad> loads(map.servers_size(), {.rate = 1000, .capacity = 1e6});
  loads[server].capacity = loads[server].rate;
  const double kept_rate = random_.generate_fraction() * map.groups_size();
  return map.servers(server).is_up() &&
         commit_map(cluster_, shed_groups(map, server, loads, list_unit_rates(map), kept_rate)) &&
         schedule_undo(map.servers(server).name() + " sheds groups", [this, server] {
           const pb::ClusterMap& current = cluster_.get_map();
           commit_map(cluster_, restore_groups(current, server, list_unit_rates(current),
                                               current.groups_size()));
         });
}

}  // namespace flowdisk::sim
