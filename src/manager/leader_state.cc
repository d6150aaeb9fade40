#include "manager/leader_state.h"

#include "manager/catalog/restore_guard.h"
#include "manager/peers/disk_sizes.h"
#include "manager/status/rollback_report.h"

namespace flowdisk {

LeaderState::LeaderState(EventLoop& loop, MetadataStore& metadata, Leadership& leadership,
                         const ManagerConfig& config, StoredState stored)
    : loop(loop),
      config(config),
      epoch(leadership.get_leader().epoch()),
      start_time(loop.now()),
      catalog(std::move(stored.catalog)),
      peers(loop, leadership,
            {.on_connected = std::bind_front(&LeaderState::handle_connected, this),
             .on_disconnected = std::bind_front(&LeaderState::handle_disconnected, this),
             .on_message = std::bind_front(&LeaderState::handle_message, this)}),
      events(loop, leadership, peers, stored.secret, std::move(stored.events)),
      pool(loop, metadata, leadership, events, std::move(stored.map)),
      writer(loop, leadership, catalog, events, space_holder),
      upgrade(loop, leadership, pool, stored.capacity.format_version() != 0),
      flows(loop, catalog, config.report_delay),
      capacity(loop, leadership, pool, catalog, flows, stored.capacity),
      handover_window(loop, leadership, catalog, pool, stored.closed_handover_revision),
      released_writes(loop, metadata, leadership, catalog, peers, handover_window,
                      std::move(stored.released_writes)),
      feed(loop, catalog, peers, upgrade, released_writes, stored.secret),
      host_processes(leadership, catalog, peers, stored.connection_numbers),
      policy_members(loop, catalog, peers, host_processes, stored.secret),
      orphans(loop, catalog, peers, pool, leadership.get_leader().restore_epoch() != 0),
      reconciler(catalog, writer, peers, feed, orphans, access, pool, config.name, stored.secret,
                 leadership.get_leader().restore_epoch()),
      grants(loop, flows, pool, peers, epoch),
      shares(loop, catalog, writer, peers, feed, flows, upgrade, config.name,
             [this] { return list_unreported_hosts(*this); }),
      migrations(
          loop, catalog, writer, peers, feed,
          [this](const pb::DiskRecord& disk) { return can_transfer_ownership(*this, disk); }),
      history(loop, catalog, flows, pool, capacity),
      revocation_store(metadata, *config.revocations) {
  events.add_event(pb::EventRecord::LEADER_ELECTED, config.name,
                   fmt::format("manager {} leads with epoch {}", config.name, epoch));
}

void LeaderState::handle_connected(const Identity& peer) {
  config.revocations->merge_known_owners(
      {KeyOwner{std::string(get_role_name(peer.role)), peer.name}});
  revocation_feed.handle_connected(peer);
  if (peer.role == Role::kHost) {
    // The connection may replace one whose end this manager has not seen.
    handle_disconnected(peer);
    host_processes.handle_host_connected(peer.name);
    policy_members.handle_host_connected(peer.name);
    clients.handle_host_connected(peer.name);
    grants.handle_host_connected(peer.name);
    reconciler.handle_host_connected(peer.name);
  } else if (peer.role == Role::kServer) {
    snapshots.handle_disconnected(peer);
    orphans.schedule_scan(peer.name);
    policy_members.handle_server_connected(peer.name);
  }
}

void LeaderState::handle_disconnected(const Identity& peer) {
  snapshots.handle_disconnected(peer);
  if (peer.role != Role::kHost) {
    return;
  }
  for (const DiskId disk : catalog.get_host_disks(peer.name)) {
    const FlowActivity* flow = flows.find_flow(disk);
    if (flow != nullptr && flow->disk->host() == peer.name && flow->is_active() &&
        flow->reservation > 0) {
      events.add_host_loss(*flow);
    }
  }
  flows.reset_host(peer.name);
  feed.handle_host_disconnected(peer.name);
  clients.handle_host_disconnected(peer.name);
}

Result<> LeaderState::handle_message(const Identity& peer, const pb::ControlMessage& message) {
  const bool is_host = peer.role == Role::kHost;
  if (is_host && message.has_demand_report()) {
    flows.handle_report(peer.name, message.demand_report());
    if (message.demand_report().has_latencies()) {
      latencies.handle_report(peer.name, message.demand_report().latencies());
    }
    if (config.is_granting) {
      grants.handle_report();
    }
  } else if (is_host && message.has_attachment_status_report()) {
    // An agent of release 0.3.0 returns no `pb::HostConnection`.
    host_processes.confirm_connection(peer.name);
    feed.handle_report(peer.name, message.attachment_status_report());
    exports.handle_report(peer.name, message.attachment_status_report());
    renewer.handle_report(message.attachment_status_report());
  } else if (is_host && message.has_client_report()) {
    clients.handle_report(peer.name, message.client_report());
    failures.handle_report(peer.name, message.client_report());
  } else if (is_host && message.has_host_connection()) {
    host_processes.handle_confirmation(peer.name, message.host_connection());
  } else if (is_host && message.has_holder_problem()) {
    host_processes.set_holder_problem(peer.name, message.holder_problem());
  } else if (is_host && message.has_inventory()) {
    reconciler.handle_inventory(peer.name, message.inventory());
  } else if (is_host && message.has_event_report()) {
    events.handle_report(peer.name, message.event_report());
  } else if (is_host && message.has_ownership_request()) {
    migrations.handle_request(peer.name, message.ownership_request());
  } else if (is_host && message.has_released_writes()) {
    FLOWDISK_RETURN_IF_ERROR(released_writes.add_batch(peer.name, message.released_writes()));
    feed.repeat_attachment(message.released_writes().disk());
  } else if (is_host && message.has_released_writes_acknowledgement()) {
    released_writes.handle_acknowledgement(peer.name, message.released_writes_acknowledgement());
  } else if (is_host && message.has_drain_progress()) {
    feed.extend_release(peer.name, message.drain_progress());
  } else if (peer.role == Role::kServer && message.has_server_report()) {
    add_rollback_events(*this, peer.name, message.server_report());
    pool.handle_report(peer.name, message.server_report());
    purger.handle_report(message.server_report());
    abandoned_layers.handle_report(message.server_report());
  } else if (peer.role == Role::kServer && message.has_access_report()) {
    access.handle_report(peer.name, message.access_report());
    reconciler.handle_access_report(message.access_report());
  } else if (peer.role == Role::kServer && message.has_orphan_report()) {
    orphans.handle_report(peer.name, message.orphan_report());
    reconciler.handle_orphan_report(message.orphan_report());
  } else if (peer.role == Role::kServer && message.has_stored_space_report()) {
    const pb::StoredSpaceReport& report = message.stored_space_report();
    space_survey.handle_report(peer.name, report.request_id(), report.byte_count());
  } else if (peer.role == Role::kServer && message.has_disk_size_request()) {
    peers.send_to_peer(peer.role, peer.name,
                       describe_disk_sizes(catalog, message.disk_size_request()));
  } else if (peer.role == Role::kServer && message.has_policy_member_request()) {
    policy_members.handle_request(peer.name, message.policy_member_request());
  } else if (peer.role == Role::kServer && message.has_space_hold_reply()) {
    space_holder.handle_reply(peer.name, message.space_hold_reply());
  } else if (peer.role == Role::kServer && message.has_exclusive_space_report()) {
    const pb::ExclusiveSpaceReport& report = message.exclusive_space_report();
    space_survey.handle_report(peer.name, report.request_id(), report.byte_count());
  } else if ((is_host || peer.role == Role::kServer) && message.has_freeze_reply()) {
    snapshots.handle_reply(peer, message.freeze_reply());
  } else if (peer.role == Role::kCoordinator && message.has_coordinator_report()) {
    pool.handle_report(peer.name, message.coordinator_report());
  } else if (message.body_case() != pb::ControlMessage::BODY_NOT_SET) {
    // A message of a later version has no known body and is ignored.
    return make_error(ErrorCode::kPermissionDenied, "its role may not send control message {}",
                      static_cast<int>(message.body_case()));
  }
  return {};
}

}  // namespace flowdisk
