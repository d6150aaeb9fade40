// The guest data of each layer of each disk, counted once for the two copies.
#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "base/layers.h"
#include "manager/peers/peer_table.h"
#include "manager/pool/pool_monitor.h"

namespace flowdisk {

using LayerBytes = absl::btree_map<LayerId, uint64_t>;

/// A *survey* asks one full copy of each group. The survey of all disks repeats, and asks one
/// server at a time, so that its cost per second does not grow with the pool.
class UsageTable {
 public:
  UsageTable(EventLoop& loop, PeerTable& peers, const PoolMonitor& pool);

  /// Returns null until a survey of `disk` has ended.
  const LayerBytes* find_layer_bytes(DiskId disk) const;
  /// Returns the sum over the layers from `first_layer`.
  std::optional<uint64_t> count_bytes(DiskId disk, LayerId first_layer = 0) const;
  /// Surveys `disk` on all servers at once. `on_done` runs within a second, whatever the outcome.
  void refresh_disk(DiskId disk, Task on_done);
  /// Has the servers count what only the snapshot holds. `on_done` gets nothing if one of them has
  /// not answered in time, and may run inside this call.
  void count_exclusive_bytes(DiskLayer snapshot, const pb::LayerTable& table,
                             Callback<void(std::optional<uint64_t>)> on_done);
  void handle_report(const std::string& server, const pb::UsageReport& report);

 private:
  struct Survey {
    /// 0 selects all.
    DiskId disk = 0;
    uint64_t id = 0;
    /// By server: the requests that are not answered.
    NameMap<pb::ControlMessage> requests;
    absl::flat_hash_map<DiskId, LayerBytes> disks;
    Time deadline;
    /// Gets null after the deadline.
    Callback<void(LayerBytes*)> on_done;
  };
  struct DiskUsage {
    LayerBytes layer_bytes;
    /// Of the survey.
    uint64_t id = 0;
  };

  /// Returns nothing if some group has no full copy on a server that can answer.
  std::optional<Survey> plan_survey(DiskId disk);
  void advance_pool_survey();
  void finish_pool_survey();
  void start_disk_survey(Survey survey, Duration timeout, Callback<void(LayerBytes*)> on_done);
  void end_disk_surveys();

  EventLoop& loop_;
  PeerTable& peers_;
  const PoolMonitor& pool_;
  absl::flat_hash_map<DiskId, DiskUsage> disks_;
  bool has_pool_result_ = false;
  uint64_t last_survey_id_ = 0;
  std::optional<Survey> pool_survey_;
  /// The first of its requests is sent, and has brought this many layers.
  std::optional<size_t> received_layer_count_;
  std::list<Survey> disk_surveys_;
  Timer pool_timer_{loop_, [this] { advance_pool_survey(); }};
  Timer disk_timer_{loop_, [this] { end_disk_surveys(); }};
};

}  // namespace flowdisk
