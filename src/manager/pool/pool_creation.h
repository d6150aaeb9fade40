// An empty metadata store does not prove that there is no pool. Only the servers' stores do.
#pragma once

#include "manager/catalog/catalog.h"
#include "manager/manager.h"

namespace flowdisk {

/// Returns the transaction that creates pool `pool_id`, if every configured server has a blank
/// store. `server_pool_ids` has the `PoolClaim` of each connected server that has sent one.
Result<MetadataTransaction> plan_pool_creation(const ManagerConfig& config,
                                               const NameMap<uint64_t>& server_pool_ids,
                                               uint64_t pool_id);

}  // namespace flowdisk
