// Detaching disks.
#include <fmt/format.h>

#include "manager/api/api_handlers.h"
#include "manager/api/revocation_wait.h"
#include "manager/catalog/epoch_renewer.h"
#include "manager/catalog/export_generation.h"
#include "manager/catalog/metadata_restore.h"
#include "manager/catalog/restore_guard.h"
#include "manager/snapshots/reader_revocation.h"

namespace flowdisk {
namespace {

/// Covers a host's search for a new leader.
constexpr Duration kClientReportTimeout = 3s;
/// Covers the close of a client that has just exited.
constexpr Duration kClientCloseTimeout = 1s;
/// `AttachmentFeed` ends a release sooner than this.
constexpr Duration kDetachTimeout = 5s;

struct DetachRequest {
  /// Of the disk, or of the reader's record.
  std::string name;
  /// Empty selects every host of the disk.
  std::string host;
  bool is_forced = false;
  /// The request has no effect unless `is_writable_source` holds for `host`.
  bool is_for_return_migration = false;
  /// A fenced VM of `host` may continue from its image, so `host` stays fenced.
  bool has_saved_vm = false;
  /// It is no error if other hosts than `host` have the disk.
  bool is_conditional = false;
  /// Of the disk, or of the reader's snapshot. Empty accepts any.
  std::string expected_id;
  /// Of the request for the hosts' client reports.
  uint64_t report_request_id = 0;
  /// Runs once the detachment is committed or refused.
  std::function<void()> on_finished = [] {};
};

/// Returns true if `host` loses its write access with the first write of the disk's other host.
bool is_writable_source(const pb::DiskRecord& disk, const std::string& host) {
  return (host == disk.host() || host == disk.standby_host()) &&
         get_write_access(disk, host == disk.host() ? disk.standby_host() : disk.host()) ==
             pb::Attachment::WRITE_ON_REQUEST;
}

/// Returns the hosts whose exports `request` ends.
std::vector<std::string> list_detached_hosts(const pb::DiskRecord* disk,
                                             const DetachRequest& request) {
  std::vector<std::string> hosts;
  if (disk != nullptr &&
      (!request.is_for_return_migration || is_writable_source(*disk, request.host))) {
    hosts = list_export_hosts(*disk);
  }
  std::erase_if(hosts,
                [&](const auto& host) { return !request.host.empty() && host != request.host; });
  return hosts;
}

/// A client of an export that has ended waits for ever, because the socket never returns.
Result<> check_no_clients(const ApiCall& call, const DetachRequest& request) {
  const LeaderState& state = call.state;
  const pb::DiskRecord* disk = state.catalog.find_disk(request.name);
  for (const std::string& host : list_detached_hosts(disk, request)) {
    const auto count = state.clients.find_client_count(host, disk->id(), request.report_request_id);
    if (request.is_forced || count == 0U) {
      continue;
    }
    if (request.is_for_return_migration) {
      return make_error(ErrorCode::kConflict,
                        "disk {} is migrating from host {}, which may still have a client; end "
                        "the client and detach that host before a migration to it",
                        quote_text(call.name), quote_text(host));
    }
    const std::string subject =
        fmt::format("{} {}", is_reader(*disk) ? "snapshot" : "disk", quote_text(call.name));
    if (count) {
      return make_error(ErrorCode::kConflict,
                        "{} has {} connected {} on host {}; stop {}, or use force (--force)",
                        subject, *count, count == 1U ? "client" : "clients", quote_text(host),
                        count == 1U ? "it" : "them");
    }
    return make_error(ErrorCode::kConflict,
                      "{} may have a client on host {}, which does not answer the manager; "
                      "use force (--force) if its VM has ended",
                      subject, quote_text(host));
  }
  return {};
}

/// After a restore, an export may have ended by force, which a plain detachment would hide.
Result<> check_restored_exports(const LeaderState& state, const pb::DiskRecord& disk,
                                const DetachRequest& request) {
  for (const std::string& host : list_detached_hosts(&disk, request)) {
    FLOWDISK_RETURN_IF_ERROR(request.is_forced ? Result<>()
                                               : check_restored_export(state, disk, host));
  }
  return {};
}

bool has_all_reports(const ApiCall& call, const DetachRequest& request) {
  const pb::DiskRecord* disk = call.state.catalog.find_disk(request.name);
  return std::ranges::all_of(list_detached_hosts(disk, request), [&](const std::string& host) {
    return call.state.clients.find_client_count(host, disk->id(), request.report_request_id)
        .has_value();
  });
}

/// `disk` has no export of `request.host`. Ends one that the restored record may lack, which can
/// only be a standby export. Returns true if `disk` has changed.
Result<bool> end_unreported_export(const LeaderState& state, const DetachRequest& request,
                                   uint64_t revision, pb::DiskRecord& disk) {
  if (!has_restored_owner(disk) ||
      has_detachment_after(disk, request.host, make_revision(disk.attach_epoch_floor(), 0))) {
    return false;
  }
  if (const Result<> reported = check_no_unreported_owner(state, disk); !reported) {
    if (!request.is_forced) {
      return std::unexpected(reported.error());
    }
    if (assume_unreported_owner(state, disk).host().empty()) {
      return make_error(ErrorCode::kConflict,
                        "no server knows which host has disk {} since the restored backup; start "
                        "every host, or detach the disk with force (--force) and without a host",
                        quote_text(disk.name()));
    }
  }
  if (disk.standby_host().empty()) {
    raise_migration_epoch(disk);
  }
  return record_detachment_since_restore(disk, request.host, revision);
}

/// Plans a request for a host that has no export in `disk`.
Result<> plan_detachment_without_export(const ApiCall& call, const DetachRequest& request,
                                        pb::DiskRecord disk, CatalogChange& change) {
  const std::string& host = request.host;
  bool was_fenced = remove_fenced_host(disk, host);
  // Release 0.3.0 has not recorded this at the forced detachment.
  if (was_fenced && host == disk.previous_host() && disk.host().empty()) {
    disk.set_is_previous_host_fenced(true);
  }
  // A hook does not know whether an image still exists.
  was_fenced |= call.client.role != Role::kHook && remove_fenced_image(disk, host);
  if (!was_fenced && !disk.host().empty() && !request.is_conditional) {
    return make_error(ErrorCode::kConflict, "disk {} is attached to host {}, not to host {}",
                      quote_text(disk.name()), quote_text(disk.host()), quote_text(host));
  }
  const Result<bool> has_changed =
      end_unreported_export(call.state, request, change.get_revision(), disk);
  FLOWDISK_RETURN_IF_ERROR(has_changed);
  if (*has_changed) {
    change.put_disk_and_revoke(disk, get_oldest_owner_epoch(disk));
  } else if (was_fenced) {
    change.put_disk(disk);
  }
  if (was_fenced) {
    change.add_event(
        pb::EventRecord::DISK_DETACHED, call.client.name, disk,
        fmt::format("confirmed that host {} runs no fenced VM of disk {}", host, disk.name()),
        host);
  }
  return {};
}

Result<> plan_detachment(const ApiCall& call, const DetachRequest& request, CatalogChange& change) {
  const std::string& host = request.host;
  const auto stored = resolve_disk(call.state.catalog, call.name, request.expected_id);
  FLOWDISK_RETURN_IF_ERROR(stored);
  if (request.is_for_return_migration && !is_writable_source(**stored, host)) {
    return {};
  }
  pb::DiskRecord before = assume_unreported_owner(call.state, **stored);
  if (!host.empty() && host != before.host()) {
    before = **stored;
  } else if (!request.is_forced && before.attach_epoch() != (*stored)->attach_epoch()) {
    return check_no_unreported_owner(call.state, **stored);
  }
  pb::DiskRecord disk = before;
  const bool ends_export = !list_detached_hosts(&disk, request).empty();
  if (request.has_saved_vm && !ends_export) {
    if (record_fenced_image(disk, host)) {
      change.put_disk(disk);
    }
    return {};
  }
  if (!ends_export && !host.empty()) {
    return plan_detachment_without_export(call, request, std::move(disk), change);
  }
  // Force also ends the exports that the backup lacks.
  const bool is_recorded =
      request.is_forced && record_detachment_since_restore(disk, host, change.get_revision());
  if (!ends_export) {
    if (is_recorded) {
      raise_migration_epoch(disk);
      change.put_disk_and_revoke(disk, get_oldest_owner_epoch(disk));
    }
    return request.is_forced ? Result<>() : check_no_unreported_owner(call.state, disk);
  }
  if (host.empty() && !request.is_forced) {
    FLOWDISK_RETURN_IF_ERROR(check_no_unreported_migration(call.state, disk));
  }
  FLOWDISK_RETURN_IF_ERROR(check_restored_exports(call.state, disk, request));
  FLOWDISK_RETURN_IF_ERROR(check_no_clients(call, request));
  if (host.empty() || disk.standby_host().empty()) {
    disk.set_previous_host(disk.host());
    disk.set_is_previous_host_fenced(request.is_forced);
    disk.clear_host();
  } else if (host == disk.host()) {
    FLOWDISK_RETURN_IF_ERROR(check_restored_migration(call.state, disk));
    assign_owner(disk, disk.standby_host(), change.get_revision());
  }
  disk.clear_standby_host();
  if (!before.standby_host().empty() || (host.empty() && has_restored_owner(before))) {
    raise_migration_epoch(disk);
  } else {
    adopt_ended_migration(call.state, disk);
  }
  if (request.is_forced) {
    record_fenced_hosts(before, disk);
  } else {
    for (const std::string& detached_host : list_detached_hosts(&before, request)) {
      record_detachment_since_restore(disk, detached_host, change.get_revision());
      // A hook that gets no reply to its detachment, or is refused, learns from this record that
      // its VM was not fenced.
      if (disk.has_libvirt_domain()) {
        record_detached_export(*disk.mutable_detached_exports(), detached_host,
                               get_export_generation(before, detached_host));
      }
    }
  }
  change.put_disk_and_revoke(disk, get_oldest_owner_epoch(disk));
  change.add_event(pb::EventRecord::DISK_DETACHED, call.client.name, disk,
                   fmt::format("detached disk {} from host {}{}", disk.name(),
                               fmt::join(list_detached_hosts(&before, request), " and host "),
                               request.is_forced ? " by force" : ""),
                   host.empty() ? before.host() : host);
  return {};
}

Result<> plan_reader_detachment(const ApiCall& call, const DetachRequest& request,
                                CatalogChange& change) {
  const pb::DiskRecord* reader = call.state.catalog.find_disk(request.name);
  if (reader == nullptr) {
    return {};
  }
  FLOWDISK_RETURN_IF_ERROR(check_expected_id(
      call.name, format_snapshot_id(reader->view().ancestors(0)), request.expected_id));
  FLOWDISK_RETURN_IF_ERROR(check_no_clients(call, request));
  // A silent host may still have clients, and servers of release 0.3.0 refuse no series.
  if (has_all_reports(call, request)) {
    revoke_reader(call.state.catalog, *reader, change);
  } else {
    change.purge_disk(*reader);
  }
  change.add_event(pb::EventRecord::SNAPSHOT_DETACHED, call.client.name, *reader,
                   fmt::format("detached snapshot {} from host {}{}", call.name, reader->host(),
                               request.is_forced ? " by force" : ""),
                   reader->host());
  return {};
}

/// Returns an empty string if `request.host` has no export.
std::string find_vhost_user_socket(const ApiCall& call, const DetachRequest& request) {
  const pb::DiskRecord* disk = call.state.catalog.find_disk(call.name);
  if (list_detached_hosts(disk, request).empty()) {
    return {};
  }
  const pb::AttachmentStatus* status = call.state.feed.find_status(*disk, request.host);
  return status != nullptr ? status->vhost_user_socket() : "";
}

void commit_detachment(const ApiCall& call, const DetachRequest& request, ReplyCallback reply) {
  if (request.name != call.name) {
    return call.state.writer.submit(
        [&call, request](CatalogChange& change) {
          return plan_reader_detachment(call, request, change);
        },
        [request, on_done = describe_after_success(call, describe_nothing, std::move(reply))](
            const Result<>& result) mutable {
          request.on_finished();
          on_done(result);
        });
  }
  const auto is_released = [&call] {
    const pb::DiskRecord* disk = call.state.catalog.find_disk(call.name);
    return disk == nullptr || (!call.state.feed.is_release_pending(disk->id()) &&
                               call.state.released_writes.is_log_durable(disk->id()));
  };
  const auto ended_socket = std::make_shared<std::string>();
  auto send_reply = [is_hook = call.client.role == Role::kHook, ended_socket,
                     reply = std::move(reply)](Result<Json> disk) mutable {
    if (disk && is_hook) {
      // A hook may name any disk here, but may read none.
      disk = Json{{"name", disk->at("name")},
                  {"ended_vhost_user_socket", make_nullable(*ended_socket)}};
    }
    reply(std::move(disk));
  };
  call.state.writer.submit(
      [&call, request, ended_socket](CatalogChange& change) {
        *ended_socket = find_vhost_user_socket(call, request);
        return plan_detachment(call, request, change);
      },
      [request,
       on_done = describe_after_success(
           call, show_disk, delay_reply(call, is_released, kDetachTimeout, std::move(send_reply)))](
          const Result<>& result) mutable {
        request.on_finished();
        on_done(result);
      });
}

void collect_client_reports(const ApiCall& call, DetachRequest request, ReplyCallback reply) {
  const pb::DiskRecord* disk = call.state.catalog.find_disk(request.name);
  const std::vector<std::string> hosts = list_detached_hosts(disk, request);
  if (!hosts.empty() && !request.is_forced) {
    // The commit may come long after the reports.
    call.state.feed.begin_detachment(disk->id(), hosts);
    request.on_finished = [&feed = call.state.feed, id = disk->id(), hosts] {
      feed.end_detachment(id, hosts);
    };
  }
  request.report_request_id = call.state.clients.request_reports(hosts);
  const Time close_deadline = call.state.loop.now() + kClientCloseTimeout;
  const auto is_decided = [&call, request, close_deadline] {
    const pb::DiskRecord* stored = call.state.catalog.find_disk(call.name);
    if (stored != nullptr && request.host == stored->host() &&
        !check_restored_migration(call.state, *stored)) {
      return false;
    }
    if (stored != nullptr && !check_restored_exports(call.state, *stored, request)) {
      return false;
    }
    // A host sends its replay log before it reports that the export has no client.
    if (stored != nullptr && !request.is_forced &&
        !call.state.released_writes.is_log_durable(stored->id())) {
      return false;
    }
    return check_no_clients(call, request).has_value() ||
           (call.state.loop.now() >= close_deadline && has_all_reports(call, request));
  };
  call.state.feed.wait_until(is_decided, kClientReportTimeout,
                             [&call, request, reply = std::move(reply)](bool) mutable {
                               commit_detachment(call, request, std::move(reply));
                             });
}

void start_detachment(const ApiCall& call, DetachRequest request, ReplyCallback reply) {
  if (request.is_forced) {
    return collect_client_reports(call, std::move(request), std::move(reply));
  }
  // A leader without an etcd quorum could neither commit nor withdraw `is_detaching`.
  call.state.writer.confirm_quorum(
      [&call, request = std::move(request), reply = std::move(reply)]() mutable {
        collect_client_reports(call, std::move(request), std::move(reply));
      });
}

}  // namespace

void detach_disk(const ApiCall& call, ReplyCallback reply) {
  FieldReader fields(call.input);
  DetachRequest request{call.name, fields.read_name("host"), fields.read_flag("force")};
  if (call.name.contains('@')) {
    return reply(std::unexpected(resolve_disk(call.state.catalog, call.name).error()));
  }
  request.has_saved_vm = fields.read_flag("has_saved_vm");
  request.is_conditional = fields.read_flag("if_attached");
  request.expected_id = fields.read_name("expected_id");
  fields.add_result(authorize_host(call, request.host, request.is_forced));
  if (const Result<> valid = fields.finish(); !valid) {
    return reply(std::unexpected(valid.error()));
  }
  if (request.is_forced) {
    reply = delay_until_revoked(call.state, {call.name}, std::move(reply));
  }
  start_detachment(call, std::move(request), std::move(reply));
}

void detach_reader(const ApiCall& call, std::string name, bool is_forced, std::string expected_id,
                   ReplyCallback reply) {
  start_detachment(
      call,
      {.name = std::move(name), .is_forced = is_forced, .expected_id = std::move(expected_id)},
      std::move(reply));
}

void detach_former_source(const ApiCall& call, const AttachRequest& attachment,
                          ReplyCallback reply) {
  DetachRequest request{.name = call.name,
                        .host = attachment.host,
                        .is_for_return_migration = true,
                        .expected_id = attachment.expected_id};
  if (list_detached_hosts(call.state.catalog.find_disk(call.name), request).empty()) {
    return reply(describe_nothing(call));
  }
  start_detachment(call, std::move(request), std::move(reply));
}

}  // namespace flowdisk
