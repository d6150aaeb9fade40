// Everything that a manager holds while it leads. A change of leader discards it.
#pragma once

#include "manager/catalog/access_table.h"
#include "manager/catalog/catalog_writer.h"
#include "manager/catalog/disk_purger.h"
#include "manager/catalog/epoch_renewer.h"
#include "manager/catalog/event_log.h"
#include "manager/catalog/export_generation.h"
#include "manager/catalog/migration_consent.h"
#include "manager/catalog/ownership.h"
#include "manager/catalog/restore_reconciler.h"
#include "manager/catalog/restored_owner_renewer.h"
#include "manager/catalog/state_loader.h"
#include "manager/peers/attachment_feed.h"
#include "manager/peers/client_table.h"
#include "manager/peers/host_process_table.h"
#include "manager/peers/policy_member_feed.h"
#include "manager/peers/revocation_feed.h"
#include "manager/pool/copy_separator.h"
#include "manager/pool/pool_monitor.h"
#include "manager/pool/upgrade_control.h"
#include "manager/rates/capacity_planner.h"
#include "manager/rates/flow_table.h"
#include "manager/rates/grant_loop.h"
#include "manager/rates/share_balancer.h"
#include "manager/snapshots/abandoned_layer_sealer.h"
#include "manager/snapshots/layer_collector.h"
#include "manager/snapshots/snapshot_creator.h"
#include "manager/snapshots/space_survey.h"
#include "manager/status/certificate_monitor.h"
#include "manager/status/damage_monitor.h"
#include "manager/status/failure_table.h"
#include "manager/status/latency_table.h"
#include "manager/status/rate_history.h"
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
  PoolMonitor pool;
  SpaceHolder space_holder{loop, peers, pool};
  CatalogWriter writer;
  UpgradeControl upgrade;
  CopySeparator separator{loop, pool};
  FlowTable flows;
  CapacityPlanner capacity;
  HandoverWindow handover_window;
  ReleasedWriteTable released_writes;
  AttachmentFeed feed;
  ClientTable clients{peers};
  HostProcessTable host_processes;
  PolicyMemberFeed policy_members;
  FailureTable failures{loop, flows, events};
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
  RestoredOwnerRenewer restored_owners{*this};
  DiskPurger purger{*this};
  SnapshotCreator snapshots{*this};
  AbandonedLayerSealer abandoned_layers{*this};
  LayerCollector layer_collector{*this};
  SpaceSurvey space_survey{loop, peers, pool};
  CertificateMonitor certificates{*this};
  DamageMonitor damage{*this};

 private:
  void handle_connected(const Identity& peer);
  void handle_disconnected(const Identity& peer);
  Result<> handle_message(const Identity& peer, const pb::ControlMessage& message);
};

}  // namespace flowdisk
