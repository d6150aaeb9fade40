// Creation, listing, deletion and rollback of snapshots.
#include "manager/api/api_handlers.h"
#include "manager/api/disk_planner.h"
#include "manager/catalog/restore_guard.h"
#include "manager/snapshots/clones.h"
#include "manager/status/node_status.h"
#include "placement/map_transitions.h"
#include "protocol/layer_table.h"

namespace flowdisk {
namespace {

Json describe_snapshot(const LeaderState& state, const pb::DiskRecord& disk,
                       const pb::SnapshotRecord& snapshot) {
  Json::array_t hosts;
  Json::array_t exports;
  for (const pb::DiskRecord* reader :
       state.catalog.list_readers(disk.name() + "@" + snapshot.name())) {
    const pb::AttachmentStatus* status = state.feed.find_status(*reader, reader->host());
    const auto client_count = state.clients.find_client_count(reader->host(), reader->id());
    hosts.emplace_back(reader->host());
    exports.push_back({{"host", reader->host()},
                       {"since", make_nullable(reader->bitmap_name())},
                       {"nbd_uri", make_nullable(status != nullptr ? status->nbd_uri() : "")},
                       {"client_count", client_count ? Json(*client_count) : Json()}});
  }
  return {{"snapshot", disk.name() + "@" + snapshot.name()},
          {"disk", disk.name()},
          {"name", snapshot.name()},
          {"id", format_snapshot_id(snapshot.id())},
          {"size_bytes", snapshot.size_bytes()},
          {"time",
           snapshot.time_ms() != 0 ? Json(format_unix_time(snapshot.time_ms() / 1000)) : Json()},
          {"hosts", std::move(hosts)},
          {"exports", std::move(exports)}};
}

Result<std::vector<SnapshotName>> parse_creation(const Json& input) {
  std::set<std::string> disk_names;
  return parse_bulk_entries<SnapshotName>(input, "snapshots", [&](const Json& entry) {
    Result<SnapshotName> name = parse_snapshot_name(
        "snapshot", entry.is_string() ? entry.get<std::string>() : entry.dump());
    if (name && !disk_names.insert(name->disk).second) {
      name = make_error(ErrorCode::kInvalidArgument, "disk {} is listed twice",
                        quote_text(name->disk));
    }
    return name;
  });
}

Result<> plan_deletion(const ApiCall& call, CatalogChange& change) {
  FLOWDISK_RETURN_IF_ERROR(FieldReader(call.input).finish());
  const auto resolved = resolve_snapshot(call.state.catalog, "snapshot", call.name);
  FLOWDISK_RETURN_IF_ERROR(resolved);
  const auto [disk, snapshot] = *resolved;
  for (const pb::DiskRecord* reader : call.state.catalog.list_readers(disk->name())) {
    if (get_export_name(*reader) == call.name) {
      return make_error(ErrorCode::kConflict, "snapshot {} is attached to host {}; detach it first",
                        quote_text(call.name), quote_text(reader->host()));
    }
    if (reader->bitmap_name() == snapshot->name()) {
      return make_error(
          ErrorCode::kConflict,
          "snapshot {} is attached to host {} with the changes since {}; detach it first",
          quote_text(get_export_name(*reader)), quote_text(reader->host()),
          quote_text(snapshot->name()));
    }
  }
  change.delete_snapshot(*snapshot);
  change.add_event(pb::EventRecord::SNAPSHOT_DELETED, call.client.name, *disk,
                   "deleted snapshot " + call.name);
  return {};
}

Result<> plan_rollback(const ApiCall& call, CatalogChange& change) {
  const LeaderState& state = call.state;
  FLOWDISK_RETURN_IF_ERROR(FieldReader(call.input).finish());
  const auto resolved = resolve_snapshot(state.catalog, "snapshot", call.name);
  FLOWDISK_RETURN_IF_ERROR(resolved);
  const auto [disk, snapshot] = *resolved;
  if (!disk->host().empty()) {
    return make_error(ErrorCode::kConflict, "disk {} is attached to host {}; detach it first",
                      quote_text(disk->name()), quote_text(disk->host()));
  }
  // After a metadata restore, a VM may be using the disk, or the name may belong to another one.
  FLOWDISK_RETURN_IF_ERROR(check_restored_attachment(state, *disk));
  pb::DiskRecord successor =
      derive_successor(state.catalog, *disk, *snapshot, generate_disk_id(state));
  FLOWDISK_RETURN_IF_ERROR(check_generation_count(successor, call.name));
  inherit_reserved_room(*disk, successor);
  if (successor.size_bytes() > disk->size_bytes()) {
    change.require_space();
  }
  change.replace_disk(*disk, successor);
  change.add_event(
      pb::EventRecord::DISK_ROLLED_BACK, call.client.name, successor,
      fmt::format("rolled disk {} back to snapshot {}", disk->name(), snapshot->name()));
  return {};
}

Result<Json> show_snapshot_disk(const ApiCall& call) {
  return show_disk({call.state, call.name.substr(0, call.name.find('@'))});
}

}  // namespace

Result<SnapshotName> parse_snapshot_name(std::string_view parameter, std::string_view text) {
  const size_t separator = text.find('@');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "{} must be DISK@NAME, got {}", parameter,
                      quote_text(text));
  }
  SnapshotName name{std::string(text.substr(0, separator)),
                    std::string(text.substr(separator + 1))};
  FLOWDISK_RETURN_IF_ERROR(validate_name(fmt::format("DISK of {}", parameter), name.disk));
  FLOWDISK_RETURN_IF_ERROR(validate_name(fmt::format("NAME of {}", parameter), name.name));
  return name;
}

Result<ResolvedSnapshot> resolve_snapshot(const Catalog& catalog, std::string_view parameter,
                                          std::string_view text) {
  const Result<SnapshotName> name = parse_snapshot_name(parameter, text);
  FLOWDISK_RETURN_IF_ERROR(name);
  const auto disk = resolve_disk(catalog, name->disk);
  FLOWDISK_RETURN_IF_ERROR(disk);
  const auto* snapshot = catalog.get_snapshots().find_snapshot(get_lineage(**disk), name->name);
  if (snapshot == nullptr) {
    return make_error(ErrorCode::kNotFound, "snapshot {} does not exist", quote_text(text));
  }
  if ((*disk)->has_unknown_layers() ||
      catalog.find_any_disk(snapshot->id().disk())->has_unknown_layers()) {
    return make_error(ErrorCode::kConflict,
                      "snapshot {} waits for every server's report after a metadata restore",
                      quote_text(text));
  }
  return ResolvedSnapshot{*disk, snapshot};
}

Result<> check_generation_count(const pb::DiskRecord& disk, std::string_view snapshot_name) {
  // A reader of the disk's snapshots has one more ancestor.
  if (disk.view().ancestors_size() >= kMaxAncestorCount) {
    return make_error(
        ErrorCode::kConflict,
        "snapshot {} descends from the maximum of {} clones and rollbacks; export and "
        "import it instead",
        quote_text(snapshot_name), kMaxAncestorCount - 1);
  }
  return {};
}

Json describe_origin(const Catalog& catalog, const pb::DiskRecord& disk) {
  if (disk.view().ancestors().empty()) {
    return {};
  }
  const pb::SnapshotRecord* snapshot =
      catalog.get_snapshots().find_snapshot(disk.view().ancestors(0));
  const pb::DiskRecord* parent =
      snapshot != nullptr ? catalog.find_lineage_disk(snapshot->lineage()) : nullptr;
  return parent != nullptr && parent->deletion_time_ms() == 0
             ? parent->name() + "@" + snapshot->name()
             : format_snapshot_id(disk.view().ancestors(0));
}

Result<Json> list_snapshots(const ApiCall& call) {
  FieldReader query(call.input);
  Page page(query);
  const std::string disk_name = query.read_name("disk");
  FLOWDISK_RETURN_IF_ERROR(query.finish());
  const Catalog& catalog = call.state.catalog;
  if (!disk_name.empty()) {
    FLOWDISK_RETURN_IF_ERROR(resolve_disk(catalog, disk_name));
  }
  const std::string& after = page.get_after();
  const std::string after_disk = after.substr(0, after.find('@'));
  for (auto entry = catalog.get_disks().lower_bound(std::max(disk_name, after_disk));
       entry != catalog.get_disks().end() && (disk_name.empty() || entry->first == disk_name);
       ++entry) {
    const auto& [name, disk] = *entry;
    for (const auto* snapshot : catalog.get_snapshots().list_snapshots(get_lineage(disk))) {
      const std::string key = make_key(name + "@", snapshot->sequence());
      if ((name != after_disk || key > after) &&
          !page.add_item(key, describe_snapshot(call.state, disk, *snapshot))) {
        return page.finish();
      }
    }
  }
  return page.finish();
}

Result<Json> show_snapshot(const ApiCall& call) {
  const auto resolved = resolve_snapshot(call.state.catalog, "snapshot", call.name);
  FLOWDISK_RETURN_IF_ERROR(resolved);
  return describe_snapshot(call.state, *resolved->disk, *resolved->snapshot);
}

void create_snapshots(const ApiCall& call, ReplyCallback reply) {
  Result<std::vector<SnapshotName>> names = parse_creation(call.input);
  if (!names) {
    return reply(std::unexpected(names.error()));
  }
  auto on_done = [count = names->size(),
                  reply = std::move(reply)](const Result<size_t>& instant_count) mutable {
    if (!instant_count) {
      return reply(std::unexpected(instant_count.error()));
    }
    Json body{{"created_count", count}};
    if (*instant_count > 1) {
      body["warning"] = fmt::format(
          "the disks are on {} hosts, and only those of one host share an instant", *instant_count);
    }
    reply(std::move(body));
  };
  call.state.snapshots.create_snapshots(std::move(*names), call.client.name, std::move(on_done));
}

void delete_snapshot(const ApiCall& call, ReplyCallback reply) {
  commit_and_reply(call, plan_deletion, describe_nothing, std::move(reply));
}

void roll_back_disk(const ApiCall& call, ReplyCallback reply) {
  commit_and_reply(call, plan_rollback, show_snapshot_disk, std::move(reply));
}

}  // namespace flowdisk
