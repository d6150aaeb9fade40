// Deletion of disks, and the recovery and purge of deleted ones.
#include "manager/api/api_handlers.h"
#include "manager/catalog/restore_guard.h"
#include "manager/status/node_status.h"

namespace flowdisk {
namespace {

/// `call.name` is the disk's identifier, or its name if no other deleted disk has that.
Result<pb::DiskRecord> resolve_deleted_disk(const ApiCall& call) {
  const NameMap<pb::DiskRecord>& disks = call.state.catalog.get_deleted_disks();
  if (const pb::DiskRecord* disk = find_value(disks, call.name)) {
    return *disk;
  }
  std::vector<std::string> ids;
  for (const auto& [id, disk] : disks) {
    if (disk.name() == call.name) {
      ids.push_back(id);
    }
  }
  if (ids.empty()) {
    return make_error(ErrorCode::kNotFound, "no deleted disk has the name or id {}",
                      quote_text(call.name));
  }
  if (ids.size() > 1) {
    return make_error(ErrorCode::kConflict,
                      "{} deleted disks have the name {}; use one of their ids: {}", ids.size(),
                      quote_text(call.name), abbreviate_names(ids));
  }
  return disks.at(ids.front());
}

Result<> plan_deletion(const ApiCall& call, CatalogChange& change) {
  const LeaderState& state = call.state;
  FieldReader fields(call.input);
  const bool is_purged = fields.read_flag("purge");
  const std::string expected_id = fields.read_name("expected_id");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  const auto stored = resolve_disk(state.catalog, call.name, expected_id);
  FLOWDISK_RETURN_IF_ERROR(stored);
  pb::DiskRecord disk = **stored;
  if (!disk.host().empty()) {
    return make_error(ErrorCode::kConflict, "disk {} is attached to host {}; detach it first",
                      quote_text(call.name), quote_text(disk.host()));
  }
  if (const auto readers = state.catalog.list_readers(call.name); !readers.empty()) {
    return make_error(ErrorCode::kConflict, "snapshot {} is attached to host {}; detach it first",
                      quote_text(get_export_name(*readers.front())),
                      quote_text(readers.front()->host()));
  }
  FLOWDISK_RETURN_IF_ERROR(check_no_unreported_owner(state, disk));
  // A fenced domain knows only the disk's name, and could migrate to a later disk of that name.
  if (disk.has_libvirt_domain() && !disk.fenced_hosts().empty()) {
    return make_error(ErrorCode::kConflict,
                      "disk {0} cannot be deleted while host {1} may run a fenced VM; destroy that "
                      "VM, or if it has ended, run 'flowdisk disk detach {2} --host {3}'",
                      quote_text(disk.name()), quote_text(disk.fenced_hosts(0)), disk.name(),
                      disk.fenced_hosts(0));
  }
  // A manager of an earlier release would never purge the disk.
  if (is_purged || state.config.deletion_retention == 0s ||
      state.upgrade.get_pool_version() < kThirdPoolVersion) {
    change.purge_disk(disk);
    change.add_event(pb::EventRecord::DISK_DELETED, call.client.name, disk,
                     fmt::format("deleted and purged disk {}", disk.name()));
    return {};
  }
  *disk.mutable_rates() = state.catalog.get_configured_rates(**stored);
  disk.set_deletion_time_ms(
      std::max<int64_t>(1, state.loop.get_wall_time().time_since_epoch() / 1ms));
  adopt_deletion_count(state, disk);
  change.delete_disk(disk);
  change.add_event(pb::EventRecord::DISK_DELETED, call.client.name, disk,
                   "deleted disk " + disk.name());
  return {};
}

/// Returns the identifier of the disk.
Result<DiskId> plan_recovery(const ApiCall& call, CatalogChange& change) {
  FieldReader fields(call.input);
  const std::string name = fields.read_name("name");
  const bool allows_overcommit = fields.read_flag("allow_overcommit");
  const bool releases_space = fields.read_flag("release_space");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  const Result<pb::DiskRecord> deleted = resolve_deleted_disk(call);
  FLOWDISK_RETURN_IF_ERROR(deleted);
  Json input = {{"policy", deleted->policy_name()}};
  if (call.state.catalog.find_policy(deleted->policy_name()) == nullptr) {
    input = describe_rates(deleted->rates(), /*is_enforced=*/true);
    input.erase("policy_state");
  }
  input["name"] = name.empty() ? deleted->name() : name;
  input["size_bytes"] = deleted->size_bytes();
  input["allow_overcommit"] = allows_overcommit;
  input["reserve_space"] = deleted->has_reserved_space() && !releases_space;
  // The disk gets its policy as a new disk does, and keeps what the servers know of it.
  pb::DiskRecord disk;
  disk.set_id(deleted->id());
  disk.set_attach_epoch(deleted->attach_epoch());
  disk.set_previous_host(deleted->previous_host());
  disk.set_attach_epoch_floor(deleted->attach_epoch_floor());
  disk.set_blank_attach_epoch(deleted->blank_attach_epoch());
  disk.set_is_resized(deleted->is_resized());
  disk.set_deletion_count(deleted->deletion_count());
  disk.set_migration_epoch(deleted->migration_epoch());
  disk.set_revocation_sequence(deleted->revocation_sequence());
  disk.set_space_reservation_sequence(deleted->space_reservation_sequence());
  copy_fenced_hosts(*deleted, disk);
  disk.set_has_libvirt_domain(deleted->has_libvirt_domain());
  disk.set_libvirt_domain_uuid(deleted->libvirt_domain_uuid());
  disk.set_minimum_attach_epoch(deleted->minimum_attach_epoch());
  disk.set_lineage(deleted->lineage());
  disk.set_serial(deleted->serial());
  disk.set_has_unknown_layers(deleted->has_unknown_layers());
  if (deleted->has_view()) {
    *disk.mutable_view() = deleted->view();
  }
  if (deleted->has_layers()) {
    *disk.mutable_layers() = deleted->layers();
  }
  FLOWDISK_RETURN_IF_ERROR(plan_disk_creation(call, input, std::move(disk), change));
  change.finish_recovery(deleted->id());
  return deleted->id();
}

Result<> plan_purge(const ApiCall& call, CatalogChange& change) {
  const Result<pb::DiskRecord> disk = resolve_deleted_disk(call);
  FLOWDISK_RETURN_IF_ERROR(disk);
  change.purge_disk(*disk);
  change.add_event(pb::EventRecord::DISK_PURGED, call.client.name, *disk,
                   "purged disk " + disk->name());
  return {};
}

}  // namespace

void delete_disk(const ApiCall& call, ReplyCallback reply) {
  commit_and_reply(call, plan_deletion, describe_nothing, std::move(reply));
}

Result<Json> list_deleted_disks(const ApiCall& call) {
  return list_by_name(
      call, call.state.catalog.get_deleted_disks(),
      [&](const std::string& id, const pb::DiskRecord& disk) {
        return Json{
            {"id", id},
            {"name", disk.name()},
            {"size_bytes", disk.size_bytes()},
            {"deletion_time", format_unix_time(disk.deletion_time_ms() / 1000)},
            {"purge_time", format_unix_time(call.state.purger.get_purge_time_ms(disk) / 1000)}};
      });
}

void recover_disk(const ApiCall& call, ReplyCallback reply) {
  const auto id = std::make_shared<DiskId>();
  call.state.writer.submit(
      [&call, id](CatalogChange& change) -> Result<> {
        const Result<DiskId> planned = plan_recovery(call, change);
        FLOWDISK_RETURN_IF_ERROR(planned);
        *id = *planned;
        return {};
      },
      [&state = call.state, id,
       reply = add_admission_warning(call, std::move(reply))](const Result<>& result) mutable {
        reply(result ? show_disk({state, state.catalog.find_disk(*id)->name()})
                     : std::unexpected(result.error()));
      });
}

void purge_disk(const ApiCall& call, ReplyCallback reply) {
  commit_and_reply(call, plan_purge, describe_nothing, std::move(reply));
}

}  // namespace flowdisk
