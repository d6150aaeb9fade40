#include "load/cluster_shape.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/types.h"
#include "config/table_reader.h"
#include "config/values.h"

namespace flowdisk::load {

ClusterShape read_cluster(TableReader& root) {
  std::optional<TableReader> table = root.find_table("cluster");
  if (!table) {
    root.fail("cluster", "expected a table");
  }
  ClusterShape cluster{
      .server_count = table->get_integer("servers", 4, 2, 1000),
      .host_count = table->get_integer("hosts", 2, 1, 10'000),
      .coordinator_count = table->get_integer("coordinators", 2, 0, 1000),
      .manager_count = table->get_integer("managers", 3, 1, 9),
      .etcd_count = table->get_integer("etcd", 3, 1, 9),
      .server_iops = table->get_integer("server_iops", 10'000, 0, 100'000'000),
      .server_size_bytes = table->find_size("server_size", kMiB, kMaxDiskBytes).value_or(kGiB),
      .options = table->get_strings("options"),
      .has_separate_machines = table->get_boolean("separate_machines", false)};
  cluster.pinning = {read_node_names(*table, "pinned_nodes", cluster, ""),
                     table->get_integer("pinned_cores", 1, 1, 1000)};
  for (const std::string& node : cluster.pinning.nodes) {
    if (node == kLeadingManager || node == kBusiestCoordinator) {
      table->fail("pinned_nodes", fmt::format("expected a fixed node, found '{}'", node));
    }
  }
  table->reject_unknown_keys();
  return cluster;
}

std::vector<std::string> ClusterShape::list_nodes(std::string_view role) const {
  const std::pair<std::string_view, int64_t> counts[] = {{"etcd", etcd_count},
                                                         {"server", server_count},
                                                         {"coordinator", coordinator_count},
                                                         {"manager", manager_count},
                                                         {"host", host_count}};
  std::vector<std::string> nodes;
  for (const auto& [name, count] : counts) {
    for (int64_t index = 0; index < count && (role == name || role == "all"); ++index) {
      nodes.push_back(fmt::format("{}-{}", name, index));
    }
  }
  return nodes;
}

std::vector<std::string> read_node_names(TableReader& table, const std::string& key,
                                         const ClusterShape& cluster,
                                         std::string_view required_role) {
  const std::vector<std::string> all_nodes = cluster.list_nodes("all");
  std::vector<std::string> nodes;
  for (const std::string& pattern : table.get_strings(key)) {
    Result<std::vector<std::string>> names = cluster.list_nodes(pattern);
    if (names->empty()) {
      names = expand_pattern(pattern);
    }
    if (!names) {
      table.fail(key, names.error().message);
    }
    for (const std::string& name : *names) {
      if (std::ranges::count(all_nodes, name) == 0 && name != kLeadingManager &&
          name != kBusiestCoordinator) {
        table.fail(key, fmt::format("the cluster has no node '{}'", name));
      }
      if (!name.starts_with(required_role)) {
        table.fail(key, fmt::format("expected a {}, found '{}'", required_role, name));
      }
      nodes.push_back(name);
    }
  }
  return nodes;
}

}  // namespace flowdisk::load
