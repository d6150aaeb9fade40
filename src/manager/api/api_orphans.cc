// Listing, recovery and deletion of the data that a metadata restore has left without a disk.
#include "manager/api/api_handlers.h"
#include "manager/catalog/restore_guard.h"
#include "manager/status/pool_status.h"

namespace flowdisk {
namespace {

NameMap<pb::Orphan> index_orphans(const LeaderState& state) {
  NameMap<pb::Orphan> orphans;
  for (auto& [disk, orphan] : state.orphans.collect_orphans()) {
    orphans[format_disk_id(disk)] = std::move(orphan);
  }
  return orphans;
}

/// Until every host has reported its attachments, an orphan may be the disk of a running VM.
Result<pb::Orphan> resolve_unused_orphan(const ApiCall& call, bool is_forced) {
  const NameMap<pb::Orphan> orphans = index_orphans(call.state);
  const pb::Orphan* orphan = find_value(orphans, call.name);
  if (orphan == nullptr) {
    FLOWDISK_RETURN_IF_ERROR(call.state.orphans.check_scans_complete());
    return make_error(ErrorCode::kNotFound, "orphan {} does not exist", quote_text(call.name));
  }
  NameMap<HostStatus> hosts = collect_hosts(call.state);
  // The restored metadata and the manager's configuration may both lack a host that was added
  // later.
  if (!orphan->host().empty() && !orphan->is_revoked() &&
      !find_server(call.state.pool.get_map(), orphan->host())) {
    hosts[orphan->host()];
  }
  for (const auto& [name, host] : hosts) {
    if (!is_forced && !call.state.reconciler.has_inventory(name)) {
      return make_error(ErrorCode::kConflict,
                        "host {} is not connected and may be using orphan {}; start the host, or "
                        "use force (--force)",
                        quote_text(name), quote_text(call.name));
    }
  }
  return *orphan;
}

Result<> plan_recovery(const ApiCall& call, CatalogChange& change) {
  FieldReader fields(call.input);
  fields.require_fields({"name", "size_bytes"});
  const std::string name = fields.read_name("name");
  const uint64_t size = fields.read_integer("size_bytes", kSectorBytes, kMaxDiskBytes).value_or(0);
  const bool is_forced = fields.read_flag("force");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  const Result<pb::Orphan> orphan = resolve_unused_orphan(call, is_forced);
  FLOWDISK_RETURN_IF_ERROR(orphan);
  FLOWDISK_RETURN_IF_ERROR(call.state.orphans.check_scans_complete());
  if (size < orphan->end_offset()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size_bytes {} is below the end of the orphan's data at {}", size,
                      orphan->end_offset());
  }
  pb::DiskRecord disk;
  disk.set_id(orphan->disk());
  disk.set_attach_epoch_floor(
      std::max(call.state.reconciler.get_restore_epoch(), orphan->attach_epoch()));
  disk.set_has_unknown_layers(call.state.upgrade.is_finalized());
  // `size` may exceed the one that an earlier backup has.
  disk.set_is_resized(call.state.upgrade.is_finalized());
  if (const pb::LayerState layers = call.state.orphans.get_layer_state(disk.id());
      !layers.ancestors().empty()) {
    *disk.mutable_view()->mutable_ancestors() = layers.ancestors();
  }
  if (orphan->is_revoked()) {
    // Its fenced host must not recover the attachment.
    disk.set_attach_epoch(orphan->attach_epoch());
  }
  adopt_deletion_count(call.state, disk);
  return plan_disk_creation(call, {{"name", name}, {"size_bytes", size}}, std::move(disk), change);
}

Result<> plan_deletion(const ApiCall& call, CatalogChange& change) {
  FieldReader fields(call.input);
  const bool is_forced = fields.read_flag("force");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  const Result<pb::Orphan> orphan = resolve_unused_orphan(call, is_forced);
  FLOWDISK_RETURN_IF_ERROR(orphan);
  // A server that has not reported may be the only one that knows a clone.
  FLOWDISK_RETURN_IF_ERROR(call.state.orphans.check_scans_complete());
  if (!is_forced && orphan->host().empty() && !orphan->is_revoked()) {
    return make_error(ErrorCode::kConflict,
                      "no server knows whether orphan {} is still attached; check that host list "
                      "shows every host as connected, and use force (--force)",
                      quote_text(call.name));
  }
  if (!call.state.catalog.get_snapshots().list_used_layers(orphan->disk()).empty() ||
      std::ranges::count(call.state.orphans.list_orphan_ancestors(), orphan->disk(),
                         &DiskLayer::disk) > 0) {
    return make_error(ErrorCode::kConflict,
                      "a clone uses the data of orphan {}; recover it, and delete it as a disk",
                      quote_text(call.name));
  }
  change.delete_orphan(orphan->disk());
  pb::DiskRecord disk;
  disk.set_id(orphan->disk());
  change.add_event(pb::EventRecord::DISK_PURGED, call.client.name, disk,
                   "deleted orphan " + call.name);
  return {};
}

}  // namespace

Result<Json> list_orphans(const ApiCall& call) {
  return list_by_name(call, index_orphans(call.state),
                      [](const std::string& id, const pb::Orphan& orphan) {
                        return Json{{"id", id},
                                    {"stored_bytes", orphan.stored_bytes()},
                                    {"min_size_bytes", orphan.end_offset()}};
                      });
}

void recover_orphan(const ApiCall& call, ReplyCallback reply) {
  commit_and_reply(call, plan_recovery, show_created<show_disk>, std::move(reply));
}

void delete_orphan(const ApiCall& call, ReplyCallback reply) {
  commit_and_reply(call, plan_deletion, describe_nothing, std::move(reply));
}

}  // namespace flowdisk
