// Everything that a manager holds while it leads. A change of leader discards it.
#pragma once

#include "manager/access_table.h"
#include "manager/attachment_feed.h"
#include "manager/capacity_planner.h"
#include "manager/catalog_writer.h"
#include "manager/certificate_monitor.h"
#include "manager/client_table.h"
#include "manager/copy_separator.h"
#include "manager/damage_monitor.h"
#include "manager/disk_purger.h"
#include "manager/epoch_renewer.h"
#include "manager/event_log.h"
#include "manager/export_generation.h"
#include "manager/flow_table.h"
#include "manager/grant_loop.h"
#include "manager/latency_table.h"
#include "manager/migration_consent.h"
#include "manager/ownership.h"
#include "manager/pool_monitor.h"
#include "manager/rate_history.h"
#include "manager/restore_reconciler.h"
#include "manager/revocation_feed.h"
#include "manager/share_balancer.h"
#include "manager/state_loader.h"
#include "manager/upgrade_control.h"
#include "protocol/revocation_store.h"

namespace flowdisk {

struct LeaderState {
  LeaderState(EventLoop& loop, MetadataStore& metadata, Leadership& leadership,
              const ManagerConfig& config, StoredState stored);

  EventLoop& loop;
  const ManagerConfig& config;
  const uint32_t epoch;
  const Time start_time;

  Catalog catalog;
  PeerTable peers;
  EventLog events;
  CatalogWriter writer;
  PoolMonitor pool;
  UpgradeControl upgrade;
  CopySeparator separator{loop, pool};
  FlowTable flows;
  CapacityPlanner capacity;
  AttachmentFeed feed;
  ClientTable clients{peers};
  AccessTable access;
  OrphanTable orphans;
  RestoreReconciler reconciler;
  GrantLoop grants;
  ShareBalancer shares;
  MigrationArbiter migrations;
  MigrationConsents consents;
  ExportRecorder exports{catalog, writer};
  EpochRenewer renewer{catalog, writer, feed};
  RateHistory history;
  LatencyTable latencies{loop, catalog, flows, pool};
  RevocationStore revocation_store;
  RevocationFeed revocation_feed{loop, *config.revocations, peers};
  DiskPurger purger{*this};
  CertificateMonitor certificates{*this};
  DamageMonitor damage{*this};

 private:
  void handle_connected(const Identity& peer);
  void handle_disconnected(const Identity& peer);
  Result<> handle_message(const Identity& peer, const pb::ControlMessage& message);
};

}  // namespace flowdisk
