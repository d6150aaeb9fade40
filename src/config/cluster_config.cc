#include "config/cluster_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <bit>
#include <map>

#include "config/failure.h"
#include "config/table_reader.h"
#include "placement/leave.h"

namespace flowdisk {
namespace {

// etcd's registered ports are left to the instance that Debian's etcd package starts.
constexpr uint16_t kEtcdClientPort = 7379;
constexpr uint16_t kEtcdPeerPort = 7380;
constexpr uint16_t kServerPort = 7400;
constexpr uint16_t kCoordinatorPort = 7410;
constexpr uint16_t kManagerPort = 7420;
constexpr uint16_t kApiPort = 7443;
/// Of drive 0. The other roles' ports are below it.
constexpr uint16_t kFirstDrivePort = 7500;
constexpr uint32_t kMaxDriveNumber = 99;
/// A server then has copies of 32 groups, so that as many servers share its rebuild. See
/// journal/group-count.md.
constexpr size_t kDefaultGroupsPerServer = 16;
constexpr size_t kMaxDefaultGroupCount = 4096;

std::string get_section_name(NodeRole role) {
  return std::string(get_role_name(role)) + (role == NodeRole::kEtcd ? "" : "s");
}

/// Reads one section, which describes one node for each value of its `name` pattern, or one server
/// for each of its `drives` on each of those machines.
class SectionParser {
 public:
  SectionParser(TableReader& table, NodeRole role) : table_(table) {
    if (role == NodeRole::kServer) {
      read_drives();
    }
    const std::vector<std::string> names = expand("name", table_.get_string("name"));
    if (names.size() * drives_.size() > kMaxServerCount) {
      table_.fail("drives", fmt::format("gives {} servers; the limit is {}",
                                        names.size() * drives_.size(), kMaxServerCount));
    }
    for (const std::string& name : names) {
      for (const Drive& drive : drives_) {
        nodes_.push_back({.role = role, .name = name + "-" + drive.text, .machine_name = name});
      }
      if (drives_.empty()) {
        nodes_.push_back({.role = role, .name = name});
      }
    }
    for (const NodeEntry& node : nodes_) {
      if (const auto valid = validate_name(node.name); !valid) {
        table_.fail("name", valid.error().message);
      }
    }
  }

  bool has_drives() const { return !drives_.empty(); }

  std::vector<NodeEntry>& get_nodes() { return nodes_; }

  /// Assigns the value of `key`, or else `default_pattern`, to `field` of each node.
  template <typename Field>
  void read_field(const std::string& key, const std::string& default_pattern,
                  Field NodeEntry::* field) {
    const auto values = expand_per_node(key, table_.find_string(key).value_or(default_pattern));
    for (size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index].*field = values[index];
    }
  }

  void add_endpoints(const std::string& key, const std::string& pattern, uint16_t default_port) {
    const auto values = expand_per_node(key, pattern);
    for (size_t index = 0; index < nodes_.size(); ++index) {
      auto endpoint = parse_endpoint(values[index], default_port);
      if (!endpoint) {
        table_.fail(key, endpoint.error().message);
      }
      const uint32_t port = endpoint->port + (has_drives() ? get_drive(index).number : 0);
      if (port > UINT16_MAX) {
        table_.fail(key, fmt::format("gives '{}' the port {}", nodes_[index].name, port));
      }
      endpoint->port = port;
      nodes_[index].endpoints.push_back(*endpoint);
    }
  }

  /// Reads `address`, then `second_key`, whose default is another port on the same machine.
  void add_endpoint_pairs(uint16_t first_port, const std::string& second_key,
                          uint16_t second_port) {
    add_endpoints("address", table_.get_string("address"), first_port);
    if (const auto pattern = table_.find_string(second_key)) {
      add_endpoints(second_key, *pattern, second_port);
      return;
    }
    for (NodeEntry& node : nodes_) {
      node.endpoints.push_back({node.endpoints.front().host, second_port});
    }
  }

 private:
  struct Drive {
    /// As in the file, with any leading zeros.
    std::string text;
    uint32_t number = 0;
  };

  void read_drives() {
    const std::vector<std::string> patterns = table_.get_strings("drives");
    // One number could be meant as a count.
    if (patterns.size() == 1 && !patterns.front().contains('{')) {
      table_.fail("drives", R"(expected a pattern of the drives' numbers, such as "{0..11}")");
    }
    for (const std::string& pattern : patterns) {
      for (std::string& text : expand("drives", pattern)) {
        uint32_t number = 0;
        if (!std::ranges::all_of(text, absl::ascii_isdigit) || !absl::SimpleAtoi(text, &number) ||
            number > kMaxDriveNumber || std::ranges::count(drives_, number, &Drive::number) > 0) {
          table_.fail("drives", fmt::format(R"(expected different numbers from 0 to {}, such as )"
                                            R"("{{0..11}}", got '{}')",
                                            kMaxDriveNumber, text));
        }
        drives_.push_back({std::move(text), number});
      }
    }
  }

  const Drive& get_drive(size_t node_index) const { return drives_[node_index % drives_.size()]; }

  std::vector<std::string> expand(const std::string& key, const std::string& pattern) const {
    auto values = expand_pattern(pattern);
    if (!values) {
      table_.fail(key, values.error().message);
    }
    return std::move(*values);
  }

  std::vector<std::string> expand_per_node(const std::string& key,
                                           const std::string& pattern) const {
    const std::vector<std::string> patterns = expand(key, pattern);
    const size_t nodes_per_name = std::max<size_t>(1, drives_.size());
    if (patterns.size() != 1 && patterns.size() != nodes_.size() / nodes_per_name) {
      table_.fail(key, fmt::format("expands to {} values, but name expands to {}{}",
                                   patterns.size(), nodes_.size() / nodes_per_name,
                                   has_drives() ? "; {drive} is the drive's number" : ""));
    }
    if (!has_drives() && pattern.contains("{drive}")) {
      table_.fail(key, "{drive} requires the key drives in a [[servers]] section");
    }
    std::vector<std::string> values;
    values.reserve(nodes_.size());
    for (size_t index = 0; index < nodes_.size(); ++index) {
      values.push_back(
          absl::StrReplaceAll(patterns[index / nodes_per_name % patterns.size()],
                              {{"{name}", nodes_[index].name},
                               {"{drive}", has_drives() ? get_drive(index).text : ""}}));
    }
    return values;
  }

  TableReader& table_;
  std::vector<Drive> drives_;
  std::vector<NodeEntry> nodes_;
};

std::optional<DeviceModelConfig> parse_device_model(TableReader& server) {
  auto table = server.find_table("device_model");
  if (!table) {
    return std::nullopt;
  }
  DeviceModelConfig model;
  const auto get_latency = [&](const std::string& key, Duration default_value) {
    return 1us * table->get_integer(key, default_value / 1us, 0, 1'000'000);
  };
  model.units_per_second = table->get_number("iops", model.units_per_second, 1, 1e8);
  model.read_latency = get_latency("read_latency_us", model.read_latency);
  model.write_latency = get_latency("write_latency_us", model.write_latency);
  model.write_cost_factor = table->get_number("write_cost_factor", 1, 0.01, 100);
  table->reject_unknown_keys();
  return model;
}

void parse_servers(TableReader& table, SectionParser& section) {
  const auto addresses = table.get_strings("address");
  if (addresses.empty() || addresses.size() > kMaxPathCount) {
    table.fail("address",
               "expected one address, or an array with one address for each of two networks");
  }
  for (const std::string& pattern : addresses) {
    section.add_endpoints("address", pattern, section.has_drives() ? kFirstDrivePort : kServerPort);
  }
  section.read_field("failure_domain", "", &NodeEntry::failure_domain);
  section.read_field("device", "", &NodeEntry::device);
  const auto size = table.find_size("size", kMinDeviceBytes, kMaxDeviceBytes);
  const auto model = parse_device_model(table);
  for (NodeEntry& node : section.get_nodes()) {
    if (node.device.empty() && !size) {
      table.reject_unknown_keys();
      table.fail("device", "expected device (a block device), or size (for a file)");
    }
    // With a size, a missing device would become a file in the memory file system /dev.
    if (size && node.device.string().starts_with("/dev/") &&
        !node.device.string().starts_with("/dev/shm/")) {
      table.fail("size",
                 fmt::format("expected no size for the block device '{}'", node.device.string()));
    }
    if (node.device.empty()) {
      node.device = node.state_directory / "device";
    }
    node.device_size = size;
    node.device_model = model;
  }
}

/// Reads the keys that `root` may set for every node, and `table` for its own nodes.
void parse_inherited_keys(TableReader& root, TableReader& table, SectionParser& section) {
  section.read_field("state_directory",
                     root.find_string("state_directory").value_or("/var/lib/flowdisk/{name}"),
                     &NodeEntry::state_directory);
  section.read_field("socket_directory",
                     root.find_string("socket_directory").value_or("/run/flowdisk/{name}"),
                     &NodeEntry::socket_directory);
  const auto find_integer = [&](const std::string& key, int64_t maximum) {
    const auto inherited = root.find_integer(key, 0, maximum);
    const auto own = table.find_integer(key, 0, maximum);
    return own ? own : inherited;
  };
  for (NodeEntry& node : section.get_nodes()) {
    node.has_group_access =
        table.get_boolean("socket_group_access", root.get_boolean("socket_group_access", false));
    node.io_thread_count = find_integer("io_threads", 64);
    node.poll_microseconds = find_integer("poll_us", 100'000);
  }
}

std::vector<NodeEntry> parse_section(TableReader& root, TableReader& table, NodeRole role) {
  SectionParser section(table, role);
  parse_inherited_keys(root, table, section);
  switch (role) {
    case NodeRole::kEtcd:
      section.add_endpoint_pairs(kEtcdClientPort, "peer_address", kEtcdPeerPort);
      break;
    case NodeRole::kManager:
      section.add_endpoint_pairs(kManagerPort, "api_address", kApiPort);
      break;
    case NodeRole::kServer:
      parse_servers(table, section);
      break;
    case NodeRole::kCoordinator:
      section.add_endpoints("address", table.get_string("address"), kCoordinatorPort);
      break;
    case NodeRole::kHost:
      for (NodeEntry& node : section.get_nodes()) {
        node.has_libvirt_hook =
            table.get_boolean("libvirt_hook", root.get_boolean("libvirt_hook", false));
      }
      break;
  }
  table.reject_unknown_keys();
  return std::move(section.get_nodes());
}

void parse_pool(TableReader& table, ClusterConfig& config) {
  if (const uint32_t count = table.get_integer("group_count", 0, 1, 8192); count != 0) {
    config.layout.group_count = count;
    config.has_group_count = true;
  }
  config.layout.stripe_bytes =
      table.find_size("stripe_size", kUnitBytes, 16 * kMiB).value_or(config.layout.stripe_bytes);
  if (!std::has_single_bit(config.layout.stripe_bytes)) {
    table.fail("stripe_size", "expected a power of two");
  }
  config.read_lease =
      1ms * table.get_integer("read_lease_ms", kReadLease / 1ms, 0, kReadLease / 1ms);
  config.scrub_period = from_seconds(
      3600 * table.get_number("scrub_period_hours", config.scrub_period / 1h, 0.0001, 24 * 365));
  config.deletion_retention =
      from_seconds(3600 * table.get_number("deletion_retention_hours",
                                           config.deletion_retention / 1h, 0, 24 * 365));
  config.leave_timeout =
      from_seconds(60 * table.get_number("leave_timeout_minutes", config.leave_timeout / 1min, 0,
                                         kMaxLeaveTimeout / 1min));
  config.has_rebuild_reserve = table.get_boolean("rebuild_reserve", config.has_rebuild_reserve);
  table.reject_unknown_keys();
}

void parse_clients(TableReader& root, ClusterConfig& config) {
  config.clients = {{"admin", Role::kAdmin}, {"viewer", Role::kViewer}};
  for (TableReader& table : root.get_tables("clients")) {
    const std::string name = table.get_string("name");
    if (const auto valid = validate_name(name); !valid) {
      table.fail("name", valid.error().message);
    }
    if (std::ranges::count(config.clients, name, &ClientEntry::name) > 0) {
      table.fail("name", "another client has this name");
    }
    const std::optional<Role> role = parse_certificate_role(table.get_string("role"));
    if (role != Role::kAdmin && role != Role::kViewer && role != Role::kProvisioner) {
      table.fail("role", R"(expected "admin", "viewer" or "provisioner")");
    }
    table.reject_unknown_keys();
    config.clients.push_back({name, *role});
  }
}

void parse_nodes(TableReader& root, ClusterConfig& config) {
  std::set<std::string> names;
  std::map<std::string, std::string> address_owners;
  for (const NodeRole role : kNodeRoles) {
    for (TableReader& table : root.get_tables(get_section_name(role))) {
      for (NodeEntry& node : parse_section(root, table, role)) {
        if (!names.insert(node.name).second) {
          table.fail("name", fmt::format("two nodes are named '{}'", node.name));
        }
        for (const Endpoint& endpoint : node.endpoints) {
          const auto [owner, is_new] = address_owners.emplace(endpoint.to_string(), node.name);
          if (!is_new) {
            table.fail("address", fmt::format("'{}' listens on {}, which '{}' already uses",
                                              node.name, owner->first, owner->second));
          }
        }
        config.nodes.push_back(std::move(node));
      }
    }
  }
}

ClusterConfig parse_root(TableReader& root) {
  ClusterConfig config;
  config.is_test_cluster = root.get_boolean("test_cluster", false);
  config.is_data_plaintext = root.get_boolean("plaintext_data", false);
  config.priority_dscp = static_cast<uint8_t>(root.get_integer("priority_dscp", 0, 0, 63));
  if (auto pool = root.find_table("pool")) {
    parse_pool(*pool, config);
  }
  if (auto experiments = root.find_table("experiments")) {
    config.report_delay = 1ms * experiments->get_integer("report_delay_ms", 0, 0, 60'000);
    config.is_granting = experiments->get_boolean("grants", true);
    experiments->reject_unknown_keys();
  }
  parse_nodes(root, config);
  if (!config.has_group_count) {
    config.layout.group_count =
        std::clamp<size_t>(kDefaultGroupsPerServer * config.list_nodes(NodeRole::kServer).size(),
                           PoolLayout().group_count, kMaxDefaultGroupCount);
  }
  parse_clients(root, config);
  root.reject_unknown_keys();
  for (const auto& [role, minimum_count] :
       {std::pair{NodeRole::kEtcd, 1U}, {NodeRole::kManager, 1U}, {NodeRole::kServer, 2U}}) {
    const size_t count = config.list_nodes(role).size();
    if (count < minimum_count) {
      root.fail(get_section_name(role),
                fmt::format("expected at least {}, found {}", minimum_count, count));
    }
  }
  return config;
}

/// Nodes share a machine if their addresses have a host in common. A relative path is in the node's
/// own directory.
void check_shared_paths(const TableReader& root, const ClusterConfig& config) {
  std::map<std::pair<std::string, Path>, std::string> owners;
  for (const NodeEntry& node : config.nodes) {
    const bool is_server = node.role == NodeRole::kServer;
    const Path path = ((is_server ? node.device : node.state_directory) / "").lexically_normal();
    if (!path.is_absolute() || (!is_server && node.role != NodeRole::kEtcd)) {
      continue;
    }
    for (const Endpoint& endpoint : node.endpoints) {
      const std::string host = absl::AsciiStrToLower(endpoint.host);
      const std::string& owner = owners.emplace(std::pair(host, path), node.name).first->second;
      if (owner != node.name) {
        root.fail(get_section_name(node.role),
                  fmt::format("'{}' and '{}' both use the {} '{}' on {}", owner, node.name,
                              is_server ? "device" : "state_directory", path.parent_path().string(),
                              host));
      }
    }
  }
}

}  // namespace

std::string_view get_role_name(NodeRole role) {
  constexpr std::string_view kNames[] = {"etcd", "manager", "server", "coordinator", "host"};
  return kNames[static_cast<size_t>(role)];
}

ServerDescription NodeEntry::describe_server() const {
  ServerDescription server{.name = name, .failure_domain = failure_domain};
  for (const Endpoint& endpoint : endpoints) {
    server.addresses.push_back(endpoint.to_string());
  }
  return server;
}

const NodeEntry* ClusterConfig::find_node(std::string_view name) const {
  const auto node = std::ranges::find(nodes, name, &NodeEntry::name);
  return node == nodes.end() ? nullptr : &*node;
}

std::vector<const NodeEntry*> ClusterConfig::list_nodes(NodeRole role) const {
  std::vector<const NodeEntry*> result;
  for (const NodeEntry& node : nodes) {
    if (node.role == role) {
      result.push_back(&node);
    }
  }
  return result;
}

std::vector<NodeAddress> ClusterConfig::list_addresses(NodeRole role) const {
  std::vector<NodeAddress> addresses;
  for (const NodeEntry* node : list_nodes(role)) {
    addresses.push_back({node->name, node->endpoints.at(0).to_string()});
  }
  return addresses;
}

std::vector<ServerDescription> ClusterConfig::list_servers() const {
  std::vector<ServerDescription> servers;
  for (const NodeEntry* node : list_nodes(NodeRole::kServer)) {
    servers.push_back(node->describe_server());
  }
  return servers;
}

std::vector<std::string> ClusterConfig::list_etcd_urls() const {
  std::vector<std::string> urls;
  for (const NodeAddress& member : list_addresses(NodeRole::kEtcd)) {
    urls.push_back("https://" + member.address);
  }
  return urls;
}

ClusterConfig parse_cluster_config(std::string_view text, const Path& source_path) {
  const toml::table table = parse_toml(text, source_path);
  TableReader root(table);
  ClusterConfig config = parse_root(root);
  check_shared_paths(root, config);
  if (const auto map = create_cluster_map(1, config.layout, config.list_servers()); !map) {
    root.fail("servers", map.error().message);
  }
  return config;
}

NodeConfig load_node_config(const Path& path) {
  const toml::table table = parse_toml(read_file(path), path);
  TableReader root(table);
  const auto name = root.find_string("node");
  if (!name) {
    root.fail("node", "required key is missing; use a node.toml from 'flowdisk config generate'");
  }
  NodeConfig config{.cluster = parse_root(root),
                    .directory = std::filesystem::canonical(path).parent_path()};
  const NodeEntry* self = config.cluster.find_node(*name);
  if (self == nullptr) {
    root.fail("node", "the file describes no node with this name");
  }
  config.self = *self;
  for (Path* field :
       {&config.self.state_directory, &config.self.socket_directory, &config.self.device}) {
    if (!field->empty()) {
      *field = (config.directory / *field).lexically_normal();
    }
  }
  return config;
}

}  // namespace flowdisk
