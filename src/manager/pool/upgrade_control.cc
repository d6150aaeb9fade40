#include "manager/pool/upgrade_control.h"

#include "placement/map_transitions.h"

namespace flowdisk {
namespace {

constexpr Duration kRetryDelay = 100ms;

}  // namespace

UpgradeControl::UpgradeControl(EventLoop& loop, Leadership& leadership, PoolMonitor& pool,
                               bool has_capacity_record)
    : leadership_(leadership),
      pool_(pool),
      initial_version_(has_capacity_record ? kSecondPoolVersion : kFirstPoolVersion),
      store_timer_(loop, [this] { store_initial_version(); }) {
  if (pool.get_map().pool_version() == 0) {
    store_timer_.start_soon();
  }
  exclude_previous_release(pool.get_map().pool_version());
}

uint32_t UpgradeControl::get_pool_version() const {
  const uint32_t stored_version = pool_.get_map().pool_version();
  return stored_version != 0 ? stored_version : initial_version_;
}

void UpgradeControl::raise_pool_version(uint32_t version, Callback<void(Result<>)> on_done) {
  // The leader record is part of the map's transaction, so it cannot follow the map.
  exclude_previous_release(version);
  pool_.change_map(
      [version](const pb::ClusterMap& map) -> Result<pb::ClusterMap> {
        pb::ClusterMap next = advance_epoch(map);
        flowdisk::raise_pool_version(next, version);
        return next;
      },
      std::move(on_done));
}

void UpgradeControl::exclude_previous_release(uint32_t pool_version) {
  if (pool_version >= kCurrentPoolVersion) {
    leadership_.raise_format_version();
  }
}

void UpgradeControl::store_initial_version() {
  raise_pool_version(initial_version_, [this](const Result<>& result) {
    if (!result) {
      store_timer_.start_after(kRetryDelay);
    }
  });
}

}  // namespace flowdisk
