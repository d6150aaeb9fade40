// Erases the extents that no snapshot, clone or disk can read any more: those of a released layer
// beneath a final extent of a higher layer, with only released layers between them. It copies
// no data. Each complete member works by itself, and a restart or a promotion repeats the search.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/lifetime.h"
#include "server/layers/layer_scan.h"
#include "server/server_context.h"

namespace flowdisk {

class ExtentCollector {
 public:
  explicit ExtentCollector(const ServerContext& context);
  ~ExtentCollector();

  void handle_map();
  /// Returns true while a released layer may have unreadable data for which no scan has looked.
  bool has_backlog() const;

 private:
  struct PendingWrite {
    StoredRange location;
    Time check_time;
    /// When the write was found in doubt in a sealed layer.
    std::optional<Time> seal_time;
  };

  bool can_collect(GroupId group) const;
  void handle_release(DiskId disk, const pb::LayerTable& previous);
  /// The write to `location` may hide extents of released layers once it is confirmed.
  void add_write(const StoredRange& location, std::optional<Time> seal_time);
  /// Starts the scan beneath the first pending write, or postpones it.
  void take_pending_write();
  void mark_group(GroupId group);
  /// Marks the layers above those that `previous` has not released.
  void mark_layers(GroupId group, DiskId disk, const pb::LayerTable& previous);
  void mark_layer(GroupId group, DiskLayer layer);
  /// Returns false if no scan is ready.
  bool select_scan();
  /// Looks beneath `layer`, and beneath the layers above it that no snapshot separates from it.
  void start_scan(GroupId group, DiskLayer layer, ByteRange range);
  void run_steps();
  /// Submits the job that pays for the steps since the last one.
  void submit_commit();
  /// Returns the number of extents that it has visited.
  size_t advance_scan(const RangePin& pin);
  /// Returns false if the store has no room.
  bool erase_hidden_extents(std::span<const Extent> extents);

  const ServerContext context_;
  /// By group: `can_collect` at the latest map.
  std::vector<bool> collectable_groups_;
  /// The groups in which each layer needs a scan over its whole range.
  std::map<DiskLayer, std::vector<bool>> marked_layers_;
  /// In order of `check_time`.
  std::deque<PendingWrite> pending_writes_;
  std::optional<LayerScan> scan_;
  /// The write beneath which `scan_` looks, if any.
  std::optional<PendingWrite> scanned_write_;
  bool has_job_ = false;
  bool has_erased_ = false;
  bool is_out_of_room_ = false;
  Timer step_timer_{context_.loop, [this] { run_steps(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
