#include "load/test_cluster.h"

#include <cstdlib>
#include <regex>

#include "config/failure.h"
#include "config/files.h"

namespace flowdisk::load {
namespace {

Path create_temporary_directory() {
  std::string path = std::filesystem::temp_directory_path() / "flowdisk-load-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    throw Failure("directory '{}': {}", path, describe_errno());
  }
  return path;
}

}  // namespace

TestCluster::TestCluster(Path output_directory)
    : output_directory_(std::move(output_directory)),
      directory_(create_temporary_directory()),
      administrator_(directory_ / "client.toml") {
  // With a session for each node, all generator threads together would get the CPU share of one.
  setenv("FLOWDISK_SHARE_SESSION", "1", /*replace=*/1);
}

TestCluster::~TestCluster() {
  using std::filesystem::copy_options;
  try {
    if (std::filesystem::exists(directory_ / "logs")) {
      control_nodes("down");
      if (!output_directory_.empty()) {
        std::filesystem::copy(directory_ / "logs", output_directory_ / "logs",
                              copy_options::recursive | copy_options::overwrite_existing);
      }
    }
    std::filesystem::remove_all(directory_);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "flowdisk-load: cluster '%s': %s\n", directory_.c_str(), error.what());
  }
}

void TestCluster::start_cluster(const ClusterShape& shape) const {
  Arguments arguments = {fmt::format("--servers={}", shape.server_count),
                         fmt::format("--hosts={}", shape.host_count),
                         fmt::format("--coordinators={}", shape.coordinator_count),
                         fmt::format("--managers={}", shape.manager_count),
                         fmt::format("--etcd={}", shape.etcd_count),
                         fmt::format("--server-iops={}", shape.server_iops),
                         fmt::format("--server-size={}", shape.server_size_bytes)};
  arguments.insert(arguments.end(), shape.options.begin(), shape.options.end());
  control_nodes("up", arguments);
  if (shape.has_separate_machines) {
    assign_server_addresses(shape.list_nodes("server"));
  }
}

// `cluster up` puts all nodes on one loopback address, also in the releases.
void TestCluster::assign_server_addresses(const Arguments& servers) const {
  const Path path = directory_ / "cluster.toml";
  std::string text = read_file(path);
  for (size_t index = 0; index < servers.size(); ++index) {
    const std::regex addresses(
        fmt::format(R"(("{}"\naddress = \["[.\d]+)\.\d+(:\d+", "[.\d]+)\.\d+)", servers[index]));
    text = std::regex_replace(text, addresses, fmt::format("$1.{0}$2.{0}", index % 254 + 1));
  }
  write_private_file(path, text);
  run_flowdisk({"config", "generate", path, "--output", directory_});
  control_nodes("kill", servers);
  for (const std::string& server : servers) {
    administrator_.run_command({"server", "update", server});
  }
  control_nodes("down");
  control_nodes("up");
}

std::string TestCluster::control_nodes(const std::string& action,
                                       const Arguments& arguments) const {
  Arguments command = {"cluster", action, "--dir", directory_};
  command.insert(command.end(), arguments.begin(), arguments.end());
  return run_flowdisk(command);
}

void TestCluster::restore_control_plane() const {
  std::map<std::string, Arguments> nodes_by_action;
  for (const Json& node : Json::parse(control_nodes("ps", {"--json"}))) {
    if ((node.at("role") == "manager" || node.at("role") == "etcd") &&
        node.at("state") != "running") {
      nodes_by_action[node.at("state") == "paused" ? "resume" : "start"].push_back(node.at("name"));
    }
  }
  for (const auto& [action, nodes] : nodes_by_action) {
    control_nodes(action, nodes);
  }
}

}  // namespace flowdisk::load
