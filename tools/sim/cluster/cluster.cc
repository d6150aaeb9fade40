// The nodes of a `SimCluster`.
#include "sim/cluster/cluster.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "manager/catalog/catalog_keys.h"
#include "protocol/catalog.pb.h"
#include "protocol/metadata_keys.h"

namespace flowdisk::sim {
namespace {

std::vector<NodeAddress> list_addresses(std::string_view role, uint32_t count) {
  std::vector<NodeAddress> addresses;
  for (uint32_t index = 0; index < count; ++index) {
    const std::string name = fmt::format("{}-{}", role, index);
    addresses.push_back({name, name + ":7000"});
  }
  return addresses;
}

ServerDescription describe_server(size_t index, size_t servers_per_machine) {
  const size_t slot = index % servers_per_machine;
  const auto format_address = [&](size_t path) {
    return fmt::format("server-{}:{}", index - slot, 7000 + 2 * slot + path);
  };
  return {fmt::format("server-{}", index), {format_address(0), format_address(1)}};
}

/// For example "@7 0C 2B former 1": the group epoch, then each member's server and state.
std::string describe_group(const pb::ClusterMap& map, const pb::Group& group) {
  std::string text = fmt::format("@{}", group.epoch());
  for (const pb::Member& member : group.members()) {
    text += fmt::format(" {}{}{}", member.server(), pb::Member::State_Name(member.state()).front(),
                        map.servers(member.server()).is_up() ? "" : "(down)");
  }
  if (group.has_former_member()) {
    text += fmt::format(" former {}", group.former_member().server());
  }
  for (const pb::Holding& holding : group.holdings()) {
    text += fmt::format(" {}:{}-{}", holding.server(), holding.from_epoch(), holding.until_epoch());
  }
  if (group.has_merge()) {
    text += fmt::format(" merge {} arbiters {}", fmt::join(group.merge().servers(), "+"),
                        fmt::join(group.merge().arbiters(), "+"));
  }
  return text;
}

}  // namespace

SimCluster::SimCluster(ClusterOptions options)
    : options_(std::move(options)),
      simulation_(options_.seed),
      network_(simulation_, options_.network),
      metadata_(simulation_, options_.metadata, &network_),
      client_network_(network_.attach(client_process_, {})) {
  metadata_.set_commit_observer([this](const MetadataTransaction& transaction) {
    for (const auto& mutation : transaction.mutations) {
      if (mutation.key == kMapKey && mutation.value) {
        adopt_map(*mutation.value);
      }
    }
  });
  create_nodes();
  const bool is_ready = wait_until([this] {
    return is_fully_replicated() && call_api("GET", "/v1/status").body["ready"] == true;
  });
  FLOWDISK_CHECK(is_ready);
}

SimCluster::~SimCluster() {
  for (const auto& node : nodes_) {
    node->crash();
  }
}

void SimCluster::adopt_map(std::string_view serialized) {
  const pb::ClusterMap previous = std::exchange(map_, parse_cluster_map(serialized).value());
  if (spdlog::should_log(spdlog::level::info)) {
    std::string changes;
    for (int index = 0; index < map_.groups_size(); ++index) {
      if (map_.groups(index).revision() == map_.epoch()) {
        changes += fmt::format(" [{}{}]", index, describe_group(map_, map_.groups(index)));
      }
    }
    spdlog::info("map {} is committed:{}", map_.epoch(), changes);
  }
  holder_monitor_.check_map(map_);
  if (on_map_change) {
    on_map_change(previous);
  }
}

template <typename NodeType, typename... Arguments>
NodeType& SimCluster::create_node(std::vector<NodeType*>& role_nodes, Arguments&&... arguments) {
  auto node = std::make_unique<NodeType>(Environment{simulation_, network_, metadata_},
                                         std::forward<Arguments>(arguments)...);
  Random& random = simulation_.get_random();
  node->clock = {.offset = random.generate_duration({0s, 1000s}),
                 .drift = options_.max_clock_drift * (2 * random.generate_fraction() - 1)};
  node->start();
  role_nodes.push_back(node.get());
  nodes_.push_back(std::move(node));
  return *role_nodes.back();
}

void SimCluster::create_nodes() {
  const auto managers = list_addresses("manager", options_.manager_count);
  const auto coordinators = list_addresses("coordinator", options_.coordinator_count);
  const auto hosts = list_addresses("host", options_.host_count);
  ManagerConfig config = options_.manager;
  config.layout = options_.layout;
  config.initial_secret = std::string(32, 's');
  for (size_t index = 0; index < options_.server_count; ++index) {
    config.servers.push_back(describe_server(index, options_.servers_per_machine));
  }
  std::ranges::transform(hosts, std::back_inserter(config.host_names), &NodeAddress::name);
  std::ranges::transform(coordinators, std::back_inserter(config.coordinator_names),
                         &NodeAddress::name);
  if (options_.pool_version != kCurrentPoolVersion) {
    pb::ClusterMap map = create_cluster_map(1, config.layout, config.servers).value();
    map.clear_pool_version();
    raise_pool_version(map, options_.pool_version);
    pb::LeaderRecord leader;
    leader.set_format_version(kCatalogFormatVersion);
    FLOWDISK_CHECK(metadata_.commit_now(
        {.mutations = {{std::string(kMapKey), map.SerializeAsString()},
                       {std::string(kSecretKey), config.initial_secret},
                       {std::string(kLeaderKey), leader.SerializeAsString()}}}));
  }
  for (const auto& [name, address] : managers) {
    config.name = name;
    config.listen_address = address;
    config.api_url = fmt::format("https://{}:7443", name);
    create_node(managers_, Identity{Role::kManager, name}, config);
  }
  for (const ServerDescription& server : config.servers) {
    create_server(server);
  }
  for (const auto& [name, address] : coordinators) {
    create_node(coordinators_, Identity{Role::kCoordinator, name},
                CoordinatorConfig{
                    .listen_address = address, .servers = config.servers, .managers = managers});
  }
  for (const NodeAddress& host : hosts) {
    create_node(hosts_, Identity{Role::kHost, host.name},
                HostConfig{.name = host.name,
                           .socket_directory = "/run/" + host.name,
                           .managers = managers,
                           .servers = config.servers,
                           .coordinators = coordinators,
                           .is_process_running = [this](const std::string& process) {
                             return client_processes_.is_running(process);
                           }});
  }
}

ServerNode& SimCluster::create_server(const ServerDescription& description) {
  ServerConfig config = options_.server;
  config.name = description.name;
  config.listen_addresses = description.addresses;
  config.managers = list_addresses("manager", options_.manager_count);
  plan_.capacity += config.device_model ? config.device_model->units_per_second : 0;
  ServerNode& server = create_node(servers_, config, options_.device_bytes, options_.device);
  server.device.set_durable_page_observer([this, id = servers_.size() - 1](ByteSpan page) {
    durability_monitor_.record_durable_page(servers_[id]->device, page);
    holder_monitor_.record_durable_page(id, page);
  });
  return server;
}

ServerNode& SimCluster::add_server(Duration timeout) {
  const ServerDescription description =
      describe_server(servers_.size(), options_.servers_per_machine);
  call_api("POST", "/v1/servers",
           {{"name", description.name}, {"addresses", description.addresses}}, timeout);
  return create_server(description);
}

ManagerNode* SimCluster::find_leader() {
  const auto leader = std::ranges::find_if(managers_, [](const ManagerNode* manager) {
    return manager->is_running() && !manager->is_paused() && manager->get_role().is_leader();
  });
  return leader != managers_.end() ? *leader : nullptr;
}

bool SimCluster::wait_until(absl::FunctionRef<bool()> predicate, Duration timeout) {
  const Time deadline = simulation_.now() + timeout;
  while (!predicate()) {
    if (simulation_.now() >= deadline) {
      return false;
    }
    run_for(10ms);
  }
  return true;
}

check::Period SimCluster::run_period(Duration duration) {
  const double start = get_seconds();
  run_for(duration);
  return {start, get_seconds()};
}

void SimCluster::cut_direct_paths(size_t host, std::optional<uint32_t> path) {
  for (uint32_t index = 0; index < kMaxPathCount; ++index) {
    if (path.value_or(index) == index) {
      network_.block_both_ways({.source = get_host(host).get_name(), .path = index});
    }
  }
}

std::vector<LinkFilter> SimCluster::list_outgoing_links(
    const std::vector<std::string>& machines) const {
  std::vector<LinkFilter> links;
  for (const std::string& machine : machines) {
    links.push_back({machine, SimMetadata::kMachine});
    for (const auto& node : nodes_) {
      if (std::ranges::count(machines, node->get_name()) == 0) {
        links.push_back({machine, node->get_name()});
      }
    }
  }
  return links;
}

void SimCluster::isolate_machines(const std::vector<std::string>& machines) {
  for (const LinkFilter& link : list_outgoing_links(machines)) {
    network_.block_both_ways(link);
  }
}

bool SimCluster::is_fully_replicated() const {
  const auto is_serving = [this](const pb::Member& member) {
    return servers_.at(member.server())->is_serving();
  };
  return map_.epoch() > 0 && std::ranges::all_of(map_.groups(), [&](const pb::Group& group) {
           return group.members_size() == 2 && count_live_copies(map_, group) == 2 &&
                  std::ranges::all_of(group.members(), is_serving);
         });
}

}  // namespace flowdisk::sim
