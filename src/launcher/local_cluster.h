// A test cluster whose nodes are processes on this machine. Its directory is the generator's output
// directory with "local.json", "logs/" and "state/" added. Everything here throws `Failure`.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "launcher/cluster_shape.h"
#include "launcher/local_node.h"

namespace flowdisk {

class LocalCluster {
 public:
  static bool exists(const Path& root);
  /// Writes the configuration and credentials. Starts nothing.
  static void create(const Path& root, const ClusterShape& shape);

  explicit LocalCluster(const Path& root);

  const ClusterDirectory& get_directory() const { return directory_; }
  /// Returns the options with which the cluster was created.
  const ClusterShape& get_shape() const { return shape_; }
  std::vector<LocalNode> list_nodes() const;
  /// Fails if a name is unknown or, with `role`, names a node of another role.
  std::vector<LocalNode> select_nodes(const std::vector<std::string>& names,
                                      std::optional<NodeRole> role = {}) const;

  /// Applies edits of the cluster file to the nodes' files.
  void regenerate() const;
  /// Starts the stopped ones among `nodes` and resumes the paused ones.
  void start_nodes(std::span<const LocalNode> nodes) const;
  /// Stops every node, clears the injected faults and removes the sockets.
  void shut_down() const;
  /// Removes the configuration and data of a stopped cluster. Keeps the logs.
  void erase() const;

 private:
  ClusterDirectory directory_;
  ClusterShape shape_;
  Path socket_root_;
};

/// Sends `signal_number` to all `nodes`, then waits until each has reached `state`.
void signal_nodes(std::span<const LocalNode> nodes, int signal_number, ProcessState state);
/// Sends SIGTERM, and SIGKILL to a process that outlasts a grace period. A server gets SIGINT
/// instead, and so requests no leave, unless `is_planned`.
void stop_nodes(std::span<const LocalNode> nodes, bool is_planned = false);

}  // namespace flowdisk
