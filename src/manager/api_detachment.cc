// Detaching disks.
#include <fmt/format.h>

#include "manager/api_handlers.h"

namespace flowdisk {
namespace {

/// Covers a host's search for a new leader.
constexpr Duration kClientReportTimeout = 3s;
/// Covers the close of a client that has just exited.
constexpr Duration kClientCloseTimeout = 1s;
/// `AttachmentFeed` ends a release sooner than this.
constexpr Duration kDetachTimeout = 5s;

struct DetachRequest {
  /// Empty selects every host of the disk.
  std::string host;
  bool is_forced = false;
  /// Of the request for the hosts' client reports.
  uint64_t report_request_id = 0;
};

/// Returns the hosts whose exports `request` ends.
std::vector<std::string> list_detached_hosts(const pb::DiskRecord* disk,
                                             const DetachRequest& request) {
  std::vector<std::string> hosts;
  if (disk != nullptr) {
    hosts = list_export_hosts(*disk);
  }
  std::erase_if(hosts,
                [&](const auto& host) { return !request.host.empty() && host != request.host; });
  return hosts;
}

/// A client of an export that has ended waits for ever, because the socket never returns.
Result<> check_no_clients(const ApiCall& call, const DetachRequest& request) {
  const LeaderState& state = call.state;
  const pb::DiskRecord* disk = state.catalog.find_disk(call.name);
  for (const std::string& host : list_detached_hosts(disk, request)) {
    const auto count = state.clients.find_client_count(host, disk->id(), request.report_request_id);
    if (request.is_forced || count == 0U) {
      continue;
    }
    if (count) {
      return make_error(ErrorCode::kConflict,
                        "disk {} has {} connected {} on host {}; stop {}, or use force (--force)",
                        quote_text(call.name), *count, count == 1U ? "client" : "clients",
                        quote_text(host), count == 1U ? "it" : "them");
    }
    if (!state.peers.is_legacy(Role::kHost, host)) {
      return make_error(ErrorCode::kConflict,
                        "disk {} may have a client on host {}, which does not answer the manager; "
                        "use force (--force) if its VM has ended",
                        quote_text(call.name), quote_text(host));
    }
  }
  return {};
}

bool has_all_reports(const ApiCall& call, const DetachRequest& request) {
  const pb::DiskRecord* disk = call.state.catalog.find_disk(call.name);
  return std::ranges::all_of(list_detached_hosts(disk, request), [&](const std::string& host) {
    return call.state.clients.find_client_count(host, disk->id(), request.report_request_id)
        .has_value();
  });
}

Result<> plan_detachment(const ApiCall& call, const DetachRequest& request, CatalogChange& change) {
  const std::string& host = request.host;
  const auto stored = resolve_disk(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(stored);
  pb::DiskRecord disk = **stored;
  const bool ends_export = !list_detached_hosts(&disk, request).empty();
  if (remove_fenced_host(disk, host) && !ends_export) {
    change.put_disk(disk);
    change.add_event(
        pb::EventRecord::DISK_DETACHED, call.client.name, disk,
        fmt::format("confirmed that host {} runs no fenced VM of disk {}", host, disk.name()),
        host);
    return {};
  }
  if (disk.host().empty()) {
    return {};
  }
  if (!ends_export) {
    return make_error(ErrorCode::kConflict, "disk {} is attached to host {}, not to host {}",
                      quote_text(disk.name()), quote_text(disk.host()), quote_text(host));
  }
  FLOWDISK_RETURN_IF_ERROR(check_no_clients(call, request));
  if (host.empty() || disk.standby_host().empty()) {
    disk.set_previous_host(disk.host());
    disk.clear_host();
  } else if (host == disk.host()) {
    assign_owner(disk, disk.standby_host(), change.get_revision());
  }
  disk.clear_standby_host();
  if (request.is_forced) {
    record_fenced_hosts(**stored, disk);
  }
  change.put_disk_and_revoke(disk, disk.attach_epoch() + (disk.host().empty() ? 1 : 0));
  change.add_event(pb::EventRecord::DISK_DETACHED, call.client.name, disk,
                   fmt::format("detached disk {} from host {}{}", disk.name(),
                               fmt::join(list_detached_hosts(*stored, request), " and host "),
                               request.is_forced ? " by force" : ""),
                   host.empty() ? (*stored)->host() : host);
  return {};
}

void commit_detachment(const ApiCall& call, const DetachRequest& request, ReplyCallback reply) {
  const auto is_released = [&call] {
    const pb::DiskRecord* disk = call.state.catalog.find_disk(call.name);
    return disk == nullptr || !call.state.feed.is_release_pending(disk->id());
  };
  call.state.writer.submit(
      [&call, request](CatalogChange& change) { return plan_detachment(call, request, change); },
      describe_after_success(call, show_disk,
                             delay_reply(call, is_released, kDetachTimeout, std::move(reply))));
}

}  // namespace

void detach_disk(const ApiCall& call, ReplyCallback reply) {
  FieldReader fields(call.input);
  DetachRequest request{fields.read_name("host"), fields.read_flag("force")};
  fields.add_result(authorize_host(call, request.host, request.is_forced));
  if (const Result<> valid = fields.finish(); !valid) {
    return reply(std::unexpected(valid.error()));
  }
  request.report_request_id = call.state.clients.request_reports(
      list_detached_hosts(call.state.catalog.find_disk(call.name), request));
  const Time close_deadline = call.state.loop.now() + kClientCloseTimeout;
  const auto is_decided = [&call, request, close_deadline] {
    return check_no_clients(call, request).has_value() ||
           (call.state.loop.now() >= close_deadline && has_all_reports(call, request));
  };
  call.state.feed.wait_until(is_decided, kClientReportTimeout,
                             [&call, request, reply = std::move(reply)](bool) mutable {
                               commit_detachment(call, request, std::move(reply));
                             });
}

}  // namespace flowdisk
