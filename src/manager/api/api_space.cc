// The space of disks and snapshots, which the servers count on request.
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

}  // namespace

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
