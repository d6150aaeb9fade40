// Attaching disks.
#include "manager/api_handlers.h"
#include "manager/export_generation.h"

namespace flowdisk {
namespace {

/// Covers a host's search for a new leader.
constexpr Duration kHostConnectionTimeout = 3s;
constexpr Duration kExportTimeout = 20s;
constexpr std::string_view kProtocols[] = {"nbd", "vhost-user"};

struct AttachRequest {
  std::string disk_name;
  std::string host;
  bool is_forced = false;
  bool is_migration = false;
  bool needs_vhost_user = false;
};

bool has_failed(const pb::AttachmentStatus* status, const pb::DiskRecord& disk) {
  return status != nullptr && status->attach_epoch() == disk.attach_epoch() &&
         (status->state() == pb::AttachmentStatus::FAILED ||
          status->state() == pb::AttachmentStatus::FENCED);
}

/// Waits for the hosts' connections, commits the attachments and waits for the exports.
class AttachOperation : public std::enable_shared_from_this<AttachOperation> {
 public:
  /// `reply` receives an array of exports.
  AttachOperation(const ApiCall& call, std::vector<AttachRequest> requests, ReplyCallback reply)
      : state_(call.state),
        client_(call.client),
        requests_(std::move(requests)),
        reply_(std::move(reply)) {}

  void start() {
    const auto is_settled = [this](const AttachRequest& request) {
      return state_.peers.is_connected(Role::kHost, request.host) || !is_known_host(request.host);
    };
    state_.feed.wait_until([=, this] { return std::ranges::all_of(requests_, is_settled); },
                           kHostConnectionTimeout,
                           [self = shared_from_this()](bool) { self->commit_attachments(); });
  }

 private:
  bool is_known_host(const std::string& host) const {
    return state_.flows.get_hosts().contains(host) ||
           std::ranges::count(state_.config.host_names, host) > 0;
  }

  void commit_attachments() {
    state_.writer.submit(
        [this](CatalogChange& change) -> Result<> {
          for (const AttachRequest& request : requests_) {
            FLOWDISK_RETURN_IF_ERROR(plan_attachment(request, change));
          }
          return {};
        },
        [self = shared_from_this()](const Result<>& result) { self->handle_committed(result); });
  }

  Result<> plan_attachment(const AttachRequest& request, CatalogChange& change) const {
    const auto stored = resolve_disk(state_.catalog, request.disk_name);
    FLOWDISK_RETURN_IF_ERROR(stored);
    if (!is_known_host(request.host)) {
      return make_error(ErrorCode::kNotFound, "host {} does not exist", quote_text(request.host));
    }
    if (!state_.peers.is_connected(Role::kHost, request.host)) {
      return make_error(ErrorCode::kConflict, "host {} is not connected to the manager",
                        quote_text(request.host));
    }
    if (request.needs_vhost_user && !state_.upgrade.is_finalized()) {
      return make_error(
          ErrorCode::kConflict,
          "protocol \"vhost-user\" needs 'flowdisk upgrade finalize', because its VMs "
          "would not survive a rollback");
    }
    pb::DiskRecord disk = **stored;
    if (client_.role == Role::kHook && request.is_migration) {
      FLOWDISK_RETURN_IF_ERROR(check_migration_source(disk, request.host));
    }
    if (disk.host().empty()) {
      assign_owner(disk, request.host, change.get_revision());
      put_attachment(disk, request, change);
    } else if (disk.host() == request.host) {
      if (has_failed(state_.feed.find_status(disk, request.host), disk)) {
        assign_owner(disk, request.host, change.get_revision());
        put_attachment(disk, request, change);
      }
    } else if (request.is_forced) {
      assign_owner(disk, request.host, change.get_revision());
      record_fenced_hosts(**stored, disk);
      change.put_disk_and_revoke(disk, disk.attach_epoch());
      change.add_event(pb::EventRecord::DISK_FORCE_ATTACHED, client_.name, disk,
                       fmt::format("forced disk {} from host {} to host {}", disk.name(),
                                   (*stored)->host(), request.host),
                       request.host);
    } else if (!request.is_migration) {
      return make_error(ErrorCode::kConflict,
                        "disk {} is attached to host {}; detach it, or use force (--force) or "
                        "migrate (--migrate)",
                        quote_text(disk.name()), quote_text(disk.host()));
    } else if (disk.standby_host().empty()) {
      disk.set_standby_host(request.host);
      set_export_generation(disk, request.host, change.get_revision());
      put_attachment(disk, request, change);
    } else if (disk.standby_host() != request.host) {
      return make_error(ErrorCode::kConflict, "disk {} is migrating between hosts {} and {}",
                        quote_text(disk.name()), quote_text(disk.host()),
                        quote_text(disk.standby_host()));
    }
    return {};
  }

  void put_attachment(const pb::DiskRecord& disk, const AttachRequest& request,
                      CatalogChange& change) const {
    change.put_disk(disk);
    change.add_event(pb::EventRecord::DISK_ATTACHED, client_.name, disk,
                     fmt::format("attached disk {} to host {}{}", disk.name(), request.host,
                                 disk.standby_host().empty() ? "" : " for a migration"),
                     request.host);
  }

  /// A hook does not learn from which host a VM arrives, so no fenced VM may exist anywhere.
  /// Removes the fenced hosts that cannot have one: the hook lets one domain per host use a disk.
  Result<> check_migration_source(pb::DiskRecord& disk, const std::string& destination) const {
    if (disk.host().empty() || (disk.host() == destination && disk.standby_host().empty())) {
      return make_error(ErrorCode::kConflict,
                        "disk {} is attached to no other host, so the VM that migrates is fenced",
                        quote_text(disk.name()));
    }
    remove_fenced_host(disk, destination);
    if (state_.clients.find_client_count(disk.host(), disk.id()) > 0U) {
      remove_fenced_host(disk, disk.host());
    }
    if (!disk.fenced_hosts().empty()) {
      return make_error(
          ErrorCode::kConflict,
          "disk {0} cannot migrate while host {1} may run a fenced VM; destroy that VM, or "
          "if it has ended, run 'flowdisk disk detach {2} --host {3}'",
          quote_text(disk.name()), quote_text(disk.fenced_hosts(0)), disk.name(),
          disk.fenced_hosts(0));
    }
    return {};
  }

  void handle_committed(const Result<>& result) {
    if (!result) {
      reply_(std::unexpected(result.error()));
      return;
    }
    state_.feed.wait_until([this] { return collect_exports(); }, kExportTimeout,
                           [self = shared_from_this()](bool) { self->send_reply(); });
  }

  /// Returns the export, or `ErrorCode::kUnavailable` while the host has yet to confirm.
  Result<Json> find_export(const AttachRequest& request) const {
    const pb::DiskRecord* disk = state_.catalog.find_disk(request.disk_name);
    const auto fail = [&](ErrorCode code, std::string_view problem) {
      return make_error(code, "disk {} was attached to host {}, but {}",
                        quote_text(request.disk_name), quote_text(request.host), problem);
    };
    if (disk == nullptr || (disk->host() != request.host && disk->standby_host() != request.host)) {
      return fail(ErrorCode::kConflict, "another request detached it");
    }
    const pb::AttachmentStatus* status = state_.feed.find_status(*disk, request.host);
    if (has_failed(status, *disk)) {
      return fail(ErrorCode::kIo, status->state() == pb::AttachmentStatus::FENCED
                                      ? "the servers refused its session"
                                      : "the export failed: " + status->error());
    }
    if (status != nullptr &&
        (!disk->standby_host().empty() || state_.feed.is_serving(disk->id()))) {
      if (request.needs_vhost_user && status->vhost_user_socket().empty()) {
        return fail(ErrorCode::kConflict, "its agent serves NBD only; upgrade the agent");
      }
      return Json{{"disk", request.disk_name},
                  {"host", request.host},
                  {"nbd_uri", status->nbd_uri()},
                  {"vhost_user_socket", make_nullable(status->vhost_user_socket())}};
    }
    return fail(ErrorCode::kUnavailable,
                disk->is_awaiting_share()
                    ? "disks on silent hosts hold the whole limit of its aggregated policy"
                    : "the host has not confirmed the export");
  }

  /// Returns true once every export is confirmed or one has failed.
  bool collect_exports() {
    while (exports_.size() < requests_.size()) {
      Result<Json> disk_export = find_export(requests_[exports_.size()]);
      if (!disk_export) {
        return disk_export.error().code != ErrorCode::kUnavailable;
      }
      exports_.push_back(std::move(*disk_export));
    }
    return true;
  }

  void send_reply() {
    if (exports_.size() == requests_.size()) {
      reply_(Json(std::move(exports_)));
    } else {
      reply_(std::unexpected(find_export(requests_[exports_.size()]).error()));
    }
  }

  LeaderState& state_;
  const Identity& client_;
  std::vector<AttachRequest> requests_;
  ReplyCallback reply_;
  Json::array_t exports_;
};

bool read_needs_vhost_user(FieldReader& fields) {
  return fields.read_choice("protocol", kProtocols) == "vhost-user";
}

Result<AttachRequest> parse_request(const ApiCall& call) {
  FieldReader fields(call.input);
  fields.require_fields({"host"});
  AttachRequest request{call.name, fields.read_name("host"), fields.read_flag("force"),
                        fields.read_flag("migrate"), read_needs_vhost_user(fields)};
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  if (request.is_forced && request.is_migration) {
    return make_error(ErrorCode::kInvalidArgument, "force and migrate exclude each other");
  }
  FLOWDISK_RETURN_IF_ERROR(authorize_host(call, request.host, request.is_forced));
  return request;
}

Result<std::vector<AttachRequest>> parse_bulk_requests(const Json& input) {
  FieldReader fields(input);
  fields.require_fields({"attachments"});
  const std::span<const Json> entries = fields.read_array("attachments", kMaxBulkEntryCount);
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  std::vector<AttachRequest> requests;
  std::set<std::string> disk_names;
  for (size_t index = 0; index < entries.size(); ++index) {
    FieldReader entry(entries[index]);
    entry.require_fields({"disk", "host"});
    requests.push_back({entry.read_name("disk"), entry.read_name("host"), entry.read_flag("force"),
                        /*is_migration=*/false, read_needs_vhost_user(entry)});
    if (!disk_names.insert(requests.back().disk_name).second) {
      entry.add_result(make_error(ErrorCode::kInvalidArgument, "disk {} is listed twice",
                                  quote_text(requests.back().disk_name)));
    }
    if (const Result<> valid = entry.finish(); !valid) {
      return locate_error(valid.error(), "attachments", index);
    }
  }
  return requests;
}

}  // namespace

Result<> authorize_host(const ApiCall& call, const std::string& host, bool is_forced) {
  if (call.client.role != Role::kHook || (host == call.client.name && !is_forced)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "the hook certificate of host {} cannot use {}",
                    quote_text(call.client.name), is_forced ? "force" : "host " + quote_text(host));
}

void attach_disk(const ApiCall& call, ReplyCallback reply) {
  const Result<AttachRequest> request = parse_request(call);
  if (!request) {
    return reply(std::unexpected(request.error()));
  }
  auto on_done = [reply = std::move(reply)](const Result<Json>& exports) mutable {
    reply(exports ? Result<Json>(exports->front()) : exports);
  };
  std::make_shared<AttachOperation>(call, std::vector{*request}, std::move(on_done))->start();
}

void attach_disks(const ApiCall& call, ReplyCallback reply) {
  auto requests = parse_bulk_requests(call.input);
  if (!requests) {
    return reply(std::unexpected(requests.error()));
  }
  auto on_done = [reply = std::move(reply)](Result<Json> exports) mutable {
    reply(exports ? Result<Json>(Json{{"items", std::move(*exports)}}) : exports);
  };
  std::make_shared<AttachOperation>(call, std::move(*requests), std::move(on_done))->start();
}

}  // namespace flowdisk
