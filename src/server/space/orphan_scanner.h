// Finds the data in this server's store that belongs to no disk of the manager's catalog, and the
// revocations that the catalog has lost.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "protocol/manager_link.h"
#include "server/server_context.h"

namespace flowdisk {

class OrphanScanner {
 public:
  OrphanScanner(const ServerContext& context, ManagerLink& manager)
      : context_(context), manager_(manager) {}

  /// Abandons any earlier scan. Sends an `OrphanReport` when this one has ended.
  void start_scan(const pb::OrphanRequest& request);

 private:
  void scan_slice();
  /// Returns the rest of the next layer of an orphan in the cursor's group.
  std::optional<KeyRange> find_next_range();
  /// Advances the cursor by about `max_count` extents, or to the end of `pin`.
  /// Returns the number of extents and lookups.
  size_t advance_cursor(const RangePin& pin, size_t max_count);
  void add_extent(pb::Orphan& orphan, const Extent& extent) const;
  void send_layer_states();
  void send_report();

  const ServerContext context_;
  ManagerLink& manager_;
  /// Gets its orphans when the scan ends.
  pb::OrphanReport report_;
  absl::flat_hash_set<DiskId> known_disks_;
  absl::btree_map<DiskId, pb::Orphan> orphans_;
  GroupId group_ = 0;
  /// Layered.
  ExtentKey cursor_;
  Timer timer_{context_.loop, [this] { scan_slice(); }};
  /// Of the current scan.
  std::optional<Lifetime> lifetime_;
};

}  // namespace flowdisk
