// Attaching disks.
#include "manager/api/api_handlers.h"
#include "manager/api/revocation_wait.h"
#include "manager/catalog/epoch_renewer.h"
#include "manager/catalog/export_generation.h"
#include "manager/catalog/metadata_restore.h"
#include "manager/catalog/restore_guard.h"

namespace flowdisk {
namespace {

/// Covers a host's search for a new leader.
constexpr Duration kHostConnectionTimeout = 3s;
/// Covers the same search by the hook of a migration's source.
constexpr Duration kConsentTimeout = 10s;
constexpr Duration kExportTimeout = 20s;
constexpr std::string_view kProtocols[] = {"nbd", "vhost-user"};

bool has_state(const pb::AttachmentStatus* status, const pb::DiskRecord& disk,
               pb::AttachmentStatus::State state) {
  return status != nullptr && status->attach_epoch() == disk.attach_epoch() &&
         status->state() == state;
}

/// Waits for the hosts' connections, commits the attachments and waits for the exports.
class AttachOperation : public std::enable_shared_from_this<AttachOperation> {
 public:
  AttachOperation(const ApiCall& call, std::vector<AttachRequest> requests,
                  CatalogWriter::Planner plan, ReplyCallback reply)
      : state_(call.state),
        client_(call.client),
        requests_(std::move(requests)),
        plan_(std::move(plan)),
        reply_(std::move(reply)) {
    std::vector<std::string> forced_disks;
    for (const AttachRequest& request : requests_) {
      if (request.is_forced) {
        forced_disks.push_back(request.disk_name);
      }
    }
    if (!forced_disks.empty()) {
      reply_ = delay_until_revoked(state_, std::move(forced_disks), std::move(reply_));
    }
  }

  void start() {
    if (requests_.empty() || !is_consent_missing(requests_.front())) {
      return wait_for_hosts();
    }
    state_.feed.wait_until([this] { return !is_consent_missing(requests_.front()); },
                           kConsentTimeout,
                           [self = shared_from_this()](bool) { self->wait_for_hosts(); });
  }

 private:
  void wait_for_hosts() {
    const auto is_settled = [this](const AttachRequest& request) {
      return !is_known_host(request.host) ||
             (state_.peers.is_connected(Role::kHost, request.host) && check_restore(request));
    };
    state_.feed.wait_until([=, this] { return std::ranges::all_of(requests_, is_settled); },
                           kHostConnectionTimeout,
                           [self = shared_from_this()](bool) { self->commit_attachments(); });
  }

  /// Every former host of a domain knows its UUID, so a migration also needs the source's consent.
  bool is_consent_missing(const AttachRequest& request) const {
    const pb::DiskRecord* disk = state_.catalog.find_disk(request.disk_name);
    if (client_.role != Role::kHook || !request.is_migration || disk == nullptr) {
      return false;
    }
    // A request that fails for another cause does not wait.
    pb::DiskRecord planned = *disk;
    record_domain(planned, request);
    return check_migration_source(planned, request.host) && authorize_hook(*disk, request) &&
           !has_consent(*disk, request.host);
  }

  bool has_consent(const pb::DiskRecord& disk, const std::string& destination) const {
    return std::ranges::any_of(list_export_hosts(disk), [&](const std::string& host) {
      return host == destination || state_.consents.has_consent(disk.id(), host, state_.loop.now());
    });
  }

  bool is_known_host(const std::string& host) const {
    return state_.flows.get_hosts().contains(host) ||
           std::ranges::count(state_.config.host_names, host) > 0;
  }

  Result<> check_restore(const AttachRequest& request) const {
    const pb::DiskRecord* disk = state_.catalog.find_disk(request.disk_name);
    if (disk == nullptr) {
      return {};
    }
    // These requests can make the standby host the owner.
    if (request.is_forced ? request.host == disk->standby_host()
                          : request.is_migration && request.host == disk->host()) {
      FLOWDISK_RETURN_IF_ERROR(check_restored_migration(state_, *disk));
    }
    // A host with an export may record a domain, and replace a fenced attach epoch.
    if (client_.role == Role::kHook) {
      FLOWDISK_RETURN_IF_ERROR(check_restored_export(state_, *disk, request.host));
    }
    if (!request.is_forced) {
      return check_restored_attachment(state_, *disk);
    }
    // An owner keeps its attach epoch, which only its report shows.
    if (has_restored_owner(*disk) && !state_.reconciler.has_inventory(request.host) &&
        assume_unreported_owner(state_, *disk).host() == request.host) {
      return make_error(ErrorCode::kConflict,
                        "host {} has not yet reported its attachments; repeat the command",
                        quote_text(request.host));
    }
    return {};
  }

  void commit_attachments() {
    state_.writer.submit(
        [this](CatalogChange& change) -> Result<> {
          for (const AttachRequest& request : requests_) {
            FLOWDISK_RETURN_IF_ERROR(plan_ ? check_host(request)
                                           : plan_attachment(request, change));
          }
          return plan_ ? plan_(change) : Result<>();
        },
        [self = shared_from_this()](const Result<>& result) { self->handle_committed(result); });
  }

  Result<> check_host(const AttachRequest& request) const {
    if (!is_known_host(request.host)) {
      return make_error(ErrorCode::kNotFound, "host {} does not exist", quote_text(request.host));
    }
    if (!state_.peers.is_connected(Role::kHost, request.host)) {
      return make_error(ErrorCode::kConflict, "host {} is not connected to the manager",
                        quote_text(request.host));
    }
    return {};
  }

  Result<> plan_attachment(const AttachRequest& request, CatalogChange& change) const {
    const auto stored = resolve_disk(state_.catalog, request.disk_name, request.expected_id);
    FLOWDISK_RETURN_IF_ERROR(stored);
    FLOWDISK_RETURN_IF_ERROR(check_host(request));
    if (request.needs_vhost_user && state_.upgrade.get_pool_version() < kThirdPoolVersion) {
      return make_error(
          ErrorCode::kConflict,
          "protocol \"vhost-user\" needs 'flowdisk upgrade finalize', because its VMs "
          "would not survive a rollback");
    }
    FLOWDISK_RETURN_IF_ERROR(check_restore(request));
    const pb::DiskRecord before =
        request.is_forced ? assume_unreported_owner(state_, **stored) : **stored;
    pb::DiskRecord disk = before;
    bool has_changed = adopt_deletion_count(state_, disk);
    has_changed |= client_.role == Role::kHook && record_domain(disk, request);
    has_changed |=
        request.is_forced && record_detachment_since_restore(disk, "", change.get_revision());
    if (client_.role == Role::kHook && request.is_migration) {
      FLOWDISK_RETURN_IF_ERROR(check_migration_source(disk, request.host));
    }
    // The other requests create no export.
    if (client_.role == Role::kHook && (request.is_migration || disk.host().empty())) {
      FLOWDISK_RETURN_IF_ERROR(authorize_hook(**stored, request));
    }
    if (client_.role == Role::kHook && request.is_migration && !has_consent(disk, request.host)) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the hook of host {} has reported no migration of disk {}; run 'flowdisk "
                        "disk attach {} --host {} --migrate' as an admin, and repeat the command",
                        quote_text(disk.host()), quote_text(disk.name()), disk.name(),
                        request.host);
    }
    const bool is_owner = disk.host() == request.host;
    const std::string other_host = is_owner ? disk.standby_host() : disk.host();
    // An export that has only lost its socket may have a client, and its agent retries by itself.
    const bool is_fenced =
        has_state(state_.feed.find_status(disk, request.host), disk, pb::AttachmentStatus::FENCED);
    // The stopped VM of such an export may still repeat its writes, so a new VM gets a new export.
    const bool is_revoked = (is_owner || disk.standby_host() == request.host) &&
                            get_write_access(disk, request.host) == pb::Attachment::WRITE_REVOKED;
    // Force also ends a migration that the backup lacks.
    const bool ends_migration = request.is_forced && has_restored_owner(before);
    if (disk.host().empty()) {
      assign_owner(disk, request.host, change.get_revision());
      put_attachment(disk, request, ends_migration, change);
    } else if (request.is_forced && !other_host.empty()) {
      if (is_revoked) {
        disk.clear_standby_host();
      }
      if (!is_owner || is_fenced || is_revoked) {
        assign_owner(disk, request.host, change.get_revision());
      }
      disk.clear_standby_host();
      record_fenced_hosts(before, disk);
      if (!before.standby_host().empty() || has_restored_owner(before)) {
        raise_migration_epoch(disk);
      }
      change.put_disk_and_revoke(disk, get_oldest_owner_epoch(disk));
      change.add_event(pb::EventRecord::DISK_FORCE_ATTACHED, client_.name, disk,
                       fmt::format("forced disk {} from host {} to host {}", disk.name(),
                                   other_host, request.host),
                       request.host);
    } else if (is_owner && !is_revoked) {
      if (is_fenced) {
        assign_owner(disk, request.host, change.get_revision());
        put_attachment(disk, request, ends_migration, change);
      } else if (has_changed) {
        put_disk(disk, ends_migration, change);
      }
    } else if (!request.is_migration) {
      return make_error(ErrorCode::kConflict,
                        "disk {} is attached to host {}; detach it, or use force (--force) or "
                        "migrate (--migrate)",
                        quote_text(disk.name()), quote_text(other_host));
    } else if (disk.standby_host().empty() || is_revoked) {
      if (is_owner) {
        assign_owner(disk, other_host, change.get_revision());
      }
      disk.set_standby_host(request.host);
      set_export_generation(disk, request.host, change.get_revision());
      put_attachment(disk, request, /*changes_migration=*/true, change);
    } else if (disk.standby_host() != request.host) {
      return make_error(ErrorCode::kConflict, "disk {} is migrating between hosts {} and {}",
                        quote_text(disk.name()), quote_text(disk.host()),
                        quote_text(disk.standby_host()));
    } else if (has_changed) {
      change.put_disk(disk);
    }
    return {};
  }

  static void put_disk(pb::DiskRecord disk, bool changes_migration, CatalogChange& change) {
    if (!changes_migration) {
      return change.put_disk(std::move(disk));
    }
    raise_migration_epoch(disk);
    change.put_disk_and_revoke(disk, get_oldest_owner_epoch(disk));
  }

  void put_attachment(const pb::DiskRecord& disk, const AttachRequest& request,
                      bool changes_migration, CatalogChange& change) const {
    put_disk(disk, changes_migration, change);
    change.add_event(pb::EventRecord::DISK_ATTACHED, client_.name, disk,
                     fmt::format("attached disk {} to host {}{}", disk.name(), request.host,
                                 disk.standby_host().empty() ? "" : " for a migration"),
                     request.host);
  }

  /// The hook lets one domain per host use a disk, so `request.host` runs no fenced one, although
  /// it may have saved that. Returns true if `disk` has changed.
  static bool record_domain(pb::DiskRecord& disk, const AttachRequest& request) {
    bool is_new_domain = !disk.has_libvirt_domain();
    disk.set_has_libvirt_domain(true);
    if (!request.domain_uuid.empty() && request.domain_uuid != disk.libvirt_domain_uuid()) {
      disk.set_libvirt_domain_uuid(request.domain_uuid);
      is_new_domain = true;
    }
    record_fenced_image(disk, request.host);
    return remove_fenced_host(disk, request.host) || is_new_domain;
  }

  /// No hook runs on the source of a migration, so the proof that a host was given the disk's
  /// domain is the domain's random UUID. The other cases show the host no data that it has not had.
  static Result<> authorize_hook(const pb::DiskRecord& disk, const AttachRequest& request) {
    const bool is_blank = disk.attach_epoch() == disk.blank_attach_epoch() &&
                          disk.attach_epoch_floor() == 0 && !disk.has_view();
    const bool is_last_host = disk.host().empty() && disk.previous_host() == request.host &&
                              !disk.is_previous_host_fenced() &&
                              std::ranges::count(disk.fenced_hosts(), request.host) == 0;
    if (is_blank || is_last_host || disk.host() == request.host ||
        disk.standby_host() == request.host ||
        (!request.domain_uuid.empty() && request.domain_uuid == disk.libvirt_domain_uuid())) {
      return {};
    }
    return make_error(
        ErrorCode::kPermissionDenied,
        "the hook certificate of host {0} cannot attach disk {1}, whose last recorded "
        "domain does not have this UUID; run 'flowdisk disk attach {2} --host {3}{4}' "
        "as an admin, and repeat the command",
        quote_text(request.host), quote_text(disk.name()), disk.name(), request.host,
        request.is_migration ? " --migrate" : "");
  }

  /// A hook does not learn from which host a VM arrives, so no fenced VM may exist anywhere.
  static Result<> check_migration_source(const pb::DiskRecord& disk,
                                         const std::string& destination) {
    if (disk.host().empty() || (disk.host() == destination && disk.standby_host().empty())) {
      return make_error(ErrorCode::kConflict,
                        "disk {} is attached to no other host, so the VM that migrates is fenced",
                        quote_text(disk.name()));
    }
    if (std::ranges::count(disk.fenced_hosts(), disk.host()) > 0) {
      return make_error(
          ErrorCode::kConflict,
          "disk {} cannot migrate while its own host {} may run a fenced VM; stop and "
          "start the disk's domain there while a manager answers",
          quote_text(disk.name()), quote_text(disk.host()));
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
    // The names may pass to other disks during the wait.
    for (const AttachRequest& request : requests_) {
      disk_ids_.push_back(state_.catalog.find_disk(request.disk_name)->id());
    }
    state_.feed.wait_until([this] { return collect_exports(); }, kExportTimeout,
                           [self = shared_from_this()](bool) { self->send_reply(); });
  }

  /// A hook starts a domain without a manager, unless its agent knows that the disk has migrated.
  bool has_seen_revision(const pb::DiskRecord& disk, const std::string& host,
                         uint64_t revision) const {
    const pb::AttachmentStatus* status = state_.feed.find_status(disk, host);
    // An agent that cannot save its state confirms no revision, and its VMs must be able to leave.
    return (status != nullptr && status->revision() >= revision) ||
           (state_.peers.is_connected(Role::kHost, host) &&
            state_.feed.get_state_problems().contains(host));
  }

  /// Returns the export that follows `exports_`, or `ErrorCode::kUnavailable` while the host has
  /// yet to confirm.
  Result<Json> find_next_export() const {
    const AttachRequest& request = requests_[exports_.size()];
    const pb::DiskRecord* disk = state_.catalog.find_disk(disk_ids_[exports_.size()]);
    const auto fail = [&](ErrorCode code, std::string_view problem) {
      return make_error(code, "disk {} was attached to host {}, but {}",
                        quote_text(request.disk_name), quote_text(request.host), problem);
    };
    if (disk == nullptr || (disk->host() != request.host && disk->standby_host() != request.host)) {
      return fail(ErrorCode::kConflict, "another request detached it");
    }
    const pb::AttachmentStatus* status = state_.feed.find_status(*disk, request.host);
    if (status != nullptr && status->revision() < get_export_generation(*disk, request.host)) {
      // It is a delayed status of an earlier export.
      status = nullptr;
    }
    if (has_state(status, *disk, pb::AttachmentStatus::FENCED)) {
      return fail(ErrorCode::kIo, "the servers refused its session");
    }
    if (has_state(status, *disk, pb::AttachmentStatus::FAILED)) {
      return fail(ErrorCode::kIo, "the export failed: " + status->error());
    }
    if (client_.role == Role::kHook && request.is_migration) {
      for (const std::string& host : list_export_hosts(*disk)) {
        if (host != request.host &&
            !has_seen_revision(*disk, host, get_export_generation(*disk, request.host))) {
          return fail(ErrorCode::kUnavailable,
                      fmt::format("host {} has not confirmed the migration; start its agent, or "
                                  "connect it to the manager",
                                  quote_text(host)));
        }
      }
    }
    if (status != nullptr &&
        (!disk->standby_host().empty() || state_.feed.is_serving(disk->id()))) {
      return Json{{"disk", get_export_name(*disk)},
                  {"host", request.host},
                  {"nbd_uri", status->nbd_uri()},
                  {"vhost_user_socket", make_nullable(status->vhost_user_socket())}};
    }
    return fail(ErrorCode::kUnavailable,
                state_.catalog.is_awaiting_share(*disk)
                    ? "disks on silent hosts hold the whole limit of its aggregated policy"
                    : "the host has not confirmed the export");
  }

  /// Returns true once every export is confirmed or one has failed.
  bool collect_exports() {
    while (exports_.size() < requests_.size()) {
      Result<Json> disk_export = find_next_export();
      if (!disk_export) {
        return disk_export.error().code != ErrorCode::kUnavailable;
      }
      exports_.push_back(std::move(*disk_export));
    }
    return true;
  }

  void send_reply() {
    if (exports_.size() == requests_.size()) {
      reply_(Json{{"items", std::move(exports_)}});
    } else {
      reply_(std::unexpected(find_next_export().error()));
    }
  }

  LeaderState& state_;
  const Identity& client_;
  std::vector<AttachRequest> requests_;
  CatalogWriter::Planner plan_;
  ReplyCallback reply_;
  /// Of `requests_`, once they are committed.
  std::vector<DiskId> disk_ids_;
  Json::array_t exports_;
};

/// Only the last host of a disk knows of a resize after the restored backup.
bool is_size_unconfirmed(const LeaderState& state, const pb::DiskRecord& disk) {
  return has_restored_owner(disk) &&
         ((!disk.host().empty() && !state.reconciler.has_inventory(disk.host())) ||
          !check_no_unreported_owner(state, disk));
}

/// The image of a saved VM does not name its attachment, so it may be that of any fenced host.
Result<Json> check_saved_vm(const ApiCall& call) {
  FieldReader fields(call.input);
  fields.require_fields({"host"});
  const std::string host = fields.read_name("host");
  // A hook of release 0.3.0 sends it.
  fields.read_flag("has_saved_vm");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  FLOWDISK_RETURN_IF_ERROR(authorize_host(call, host, /*is_forced=*/false));
  const auto stored = resolve_disk(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(stored);
  const pb::DiskRecord& disk = **stored;
  const auto& hosts = disk.fenced_hosts().empty() ? disk.fenced_image_hosts() : disk.fenced_hosts();
  if (hosts.empty()) {
    Json reply{{"disk_id", format_disk_id(disk.id())}, {"detached_export_generation", nullptr}};
    if (const auto entry =
            std::ranges::find(disk.detached_exports(), host, &pb::DiskRecord::DetachedExport::host);
        entry != disk.detached_exports().end()) {
      reply["detached_export_generation"] = entry->generation();
    } else if (call.client.role == Role::kHook) {
      reply["disk_id"] = nullptr;
    }
    return reply;
  }
  return make_error(ErrorCode::kConflict,
                    "the saved VM may be fenced, because host {0} has lost disk {1} by force; "
                    "delete every image of that host's VM, and run 'flowdisk disk detach {2} "
                    "--host {3}' as an admin",
                    quote_text(hosts[0]), quote_text(disk.name()), disk.name(), hosts[0]);
}

Result<Json> record_consent(const ApiCall& call) {
  FieldReader fields(call.input);
  fields.require_fields({"host"});
  const std::string host = fields.read_name("host");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  FLOWDISK_RETURN_IF_ERROR(authorize_host(call, host, /*is_forced=*/false));
  const auto disk = resolve_disk(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(disk);
  call.state.consents.add_consent((*disk)->id(), host, call.state.loop.now());
  return Json::object();
}

bool read_needs_vhost_user(FieldReader& fields) {
  return fields.read_choice("protocol", kProtocols) == "vhost-user";
}

Result<AttachRequest> parse_request(const ApiCall& call) {
  FieldReader fields(call.input);
  fields.require_fields({"host"});
  AttachRequest request{call.name, fields.read_name("host"), fields.read_flag("force"),
                        fields.read_flag("migrate"), read_needs_vhost_user(fields)};
  request.domain_uuid = fields.read_name("domain_uuid");
  request.expected_id = fields.read_name("expected_id");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  if (request.is_forced && request.is_migration) {
    return make_error(ErrorCode::kInvalidArgument, "force and migrate exclude each other");
  }
  FLOWDISK_RETURN_IF_ERROR(authorize_host(call, request.host, request.is_forced));
  return request;
}

Result<std::vector<AttachRequest>> parse_bulk_requests(const Json& input) {
  std::set<std::string> disk_names;
  return parse_bulk_entries<AttachRequest>(
      input, "attachments", [&](const Json& entry) -> Result<AttachRequest> {
        FieldReader fields(entry);
        fields.require_fields({"disk", "host"});
        AttachRequest request{fields.read_name("disk"), fields.read_name("host"),
                              fields.read_flag("force"),
                              /*is_migration=*/false, read_needs_vhost_user(fields)};
        if (!disk_names.insert(request.disk_name).second) {
          fields.add_result(make_error(ErrorCode::kInvalidArgument, "disk {} is listed twice",
                                       quote_text(request.disk_name)));
        }
        FLOWDISK_RETURN_IF_ERROR(fields.finish());
        return request;
      });
}

}  // namespace

Result<> authorize_host(const ApiCall& call, const std::string& host, bool is_forced) {
  if (call.client.role != Role::kHook || (host == call.client.name && !is_forced)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "the hook certificate of host {} cannot use {}",
                    quote_text(call.client.name), is_forced ? "force" : "host " + quote_text(host));
}

void start_attachments(const ApiCall& call, std::vector<AttachRequest> requests,
                       CatalogWriter::Planner plan, ReplyCallback reply) {
  std::make_shared<AttachOperation>(call, std::move(requests), std::move(plan), std::move(reply))
      ->start();
}

ReplyCallback select_first_item(ReplyCallback reply) {
  return [reply = std::move(reply)](const Result<Json>& result) mutable {
    reply(result ? Result<Json>(result->at("items").front()) : result);
  };
}

void attach_disk(const ApiCall& call, ReplyCallback reply) {
  const Result<AttachRequest> request = parse_request(call);
  if (!request) {
    return reply(std::unexpected(request.error()));
  }
  const pb::DiskRecord* disk = call.state.catalog.find_disk(call.name);
  const bool needs_warning =
      request->is_forced && disk != nullptr && is_size_unconfirmed(call.state, *disk);
  auto on_done = [needs_warning, reply = std::move(reply)](Result<Json> disk_export) mutable {
    if (disk_export && needs_warning) {
      (*disk_export)["warning"] =
          "the disk has the size of the restored backup until its previous host connects; repeat "
          "any later resize before its VM starts";
    }
    reply(std::move(disk_export));
  };
  auto start_attachment = [&call, request = *request,
                           on_done = std::move(on_done)](const Result<Json>& detached) mutable {
    if (!detached) {
      return on_done(detached);
    }
    start_attachments(call, {request}, nullptr, select_first_item(std::move(on_done)));
  };
  if (request->is_migration) {
    detach_former_source(call, *request, std::move(start_attachment));
  } else {
    start_attachment(describe_nothing(call));
  }
}

void allow_migration(const ApiCall& call, ReplyCallback reply) { reply(record_consent(call)); }

void check_vm_restore(const ApiCall& call, ReplyCallback reply) { reply(check_saved_vm(call)); }

void attach_disks(const ApiCall& call, ReplyCallback reply) {
  auto requests = parse_bulk_requests(call.input);
  if (!requests) {
    return reply(std::unexpected(requests.error()));
  }
  start_attachments(call, std::move(*requests), nullptr, std::move(reply));
}

}  // namespace flowdisk
