#include "cli/cluster_up.h"

#include <fmt/format.h>

#include "base/polling.h"
#include "cli/generation.h"
#include "cli/output.h"
#include "config/failure.h"
#include "launcher/local_cluster.h"

namespace flowdisk {
namespace {

/// After this time, a pool that serves I/O while it still rebuilds counts as started.
constexpr Duration kRedundancyTimeout = 20s;
constexpr Duration kServiceTimeout = 100s;

struct ShapeOption {
  const char* name;
  const char* description;
  uint64_t ClusterShape::* field;
  uint64_t minimum;
  uint64_t maximum;
  bool is_size = false;

  std::string format_field(const ClusterShape& shape) const {
    return is_size ? format_size(shape.*field) : std::to_string(shape.*field);
  }
};

constexpr ShapeOption kShapeOptions[] = {
    {"--servers", "Storage servers", &ClusterShape::server_count, 2, 256},
    {"--hosts", "Host agents", &ClusterShape::host_count, 0, 1000},
    {"--coordinators", "Coordinators", &ClusterShape::coordinator_count, 0, 64},
    {"--managers", "Policy managers", &ClusterShape::manager_count, 1, 9},
    {"--etcd", "etcd members", &ClusterShape::etcd_count, 1, 9},
    {"--server-iops", "Units/s of each simulated device; 0 turns the model off",
     &ClusterShape::server_iops, 0, 100'000'000},
    {"--server-size", "Size of each server's file", &ClusterShape::server_bytes, kMinDeviceBytes,
     kMaxDeviceBytes, true},
    {"--read-latency-us", "Read latency of the model", &ClusterShape::read_latency_us, 0,
     1'000'000},
    {"--write-latency-us", "Write latency of the model", &ClusterShape::write_latency_us, 0,
     1'000'000},
    {"--failure-domains", "Failure domains; 0 gives one per server",
     &ClusterShape::failure_domain_count, 0, 256},
};

/// Options that are given must agree with `existing`, if there is one.
ClusterShape read_shape(const Arguments& arguments, const std::optional<ClusterShape>& existing) {
  ClusterShape shape;
  for (const ShapeOption& option : kShapeOptions) {
    if (!arguments.contains(option.name)) {
      continue;
    }
    shape.*option.field = option.is_size
                              ? arguments.get_size(option.name, option.minimum, option.maximum)
                              : arguments.get_integer(option.name, option.minimum, option.maximum);
    if (existing && (*existing).*option.field != shape.*option.field) {
      arguments.fail(option.name,
                     "the cluster in --dir was created with " + option.format_field(*existing));
    }
  }
  shape.settings = arguments.get_strings("--set");
  if (arguments.contains("--plaintext")) {
    shape.settings.emplace_back("plaintext_data=true");
  }
  if (existing && !shape.settings.empty() && shape.settings != existing->settings) {
    throw Failure("--set '{}': the cluster in --dir has other settings; edit its cluster.toml",
                  fmt::join(shape.settings, " "));
  }
  return shape;
}

void wait_until_serving(const LocalCluster& cluster, std::span<const LocalNode> nodes) {
  ApiClient client(load_client_config(cluster.get_directory().get_client_file()), 0s);
  const Time redundancy_deadline = std::chrono::steady_clock::now() + kRedundancyTimeout;
  std::string last_problem;
  const auto is_serving = [&] {
    std::ranges::for_each(nodes, &LocalNode::check_alive);
    const auto body = client.try_request("GET", "/v1/status");
    if (!body) {
      last_problem = body.error().message;
      return false;
    }
    const Document status = Document::parse(*body);
    last_problem = format_value(status.at("problems"));
    return status.at("ready") == true ||
           (std::chrono::steady_clock::now() > redundancy_deadline &&
            status.at("unavailable_groups") == 0 && status.at("capacity_device_iops") != 0 &&
            status.at("hosts_connected") == status.at("host_count"));
  };
  if (!poll_until(is_serving, kServiceTimeout, 50ms)) {
    throw Failure("--dir '{}': the pool did not serve I/O within {} s: {}",
                  cluster.get_directory().root.string(), kServiceTimeout / 1s, last_problem);
  }
}

void start_cluster(const Arguments& arguments) {
  const Path root = arguments.get_string("--dir");
  const bool is_resumed = LocalCluster::exists(root);
  if (is_resumed) {
    const LocalCluster existing(root);
    read_shape(arguments, existing.get_shape());
    existing.regenerate();
  } else {
    LocalCluster::create(root, read_shape(arguments, std::nullopt));
  }
  const LocalCluster cluster(root);
  const ClusterDirectory& directory = cluster.get_directory();
  std::vector<LocalNode> nodes = cluster.list_nodes();
  const bool was_down = std::ranges::none_of(
      nodes, [](const LocalNode& node) { return node.find_pid().has_value(); });
  const ClusterConfig config = load_generated_cluster(directory).value();
  std::erase_if(nodes, [&](const LocalNode& node) { return !config.find_node(node.get_name()); });
  try {
    cluster.start_nodes(nodes);
    wait_until_serving(cluster, nodes);
  } catch (const Failure&) {
    if (was_down) {
      cluster.shut_down();
    }
    if (!is_resumed) {
      cluster.erase();
    }
    throw;
  }
  generate_and_revoke(directory.get_cluster_file(), directory);
  fmt::print("The cluster is up. Set FLOWDISK_CONFIG to {}\n",
             std::filesystem::canonical(directory.get_client_file()).string());
  // A follower's page leads to the leader's.
  fmt::print("The dashboard is at {}\n",
             load_client_config(directory.get_client_file()).manager_urls.front());
}

}  // namespace

Command create_cluster_up_command() {
  Command command{
      "up", "Create or resume a cluster, and wait until it serves I/O", {}, start_cluster};
  for (const ShapeOption& option : kShapeOptions) {
    command.parameters.push_back(
        {option.name, fmt::format("{} [{}]", option.description, option.format_field({}))});
  }
  command.parameters.push_back(
      {"--plaintext", "Do not encrypt data links", Parameter::Kind::kFlag});
  command.parameters.push_back({"--set",
                                "KEY=VALUE of the cluster file, such as pool.stripe_size=128K",
                                Parameter::Kind::kList});
  return command;
}

}  // namespace flowdisk
