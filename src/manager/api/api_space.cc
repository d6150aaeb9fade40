// The space of disks and snapshots, which the servers count on request, and reserved space.
#include "manager/api/api_handlers.h"
#include "manager/snapshots/clones.h"
#include "protocol/layer_table.h"

namespace flowdisk {
namespace {

/// The servers answer from counters.
constexpr Duration kStoredSpaceTimeout = 2s;
/// The servers scan the layers. Below a client's timeout for a read.
constexpr Duration kExclusiveSpaceTimeout = 9s;

Callback<void(Result<uint64_t>)> reply_with_field(std::string key, ReplyCallback reply) {
  return [key = std::move(key), reply = std::move(reply)](const Result<uint64_t>& bytes) mutable {
    reply(bytes ? Result<Json>(Json{{key, *bytes}}) : std::unexpected(bytes.error()));
  };
}

Result<> plan_space_change(const ApiCall& call, CatalogChange& change) {
  FieldReader fields(call.input);
  fields.require_fields({"reserve_space"});
  const bool is_reserved = fields.read_flag("reserve_space");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  const auto stored = resolve_disk(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(stored);
  pb::DiskRecord disk = **stored;
  if (disk.has_reserved_space() == is_reserved) {
    return {};
  }
  FLOWDISK_RETURN_IF_ERROR(call.state.upgrade.check_finalized("reserve_space"));
  for (const std::string& host : list_export_hosts(disk)) {
    if (!call.state.peers.is_connected(Role::kHost, host)) {
      return make_error(ErrorCode::kConflict,
                        "disk {} is attached to host {}, which is not connected and would not "
                        "learn of the change",
                        quote_text(call.name), quote_text(host));
    }
  }
  disk.set_has_reserved_space(is_reserved);
  change.require_space();
  change.put_disk(disk);
  change.add_event(
      pb::EventRecord::DISK_CHANGED, call.client.name, disk,
      fmt::format("{} the space of disk {}", is_reserved ? "reserved" : "released", disk.name()));
  return {};
}

}  // namespace

void set_disk_space(const ApiCall& call, ReplyCallback reply) {
  commit_and_reply(call, plan_space_change, show_disk,
                   delay_until_host_serves(call, std::move(reply)));
}

void show_disk_space(const ApiCall& call, ReplyCallback reply) {
  const auto disk = resolve_disk(call.state.catalog, call.name);
  if (!disk) {
    return reply(std::unexpected(disk.error()));
  }
  if (!call.state.upgrade.is_finalized()) {
    return reply(make_error(ErrorCode::kConflict,
                            "the servers count a disk's space after 'flowdisk upgrade finalize'"));
  }
  const DiskIdSet parts = list_lineage_disks(call.state.catalog, **disk);
  call.state.space_survey.count_bytes(
      [&](uint64_t id, const std::vector<GroupId>& groups) {
        pb::ControlMessage message;
        pb::StoredSpaceRequest& request = *message.mutable_stored_space_request();
        request.set_id(id);
        request.mutable_groups()->Assign(groups.begin(), groups.end());
        request.mutable_disks()->Assign(parts.begin(), parts.end());
        return message;
      },
      kStoredSpaceTimeout, reply_with_field("used_bytes", std::move(reply)));
}

void show_snapshot_space(const ApiCall& call, ReplyCallback reply) {
  const auto resolved = resolve_snapshot(call.state.catalog, "snapshot", call.name);
  if (!resolved) {
    return reply(std::unexpected(resolved.error()));
  }
  const DiskLayer snapshot = decode_snapshot_id(resolved->snapshot->id());
  const pb::LayerTable& table = call.state.catalog.find_any_disk(snapshot.disk)->layers();
  call.state.space_survey.count_bytes(
      [&](uint64_t id, const std::vector<GroupId>& groups) {
        pb::ControlMessage message;
        pb::ExclusiveSpaceRequest& request = *message.mutable_exclusive_space_request();
        request.set_id(id);
        request.mutable_groups()->Assign(groups.begin(), groups.end());
        request.set_disk(snapshot.disk);
        request.set_first_layer(find_lowest_hidden_layer(table, snapshot.layer));
        request.set_snapshot_layer(snapshot.layer);
        request.set_next_layer(find_unreleased_layer(table, snapshot.layer + 1));
        return message;
      },
      kExclusiveSpaceTimeout, reply_with_field("exclusive_bytes", std::move(reply)));
}

}  // namespace flowdisk
