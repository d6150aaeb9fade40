// The used and the reserved space of a disk.
#include "manager/api/api_handlers.h"
#include "manager/catalog/ownership.h"
#include "manager/space/space_admission.h"

namespace flowdisk {
namespace {

/// Covers a server's poll if the notice is lost.
constexpr Duration kAcknowledgementTimeout = 3s;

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
  for (const std::string& host : list_export_hosts(disk)) {
    if (!call.state.peers.is_connected(Role::kHost, host)) {
      return make_error(ErrorCode::kConflict,
                        "disk {} is attached to host {}, which is not connected and would not "
                        "learn of the change",
                        quote_text(call.name), quote_text(host));
    }
  }
  disk.set_has_reserved_space(is_reserved);
  FLOWDISK_RETURN_IF_ERROR(admit_disk_space(call.state, disk));
  change.put_disk(disk);
  change.add_event(
      pb::EventRecord::DISK_CHANGED, call.client.name, disk,
      fmt::format("{} the space of disk {}", is_reserved ? "reserved" : "released", disk.name()));
  return {};
}

/// Runs `on_done` once the used bytes of the disk `call.name` are current, if it exists.
void refresh_usage(const ApiCall& call, Task on_done) {
  if (const pb::DiskRecord* disk = call.state.catalog.find_disk(call.name)) {
    call.state.usage.refresh_disk(disk->id(), std::move(on_done));
  } else {
    on_done();
  }
}

}  // namespace

Json describe_disk_space(const LeaderState& state, const pb::DiskRecord& disk) {
  const std::optional<uint64_t> used_bytes = state.usage.count_bytes(disk.id());
  return {{"size_bytes", disk.size_bytes()},
          {"used_bytes", used_bytes ? Json(*used_bytes) : Json()},
          {"reserve_space", disk.has_reserved_space()}};
}

ReplyCallback await_space_reservations(const ApiCall& call, ReplyCallback reply) {
  LeaderState& state = call.state;
  const auto is_settled = [&state, sequence = state.catalog.get_space_reservation_sequence()] {
    return state.catalog.get_space_reservation_sequence() == sequence ||
           state.space_reservations.is_acknowledged();
  };
  return delay_reply(call, is_settled, kAcknowledgementTimeout, std::move(reply));
}

void show_measured_disk(const ApiCall& call, ReplyCallback reply) {
  refresh_usage(call, [&call, reply = std::move(reply)]() mutable { reply(show_disk(call)); });
}

void set_disk_space(const ApiCall& call, ReplyCallback reply) {
  refresh_usage(call, [&call, reply = std::move(reply)]() mutable {
    commit_and_reply(call, plan_space_change, show_disk,
                     await_host(call, await_space_reservations(call, std::move(reply))));
  });
}

}  // namespace flowdisk
