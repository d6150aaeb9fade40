#pragma once

#include "runtime/event_loop.h"
#include "server/device/device_queue.h"
#include "server/device/load_meter.h"
#include "server/device/queue_delay_meter.h"
#include "server/membership/map_replica.h"
#include "server/membership/position_recorder.h"
#include "server/repair/rollback_state.h"
#include "server/requests/access_control.h"
#include "server/space/data_limit.h"
#include "store/block_store.h"

namespace flowdisk {

class ChangeJournal;
class StoredLogCache;
struct ServerConfig;

/// What every service of a server uses. It exists once the store is open and the map is known.
struct ServerContext {
  EventLoop& loop;
  BlockStore& store;
  DeviceQueue& device;
  MapReplica& maps;
  AccessControl& access;
  DataLimit& data_limit;
  QueueDelayMeter& queue_delay;
  LoadMeter& load;
  PositionRecorder& positions;
  const ServerConfig& config;
  RollbackState& rollbacks;
  ChangeJournal& journal;
  StoredLogCache& stored_logs;
};

}  // namespace flowdisk
