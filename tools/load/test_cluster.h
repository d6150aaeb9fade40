// A local cluster in a temporary directory, for the duration of one scenario.
#pragma once

#include "load/flowdisk_command.h"

namespace flowdisk::load {

class TestCluster {
 public:
  /// The destructor stops the cluster, copies its logs to `output_directory` unless that is empty,
  /// and removes the cluster's directory.
  explicit TestCluster(Path output_directory);
  TestCluster(const TestCluster&) = delete;
  ~TestCluster();

  void start_cluster(const ClusterShape& shape) const;
  /// Runs `flowdisk cluster ACTION`. Thread-safe.
  std::string control_nodes(const std::string& action, const Arguments& arguments = {}) const;
  /// Starts or resumes every manager and etcd member that does not run.
  void restore_control_plane() const;
  const Administrator& get_administrator() const { return administrator_; }

 private:
  void assign_server_addresses(const Arguments& servers) const;

  Path output_directory_;
  Path directory_;
  Administrator administrator_;
};

}  // namespace flowdisk::load
