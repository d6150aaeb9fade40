// A node's access to etcd. No read returns metadata that is older than what the node had seen when
// it started that read (protocol/metadata_history.h).
//
// Such an etcd counts as unavailable. The guard also marks its leader record, so that the nodes
// that have seen less refuse it too, and no manager leads until a restore. A node without a map of
// its own forgets a position in a marked history.
#pragma once

#include <span>
#include <string>

#include "base/lifetime.h"
#include "protocol/catalog.pb.h"
#include "protocol/cluster_map.pb.h"
#include "runtime/metadata_store.h"

namespace flowdisk {

class HistoryGuard final : public MetadataStore {
 public:
  /// `node_name` appears in errors.
  HistoryGuard(MetadataStore& metadata, std::string node_name)
      : metadata_(metadata), node_name_(std::move(node_name)) {}

  void read(MetadataRange range,
            Callback<void(Result<std::vector<MetadataEntry>>)> on_done) override;
  /// Needs no check: a change that depends on a read has a condition on its result.
  void commit(MetadataTransaction transaction, Callback<void(Result<int64_t>)> on_done) override {
    metadata_.commit(std::move(transaction), std::move(on_done));
  }

  /// Records a committed map from any source, with its `saved_position`. The guard then ignores
  /// other pools. Without this call, it follows the pool that etcd holds.
  void record_map(const pb::ClusterMap& map);
  const pb::MetadataPosition& get_position() const { return seen_.position; }

 private:
  struct MapSummary {
    uint64_t pool_id = 0;
    uint32_t restore_epoch = 0;
    Epoch epoch = 0;
    /// Tells two maps of one epoch apart if a server has joined or left in one of them.
    size_t process_hash = 0;
  };
  struct Observation {
    pb::MetadataPosition position;
    /// Of the same pool, or empty.
    MapSummary map;
  };

  static MapSummary summarize_map(const pb::ClusterMap& map);
  /// Returns an empty string if `leader` and the optional `map` continue `seen`.
  static std::string describe_regression(const Observation& seen, const pb::LeaderRecord& leader,
                                         const MapSummary* map);
  /// Returns null unless `entries` start with a map.
  const MapSummary* find_map(std::span<const MetadataEntry> entries);
  Result<> check_response(const Observation& seen, const MetadataEntry& leader_entry,
                          std::span<const MetadataEntry> entries);
  void mark_outdated(const MetadataEntry& leader_entry, pb::LeaderRecord leader,
                     const std::string& reason);
  void record_observation(uint64_t pool_id, const pb::LeaderTerm& term, const MapSummary* map);

  MetadataStore& metadata_;
  const std::string node_name_;
  Observation seen_;
  bool is_pool_fixed_ = false;
  /// The latest map that a read has returned, so that polls need not parse it again.
  size_t stored_map_hash_ = 0;
  MapSummary stored_map_;
  std::string logged_reason_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
