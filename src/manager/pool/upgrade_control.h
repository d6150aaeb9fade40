// The pool's version, which says what the nodes may use.
#pragma once

#include "manager/leadership.h"
#include "manager/pool/pool_monitor.h"
#include "placement/pool_version.h"

namespace flowdisk {

class UpgradeControl {
 public:
  /// Stores the version of a pool that has none. Only the second release stored a capacity record.
  UpgradeControl(EventLoop& loop, Leadership& leadership, PoolMonitor& pool,
                 bool has_capacity_record);

  uint32_t get_pool_version() const;
  bool is_finalized() const { return is_upgrade_finalized(pool_.get_map()); }
  /// Fails with an error that names `feature` unless `is_finalized`.
  Result<> check_finalized(std::string_view feature) const {
    if (!is_finalized()) {
      return make_error(ErrorCode::kConflict,
                        "{} needs 'flowdisk upgrade finalize', because the previous release does "
                        "not support it",
                        feature);
    }
    return {};
  }
  /// Keeps a higher version.
  void raise_pool_version(uint32_t version, Callback<void(Result<>)> on_done);

 private:
  void store_initial_version();
  /// A manager of 0.2.1 would win an election, and then fail to load a finalized map.
  void exclude_previous_release(uint32_t pool_version);

  Leadership& leadership_;
  PoolMonitor& pool_;
  const PoolVersion initial_version_;
  Timer store_timer_;
};

}  // namespace flowdisk
