// The etcd cluster, as one linearizable store with outages and unknown outcomes.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "runtime/metadata_store.h"
#include "sim/runtime/network.h"
#include "sim/runtime/process.h"

namespace flowdisk::sim {

struct MetadataOptions {
  /// One way.
  DurationRange latency{200us, 1ms};
  /// The time after which a call without an answer fails with `ErrorCode::kUnavailable`.
  Duration timeout = 1s;
  /// The probability that a call times out although the store is reachable. Such a transaction
  /// is dropped, applied at once, or applied after `late_delay`.
  double timeout_probability = 0;
  DurationRange late_delay{1s, 5s};
  /// The store works on one call at a time, for `call_cost` plus `kibibyte_cost` for each KiB of
  /// values that it returns or receives. A transaction costs that even if its condition is false,
  /// and a call that waits beyond its timeout still executes.
  Duration call_cost{};
  Duration kibibyte_cost{};
};

class SimMetadata {
 public:
  /// The machine name of the store in the partitions of `network`.
  static constexpr const char* kMachine = "metadata";
  /// The entries and the revision.
  using Snapshot = std::pair<absl::btree_map<std::string, MetadataEntry>, int64_t>;

  explicit SimMetadata(Simulation& simulation, MetadataOptions options = {},
                       const SimNetwork* network = nullptr)
      : simulation_(simulation), options_(options), network_(network) {}

  /// Callbacks do not run after the destruction of the result.
  std::unique_ptr<MetadataStore> open(SimProcess& process);

  /// While unavailable (no quorum), every call times out and changes nothing.
  void set_available(bool is_available) { is_available_ = is_available; }
  MetadataOptions& get_options() { return options_; }

  /// Synchronous access that ignores all faults.
  std::vector<MetadataEntry> read_now(const MetadataRange& range) const;
  std::optional<MetadataEntry> find_entry(const std::string& key) const;
  Result<int64_t> commit_now(const MetadataTransaction& transaction);
  int64_t get_revision() const { return revision_; }
  /// Returns the sum of the costs of all calls.
  Duration get_busy_time() const { return busy_time_; }
  /// Models a new etcd cluster, which repeats the revisions of the previous one.
  void set_revision(int64_t revision) { revision_ = revision; }
  /// Models a copy of etcd's directory, and a start from that copy.
  Snapshot take_snapshot() const { return {entries_, revision_}; }
  void restore_snapshot(Snapshot snapshot) { std::tie(entries_, revision_) = std::move(snapshot); }
  /// `observer` runs after each applied transaction.
  void set_commit_observer(Callback<void(const MetadataTransaction&)> observer) {
    commit_observer_ = std::move(observer);
  }

 private:
  class Handle;

  /// Queues a call that arrives after `request_delay`, and returns its time in the store.
  Duration enqueue_call(Duration request_delay, size_t byte_count);
  bool is_blocked(const std::string& source, const std::string& destination) const {
    return network_ != nullptr && network_->is_blocked(source, destination);
  }

  Simulation& simulation_;
  MetadataOptions options_;
  const SimNetwork* network_;
  absl::btree_map<std::string, MetadataEntry> entries_;
  int64_t revision_ = 1;
  bool is_available_ = true;
  Time queue_end_time_;
  Duration busy_time_{};
  Callback<void(const MetadataTransaction&)> commit_observer_;
  Lifetime lifetime_;
};

}  // namespace flowdisk::sim
