// A virtual disk as its VMs see it: clients, workloads and their common history.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/layers.h"
#include "sim/cluster/workload.h"

namespace flowdisk::sim {

class SimDisk {
 public:
  SimDisk(ClientEnvironment environment, const check::DiskInfo& info, DiskId id,
          uint64_t size_bytes)
      : environment_(environment),
        id_(id),
        size_bytes_(size_bytes),
        history_(environment.process.get_simulation(), info) {}

  /// Adds the client of a new attachment. Earlier clients and their workloads continue.
  DiskClient& connect_client(const std::string& host, const std::string& socket_path);
  /// Adds a client that only reads, and that `get_client` does not return.
  DiskClient& connect_reader(const std::string& socket_path);
  /// Replaces the client, which must be idle, with one on the vhost-user socket. Later attachments
  /// use that front end too.
  void use_vhost_user();
  /// Closes every client whose socket is in `socket_directory`.
  void close_clients(const std::string& socket_directory);
  bool has_client() const { return !clients_.empty(); }
  /// Returns the client of the latest attachment.
  DiskClient& get_client() const { return *clients_.at(clients_.size() - 1); }
  /// Returns the client whose requests have `check::Request::owner`.
  const DiskClient& get_client(uint16_t owner) const { return *clients_.at(owner); }

  /// Adds a workload to `get_client()`, whose queue depth becomes the sum over its workloads.
  Workload& start_workload(WorkloadOptions options);
  /// Ends every workload and cancels the requests that wait in the clients.
  void stop_workloads();

  /// These run the simulation until `range` is transferred. They return false on an error, or if
  /// a request takes longer than `timeout`. The history's check verifies the data.
  bool write_range(ByteRange range, Duration timeout = 30s);
  bool read_range(ByteRange range, Duration timeout = 30s);

  /// `period` is in the seconds of `SimCluster::get_seconds`.
  Measurement measure_period(check::Period period) const { return history_.measure_period(period); }

  const std::string& get_name() const { return history_.record.info.name; }
  DiskId get_id() const { return id_; }
  DiskId get_placement_seed() const { return ancestors.empty() ? id_ : ancestors.back().disk; }
  uint64_t get_size() const { return size_bytes_; }
  /// The checks use the rates in `record.info`. Update them after a policy change.
  DiskHistory& get_history() { return history_; }
  const DiskHistory& get_history() const { return history_; }
  /// Returns the record up to now.
  const check::DiskRecord& get_record();

  /// Of a clone, nearest first.
  std::vector<DiskLayer> ancestors;

 private:
  bool transfer_range(check::RequestType type, ByteRange range, Duration timeout);

  ClientEnvironment environment_;
  DiskId id_;
  uint64_t size_bytes_;
  DiskHistory history_;
  std::vector<std::unique_ptr<DiskClient>> clients_;
  std::vector<std::unique_ptr<DiskClient>> readers_;
  std::vector<std::unique_ptr<Workload>> workloads_;
  uint32_t queue_depth_ = 0;
  bool uses_vhost_user_ = false;
};

}  // namespace flowdisk::sim
