#pragma once

#include "runtime/event_loop.h"
#include "server/access_control.h"
#include "server/data_limit.h"
#include "server/device_queue.h"
#include "server/load_meter.h"
#include "server/map_keeper.h"
#include "server/position_recorder.h"
#include "server/queue_delay_meter.h"
#include "server/rollback_state.h"
#include "store/block_store.h"

namespace flowdisk {

struct ServerConfig;

/// What every service of a server uses. It exists once the store is open and the map is known.
struct ServerContext {
  EventLoop& loop;
  BlockStore& store;
  DeviceQueue& device;
  MapKeeper& maps;
  AccessControl& access;
  DataLimit& data_limit;
  QueueDelayMeter& queue_delay;
  LoadMeter& load;
  PositionRecorder& positions;
  const ServerConfig& config;
  RollbackState& rollbacks;
};

}  // namespace flowdisk
