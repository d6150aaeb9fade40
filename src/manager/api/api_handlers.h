// One handler for each operation of src/api/openapi.yaml.
#pragma once

#include "manager/api/api_call.h"

namespace flowdisk {

// api_disks.cc
Result<const pb::DiskRecord*> resolve_disk(const Catalog& catalog, std::string_view name);
/// Also fails if the disk has another identifier than a non-empty `expected_id`.
Result<const pb::DiskRecord*> resolve_disk(const Catalog& catalog, std::string_view name,
                                           std::string_view expected_id);
/// Fails if `name`, which has the identifier `id`, is not the non-empty `expected_id`.
Result<> check_expected_id(std::string_view name, std::string_view id,
                           std::string_view expected_id);
/// Also accepts the name of a reader.
Result<const pb::DiskRecord*> resolve_flow(const Catalog& catalog, std::string_view name);
/// Adds the disk that `input` describes. Keeps the other fields of `disk`, and an unused
/// identifier.
Result<> plan_disk_creation(const ApiCall& call, const Json& input, pb::DiskRecord disk,
                            CatalogChange& change);
Result<Json> list_disks(const ApiCall& call);
Result<Json> show_disk(const ApiCall& call);
void create_disk(const ApiCall& call, ReplyCallback reply);
void create_disks(const ApiCall& call, ReplyCallback reply);
void set_disk_policy(const ApiCall& call, ReplyCallback reply);
/// Returns a callback that passes a success to `reply` once the connected host of the disk
/// `call.name` has applied its record, or after a timeout.
ReplyCallback delay_until_host_serves(const ApiCall& call, ReplyCallback reply);
void resize_disk(const ApiCall& call, ReplyCallback reply);

// api_deletion.cc
void delete_disk(const ApiCall& call, ReplyCallback reply);
Result<Json> list_deleted_disks(const ApiCall& call);
void recover_disk(const ApiCall& call, ReplyCallback reply);
void purge_disk(const ApiCall& call, ReplyCallback reply);

// api_snapshots.cc
struct ResolvedSnapshot {
  const pb::DiskRecord* disk;
  const pb::SnapshotRecord* snapshot;
};
/// `text` is DISK@NAME, and `parameter` names it in errors.
Result<SnapshotName> parse_snapshot_name(std::string_view parameter, std::string_view text);
Result<ResolvedSnapshot> resolve_snapshot(const Catalog& catalog, std::string_view parameter,
                                          std::string_view text);
/// For a `disk` that starts from the snapshot `snapshot_name`.
Result<> check_generation_count(const pb::DiskRecord& disk, std::string_view snapshot_name);
/// Returns null unless `disk` is a clone or was rolled back.
Json describe_origin(const Catalog& catalog, const pb::DiskRecord& disk);
Result<Json> list_snapshots(const ApiCall& call);
Result<Json> show_snapshot(const ApiCall& call);
void create_snapshots(const ApiCall& call, ReplyCallback reply);
void delete_snapshot(const ApiCall& call, ReplyCallback reply);
void roll_back_disk(const ApiCall& call, ReplyCallback reply);

// api_snapshot_attachments.cc
void attach_snapshot(const ApiCall& call, ReplyCallback reply);
void attach_snapshots(const ApiCall& call, ReplyCallback reply);
void detach_snapshot(const ApiCall& call, ReplyCallback reply);

// api_space.cc
void show_disk_space(const ApiCall& call, ReplyCallback reply);
void set_disk_space(const ApiCall& call, ReplyCallback reply);
void show_snapshot_space(const ApiCall& call, ReplyCallback reply);

// api_attachments.cc
struct AttachRequest {
  std::string disk_name;
  std::string host;
  bool is_forced = false;
  bool is_migration = false;
  bool needs_vhost_user = false;
  /// Counts only from a hook.
  std::string domain_uuid;
  /// Empty accepts any disk of that name.
  std::string expected_id;
};
/// Commits `plan` once the hosts are connected, and replies with the exports as "items" once they
/// serve. Without `plan`, the requests attach existing disks.
void start_attachments(const ApiCall& call, std::vector<AttachRequest> requests,
                       CatalogWriter::Planner plan, ReplyCallback reply);
/// Returns a callback that passes the first of the "items" to `reply`.
ReplyCallback select_first_item(ReplyCallback reply);
/// Restricts a hook to unforced operations on its own host.
Result<> authorize_host(const ApiCall& call, const std::string& host, bool is_forced);
void attach_disk(const ApiCall& call, ReplyCallback reply);
void allow_migration(const ApiCall& call, ReplyCallback reply);
void check_vm_restore(const ApiCall& call, ReplyCallback reply);
void attach_disks(const ApiCall& call, ReplyCallback reply);

// api_detachment.cc
void detach_disk(const ApiCall& call, ReplyCallback reply);
/// `name` is that of the reader's record, and `expected_id` that of its snapshot, or empty.
void detach_reader(const ApiCall& call, std::string name, bool is_forced, std::string expected_id,
                   ReplyCallback reply);
/// Detaches `host` if it is the source of a migration whose destination has not written. A VM that
/// returned to that export would lose its write access by a write on the other host.
void detach_former_source(const ApiCall& call, const AttachRequest& attachment,
                          ReplyCallback reply);

// api_orphans.cc
Result<Json> list_orphans(const ApiCall& call);
void recover_orphan(const ApiCall& call, ReplyCallback reply);
void delete_orphan(const ApiCall& call, ReplyCallback reply);

// api_policies.cc
/// For the message of an event.
std::string format_rates(const pb::FlowPolicy& rates);
Json describe_rates(const pb::FlowPolicy& rates, bool is_enforced);
Result<Json> list_policies(const ApiCall& call);
Result<Json> show_policy(const ApiCall& call);
void create_policy(const ApiCall& call, ReplyCallback reply);
void update_policy(const ApiCall& call, ReplyCallback reply);
void delete_policy(const ApiCall& call, ReplyCallback reply);

// api_servers.cc
Json describe_rebuild(const std::optional<RebuildProgress>& rebuild);
Result<Json> list_servers(const ApiCall& call);
Result<Json> show_server(const ApiCall& call);
void create_server(const ApiCall& call, ReplyCallback reply);
void reset_capacity(const ApiCall& call, ReplyCallback reply);
void start_server_drain(const ApiCall& call, ReplyCallback reply);
void cancel_server_drain(const ApiCall& call, ReplyCallback reply);
void change_server(const ApiCall& call, ReplyCallback reply);
void declare_server_lost(const ApiCall& call, ReplyCallback reply);
void delete_server(const ApiCall& call, ReplyCallback reply);

// api_nodes.cc
Result<Json> list_nodes(const ApiCall& call);
void finalize_upgrade(const ApiCall& call, ReplyCallback reply);

// api_revocations.cc
Result<Json> list_known_owners(const ApiCall& call);
void add_known_owners(const ApiCall& call, ReplyCallback reply);
Result<Json> list_revocations(const ApiCall& call);
void revoke_keys(const ApiCall& call, ReplyCallback reply);

// api_latency.cc
Json summarize_latency(const LatencyHistograms& histograms);
Result<Json> show_disk_latency(const ApiCall& call);
Result<Json> show_disk_diagnosis(const ApiCall& call);
Result<Json> show_server_latency(const ApiCall& call);

// api_flows.cc
/// Returns null for a detached disk.
Json describe_disk_flow(const LeaderState& state, DiskId disk);
Result<Json> list_flows(const ApiCall& call);
Result<Json> show_flow_history(const ApiCall& call);
Result<Json> list_events(const ApiCall& call);

// api_status.cc
Result<Json> show_status(const ApiCall& call);
Result<Json> show_pool_history(const ApiCall& call);
Result<Json> list_hosts(const ApiCall& call);
Result<Json> list_coordinators(const ApiCall& call);

}  // namespace flowdisk
