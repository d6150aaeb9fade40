// Creation, policy and size of disks.
#include "manager/api/api_handlers.h"
#include "manager/api/disk_planner.h"

namespace flowdisk {
namespace {

constexpr Duration kHostTimeout = 3s;

/// `host` may be empty.
Json describe_sockets(const LeaderState& state, const pb::DiskRecord& disk,
                      const std::string& host) {
  const pb::AttachmentStatus* status = state.feed.find_status(disk, host);
  return {
      {"nbd_uri", make_nullable(status != nullptr ? status->nbd_uri() : "")},
      {"vhost_user_socket", make_nullable(status != nullptr ? status->vhost_user_socket() : "")}};
}

Json describe_exports(const LeaderState& state, const pb::DiskRecord& disk) {
  Json exports = Json::array();
  for (const std::string& host : list_export_hosts(disk)) {
    const std::optional<uint32_t> client_count = state.clients.find_client_count(host, disk.id());
    Json& item = exports.emplace_back(describe_sockets(state, disk, host));
    item["host"] = host;
    item["client_count"] = client_count ? Json(*client_count) : Json();
  }
  return exports;
}

Json describe_disk(const LeaderState& state, const pb::DiskRecord& disk) {
  Json item =
      describe_rates(state.catalog.get_configured_rates(disk), state.feed.is_policy_enforced(disk));
  item["name"] = disk.name();
  item["id"] = format_disk_id(disk.id());
  item["size_bytes"] = disk.size_bytes();
  item["serial"] = make_nullable(disk.serial());
  item["reserve_space"] = disk.has_reserved_space();
  item["policy"] = make_nullable(disk.policy_name());
  item["origin"] = describe_origin(state.catalog, disk);
  item["snapshot_count"] = state.catalog.get_snapshots().count_snapshots(get_lineage(disk));
  item["host"] = make_nullable(disk.host());
  item["standby_host"] = make_nullable(disk.standby_host());
  item["attach_epoch"] = disk.attach_epoch();
  item["fenced_hosts"] = Json::array_t(disk.fenced_hosts().begin(), disk.fenced_hosts().end());
  item["exports"] = describe_exports(state, disk);
  item.update(describe_sockets(state, disk, disk.host()));
  return item;
}

Result<> plan_creation(const ApiCall& call, CatalogChange& change) {
  return DiskPlanner(call, change).plan_creation(call.input);
}

Result<> plan_bulk_creation(const ApiCall& call, CatalogChange& change) {
  FieldReader fields(call.input);
  fields.require_fields({"disks"});
  const std::span<const Json> entries = fields.read_array("disks", kMaxBulkEntryCount);
  DiskPlanner planner(call, change, fields.read_flag("allow_overcommit"));
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  for (size_t index = 0; index < entries.size(); ++index) {
    if (const Result<> planned = planner.plan_creation(entries[index]); !planned) {
      return locate_error(planned.error(), "disks", index);
    }
  }
  return {};
}

Result<Json> describe_bulk_creation(const ApiCall& call) {
  return Json{{"created_count", call.input.at("disks").size()}};
}

Result<> plan_policy_change(const ApiCall& call, CatalogChange& change) {
  const auto stored = resolve_disk(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(stored);
  FieldReader fields(call.input);
  pb::DiskRecord disk = **stored;
  const bool leaves_policy = fields.read_flag("leave_policy");
  FLOWDISK_RETURN_IF_ERROR(DiskPlanner(call, change).plan_policy(disk, fields, leaves_policy));
  const std::string& old_policy = (*stored)->policy_name();
  change.add_event(pb::EventRecord::DISK_CHANGED, call.client.name, disk,
                   fmt::format("gave disk {} {}{}", disk.name(), format_policy(disk),
                               old_policy.empty() || old_policy == disk.policy_name()
                                   ? ""
                                   : " instead of policy " + old_policy));
  return {};
}

Result<> plan_resize(const ApiCall& call, CatalogChange& change) {
  FieldReader fields(call.input);
  const uint64_t size = read_size(fields);
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  const auto stored = resolve_disk(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(stored);
  pb::DiskRecord disk = **stored;
  if (size < disk.size_bytes()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size_bytes {} is below the current size {}; a disk cannot shrink", size,
                      disk.size_bytes());
  }
  disk.set_size_bytes(size);
  change.require_space();
  // The servers keep the size for a metadata restore, in a label that release 0.2.1 cannot read.
  if (call.state.upgrade.is_finalized()) {
    disk.set_is_resized(true);
    change.put_layers(disk);
  } else {
    change.put_disk(disk);
  }
  change.add_event(pb::EventRecord::DISK_CHANGED, call.client.name, disk,
                   fmt::format("resized disk {} from {} to {} bytes", disk.name(),
                               (*stored)->size_bytes(), size));
  return {};
}

}  // namespace

Result<const pb::DiskRecord*> resolve_disk(const Catalog& catalog, std::string_view name) {
  if (name.contains('@')) {
    return make_error(ErrorCode::kNotFound,
                      "disk {} does not exist; only a snapshot's name has '@'", quote_text(name));
  }
  return resolve_flow(catalog, name);
}

Result<const pb::DiskRecord*> resolve_disk(const Catalog& catalog, std::string_view name,
                                           std::string_view expected_id) {
  const auto disk = resolve_disk(catalog, name);
  FLOWDISK_RETURN_IF_ERROR(disk);
  FLOWDISK_RETURN_IF_ERROR(check_expected_id(name, format_disk_id((*disk)->id()), expected_id));
  return disk;
}

Result<> check_expected_id(std::string_view name, std::string_view id,
                           std::string_view expected_id) {
  if (expected_id.empty() || id == expected_id) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "{} has the id {}, but expected_id is {}",
                    quote_text(name), id, quote_text(expected_id));
}

Result<const pb::DiskRecord*> resolve_flow(const Catalog& catalog, std::string_view name) {
  if (const pb::DiskRecord* disk = catalog.find_disk(name)) {
    return disk;
  }
  return make_error(ErrorCode::kNotFound, "disk {} does not exist", quote_text(name));
}

Result<> plan_disk_creation(const ApiCall& call, const Json& input, pb::DiskRecord disk,
                            CatalogChange& change) {
  return DiskPlanner(call, change).plan_creation(input, std::move(disk));
}

Result<Json> list_disks(const ApiCall& call) {
  constexpr std::string_view kStates[] = {"attached", "detached"};
  FieldReader query(call.input);
  Page page(query);
  const std::string search = query.read_text("search");
  const std::string state = query.read_choice("state", kStates);
  FLOWDISK_RETURN_IF_ERROR(query.finish());
  const NameMap<pb::DiskRecord>& disks = call.state.catalog.get_disks();
  for (auto entry = disks.upper_bound(page.get_after()); entry != disks.end(); ++entry) {
    const auto& [name, disk] = *entry;
    if (!is_reader(disk) && (state.empty() || (state == "detached") == disk.host().empty()) &&
        matches_search(name, search) && !page.add_item(name, describe_disk(call.state, disk))) {
      break;
    }
  }
  return page.finish();
}

Result<Json> show_disk(const ApiCall& call) {
  const auto disk = resolve_disk(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(disk);
  return describe_disk(call.state, **disk);
}

void create_disk(const ApiCall& call, ReplyCallback reply) {
  admit_and_reply(call, plan_creation, show_created<show_disk>, std::move(reply));
}

void create_disks(const ApiCall& call, ReplyCallback reply) {
  admit_and_reply(call, plan_bulk_creation, describe_bulk_creation, std::move(reply));
}

void set_disk_policy(const ApiCall& call, ReplyCallback reply) {
  admit_and_reply(call, plan_policy_change, show_disk, std::move(reply));
}

ReplyCallback delay_until_host_serves(const ApiCall& call, ReplyCallback reply) {
  const auto is_applied = [&call] {
    const pb::DiskRecord* disk = call.state.catalog.find_disk(call.name);
    return disk == nullptr || !call.state.peers.is_connected(Role::kHost, disk->host()) ||
           call.state.feed.is_serving(*disk, disk->revision());
  };
  return delay_reply(call, is_applied, kHostTimeout, std::move(reply));
}

void resize_disk(const ApiCall& call, ReplyCallback reply) {
  // The caller can grow the guest next.
  commit_and_reply(call, plan_resize, show_disk, delay_until_host_serves(call, std::move(reply)));
}

}  // namespace flowdisk
