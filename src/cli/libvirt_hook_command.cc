// The command that libvirt's QEMU hook runs. See journal/libvirt-hook.md.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <fstream>

#include "cli/api_client.h"
#include "cli/commands.h"
#include "config/certificate_authority.h"
#include "config/failure.h"
#include "host/export_address.h"
#include "libvirt/agent_client.h"
#include "libvirt/domain.h"
#include "libvirt/link_directory.h"
#include "libvirt/migration_watcher.h"
#include "libvirt/stop_record.h"
#include "runtime/process_name.h"

namespace flowdisk {
namespace {

using libvirt::Domain;
using libvirt::Export;

/// For the servers' answer to the session of an agent that has just started.
constexpr Duration kConfirmationTimeout = 30s;
/// For the agent to notice the end of a guest.
constexpr Duration kGuestExitTimeout = 1s;
/// Longer than the time in which a restarted agent expects its previous client.
constexpr Duration kDetachmentTimeout = 30s;

/// Where libvirt stores the definitions of persistent domains.
constexpr std::string_view kDefinitionDirectory = "/etc/libvirt/qemu";

/// Attaches disks to the host of a hook's credential.
class HostAttachments {
 public:
  explicit HostAttachments(const Arguments& arguments)
      : config_(load_client_config(get_client_config_path(arguments))),
        host_(load_certificate_summary(CredentialPaths(config_.credentials_directory).certificate)
                  .key.owner.name),
        client_(config_) {
    if (config_.socket_directory.empty()) {
      throw Failure(
          "'{}': expected the client.toml of a hook, from hooks/HOST of 'config generate'",
          get_client_config_path(arguments).string());
    }
  }

  /// Returns the path of the disk's vhost-user socket.
  Path attach_disk(const std::string& disk, const std::string& domain_uuid, bool is_migration) {
    const Export existing = fetch_idle_export(disk);
    if (existing.is_migrating() && !is_migration) {
      throw Failure("disk '{}' is also attached to another host, which may run its VM", disk);
    }
    // The request for a usable export only tells the manager that the domain is not a fenced one.
    const bool is_usable = !is_migration && existing.is_usable() && !existing.is_unconfirmed();
    if (is_usable && is_manager_unavailable_) {
      return existing.vhost_user_socket();
    }
    client_.set_leader_timeout(is_usable ? Duration::zero() : ApiClient::kDefaultLeaderTimeout);
    const Result<std::string> reply = send_request(disk, "attach",
                                                   {{"host", host_},
                                                    {"migrate", is_migration},
                                                    {"protocol", "vhost-user"},
                                                    {"domain_uuid", domain_uuid}});
    // Only a manager knows whether a rollback, which would end the guest's I/O, is still possible.
    if (!reply && is_usable && !reply.error().message.contains("upgrade finalize")) {
      return existing.vhost_user_socket();
    }
    const Document attachment = Document::parse(get_or_throw(reply));
    if (!is_usable) {
      // An agent that has lost its state file learns of a guest only with the attachment.
      fetch_export_without_guest(disk);
    }
    return attachment.at("vhost_user_socket").get<std::string>();
  }

  void allow_migration(const std::string& disk) {
    std::ignore = send_request(disk, "allow-migration", {{"host", host_}}, /*is_heartbeat=*/true);
  }

  /// Returns true if the export with `socket_path` exists and is not fenced.
  bool has_export(const std::string& disk, const std::string& socket_path) const {
    const Export existing = fetch_idle_export(disk);
    return existing.is_usable() && !existing.is_unconfirmed() &&
           existing.vhost_user_socket() == socket_path;
  }

  /// Fails if a host may have saved a fenced VM of `disk`. Returns the manager's reply.
  Document check_fenced_hosts(const std::string& disk) {
    return Document::parse(get_or_throw(send_request(disk, "check-restore", {{"host", host_}})));
  }

  /// Returns true if a manager answers, and `check_fenced_hosts` would succeed.
  bool has_no_fenced_host(const std::string& disk) {
    return !is_manager_unavailable_ && send_request(disk, "check-restore", {{"host", host_}});
  }

  /// Returns true if the export with `socket_path` has ended without force. Fails as
  /// `check_fenced_hosts` does.
  bool was_detached_without_force(const std::string& disk, const Path& socket_path) {
    const Document reply = check_fenced_hosts(disk);
    const Document generation = reply.value("detached_export_generation", Document());
    if (generation.is_null()) {
      return false;
    }
    const DiskId id = std::stoull(reply.at("disk_id").get<std::string>(), nullptr, /*base=*/16);
    return host::make_export_address(socket_path.parent_path().native(), disk, id,
                                     generation.get<uint64_t>())
               .vhost_user_path == socket_path;
  }

  /// Returns true if this call has ended the export with `socket_path`.
  bool detach_disk(const std::string& disk, const Path& socket_path, bool has_saved_vm) {
    const auto send_detachment = [&] {
      return send_request(disk, "detach", {{"host", host_}, {"has_saved_vm", has_saved_vm}});
    };
    Result<std::string> reply = send_detachment();
    if (!reply && !is_manager_unavailable_) {
      libvirt::fetch_export(config_.socket_directory, disk, kDetachmentTimeout,
                            [&](const Export& entry) {
                              if (socket_path.empty() || entry.vhost_user_socket() != socket_path ||
                                  entry.connection_count() > 0 || entry.has_guest()) {
                                return true;
                              }
                              reply = send_detachment();
                              return reply.has_value() || is_manager_unavailable_;
                            });
    }
    return Document::parse(get_or_throw(reply)).at("ended_vhost_user_socket") ==
           socket_path.native();
  }

 private:
  Export fetch_idle_export(const std::string& disk) const {
    libvirt::fetch_export(config_.socket_directory, disk, kConfirmationTimeout,
                          [](const Export& entry) { return !entry.is_unconfirmed(); });
    return fetch_export_without_guest(disk);
  }

  Export fetch_export_without_guest(const std::string& disk) const {
    Export existing = libvirt::fetch_export(config_.socket_directory, disk, kGuestExitTimeout,
                                            [](const Export& entry) { return !entry.has_guest(); });
    if (is_process_pattern(existing.previous_writer_process())) {
      throw Failure(
          "disk '{0}' may be in use by another VM on this host, which the agent cannot identify "
          "since its restart; if that has ended, run 'flowdisk disk detach {0} --host {1} --force' "
          "and "
          "'flowdisk disk attach {0} --host {1}'",
          disk, host_);
    }
    if (existing.has_guest()) {
      throw Failure("disk '{}' is in use by another VM or writer on this host", disk);
    }
    return existing;
  }

  Result<std::string> send_request(const std::string& disk, std::string_view operation,
                                   const Document& body, bool is_heartbeat = false) {
    Result<std::string> reply = client_.try_request(
        "POST", fmt::format("/v1/disks/{}/{}", disk, operation), body.dump(), is_heartbeat);
    is_manager_unavailable_ = !reply && reply.error().code == ErrorCode::kUnavailable;
    if (is_manager_unavailable_) {
      // The domain's other disks do not wait for an election again.
      client_.set_leader_timeout(Duration::zero());
    }
    return reply;
  }

  const ClientConfig config_;
  const std::string host_;
  ApiClient client_;
  bool is_manager_unavailable_ = false;
};

libvirt::StopRecords open_stop_records(const Arguments& arguments, const Domain& domain) {
  return {get_client_config_path(arguments).parent_path() / "stopped", domain.get_uuid()};
}

/// libvirt stores a definition by writing this file and renaming it. So an empty file of this name
/// remains until then, and its absence outlasts a deletion of the definition.
Path get_definition_marker(const Domain& domain) {
  return fmt::format("{}/{}.xml.new", kDefinitionDirectory, domain.get_name());
}

/// libvirt calls "prepare" alike for a start and for an incoming migration, so "migrate" leaves one
/// token in the XML and in the link directory. It attaches nothing, because libvirt may still
/// refuse the migration, and calls no hook then.
void mark_migration(Domain& domain) {
  if (!domain.list_disks().empty()) {
    if (const Path marker = get_definition_marker(domain); !std::ofstream(marker, std::ios::app)) {
      throw Failure("cannot create '{}': {}", marker.string(), describe_errno());
    }
    domain.set_migration_token(libvirt::create_migration_token(domain.get_uuid()));
    fmt::print("{}", domain.format_xml());
  }
}

bool take_migration_mark(const Domain& domain) {
  const std::string token = libvirt::take_migration_token(domain.get_uuid());
  // An offline migration stores the marked XML and starts nothing. This is then a later start.
  return !token.empty() && std::filesystem::remove(get_definition_marker(domain)) &&
         token == domain.get_migration_token();
}

/// A saved guest continues its I/O, so one that was fenced must not get a new attachment.
void check_restore(const Arguments& arguments, const Domain& domain) {
  for (const std::string& disk : domain.list_disks()) {
    const libvirt::StopRecords records = open_stop_records(arguments, domain);
    HostAttachments attachments(arguments);
    if (const auto record = records.find_socket(disk); !record) {
      attachments.check_fenced_hosts(disk);
    } else if (attachments.has_export(disk, record->socket_path)) {
      // The image need not be the one that this host has saved.
      if (!records.is_socket_checked(disk, record->socket_path)) {
        attachments.check_fenced_hosts(disk);
      }
    } else if (!record->did_socket_exist ||
               !attachments.was_detached_without_force(disk, record->socket_path)) {
      throw Failure(
          "the saved VM may be fenced, because its attachment of disk '{}' has ended; discard the "
          "saved state, or if no other VM has used the disk since, delete '{}'",
          disk, records.get_path(disk).string());
    }
  }
}

void link_disk(HostAttachments& attachments, const std::string& disk, const Domain& domain,
               bool is_migration) {
  libvirt::claim_disk(disk, domain.get_uuid());
  const Path socket_path = attachments.attach_disk(disk, domain.get_uuid(), is_migration);
  // This link locks out every other process, so it follows the check for another guest.
  libvirt::link_pid_file(disk, domain.get_pid_file());
  libvirt::link_socket(disk, socket_path);
}

/// Lets a later restore on the same export proceed without a manager.
void record_fence_check(const Arguments& arguments, HostAttachments& attachments,
                        const std::string& disk, const Domain& domain) {
  if (attachments.has_no_fenced_host(disk)) {
    open_stop_records(arguments, domain)
        .store_checked_socket(disk, libvirt::get_linked_socket(disk));
  }
}

/// After a failure libvirt calls "release", which undoes the completed part.
void attach_disks(const Arguments& arguments, const Domain& domain) {
  const std::vector<std::string> disks = domain.list_disks();
  if (disks.empty()) {
    return;
  }
  const bool is_migration = take_migration_mark(domain);
  HostAttachments attachments(arguments);
  for (const std::string& disk : disks) {
    link_disk(attachments, disk, domain, is_migration);
  }
  for (const std::string& disk : disks) {
    record_fence_check(arguments, attachments, disk, domain);
  }
}

void watch_migrations(const Arguments& arguments, const Domain& domain) {
  libvirt::start_migration_watcher(domain, [&] {
    HostAttachments attachments(arguments);
    for (const std::string& disk : libvirt::list_claimed_disks(domain.get_uuid())) {
      attachments.allow_migration(disk);
    }
  });
}

/// libvirt calls no hook for a hot-plug, so the operator runs this before `virsh attach-device`.
void plug_disk(const Arguments& arguments, const Domain& domain) {
  const std::string& disk = arguments.get_name("--disk");
  if (domain.get_run_id().empty()) {
    throw Failure("domain '{}' does not run; its next start attaches the disks of its XML",
                  domain.get_name());
  }
  // A new link would give a fenced QEMU a later export.
  if (std::ranges::count(domain.list_disks(), disk) > 0) {
    arguments.fail("--disk", fmt::format("domain '{}' has this disk already", domain.get_name()));
  }
  const bool has_watcher = !libvirt::list_claimed_disks(domain.get_uuid()).empty();
  HostAttachments attachments(arguments);
  const absl::Cleanup release_unused_claim = [&] {
    if (libvirt::get_linked_socket(disk).empty() &&
        std::ranges::count(libvirt::list_claimed_disks(domain.get_uuid()), disk) > 0) {
      libvirt::release_disk(disk);
    }
  };
  link_disk(attachments, disk, domain, /*is_migration=*/false);
  record_fence_check(arguments, attachments, disk, domain);
  if (!has_watcher) {
    watch_migrations(arguments, domain);
  }
}

/// Runs for "stopped", because libvirt deletes the domain's status before "release".
void record_save(const Arguments& arguments, const Domain& domain) {
  for (const std::string& disk : libvirt::list_claimed_disks(domain.get_uuid())) {
    const std::optional<std::string> job = libvirt::find_async_job(domain.get_uuid());
    if (job == "save") {
      open_stop_records(arguments, domain).store_save_mark(disk);
    } else if (job && job != "start" && job != "migration in") {
      open_stop_records(arguments, domain).remove_save_mark(disk);
    }
  }
}

void detach_disks(const Arguments& arguments, const Domain& domain) {
  const std::vector<std::string> disks = libvirt::list_claimed_disks(domain.get_uuid());
  if (disks.empty()) {
    return;
  }
  // The claims end last, so that no other domain starts on an export that is about to end.
  const absl::Cleanup release_claims = [&] { std::ranges::for_each(disks, libvirt::release_disk); };
  HostAttachments attachments(arguments);
  const libvirt::StopRecords records = open_stop_records(arguments, domain);
  // The machine may power off during the requests. A disk without a link never reached QEMU.
  for (const std::string& disk : disks) {
    if (const Path socket_path = libvirt::get_linked_socket(disk); !socket_path.empty()) {
      records.store_socket(disk, socket_path);
    }
  }
  std::vector<std::string> problems;
  for (const std::string& disk : disks) {
    try {
      // A failed start does not show what has become of a fenced VM, which may have another UUID.
      const Path socket_path = libvirt::get_linked_socket(disk);
      if (attachments.detach_disk(disk, socket_path,
                                  socket_path.empty() || records.has_save_mark(disk))) {
        records.remove_socket(disk);
      }
    } catch (const Failure& failure) {
      problems.push_back(fmt::format("disk '{}' was not detached: {}", disk, failure.what()));
    }
  }
  if (!problems.empty()) {
    throw Failure("{}", fmt::join(problems, "; "));
  }
}

void run_hook(const Arguments& arguments) {
  const std::string& operation = arguments.get_choice(
      "OPERATION", {"migrate", "restore", "prepare", "stopped", "release", "plug"});
  Domain domain(read_file("/dev/stdin"));
  if (operation == "migrate") {
    mark_migration(domain);
  } else if (operation == "restore") {
    check_restore(arguments, domain);
  } else if (operation == "prepare") {
    attach_disks(arguments, domain);
    if (!domain.list_disks().empty()) {
      watch_migrations(arguments, domain);
    }
  } else if (operation == "plug") {
    plug_disk(arguments, domain);
  } else if (operation == "stopped") {
    record_save(arguments, domain);
  } else {
    detach_disks(arguments, domain);
  }
}

}  // namespace

Command create_libvirt_hook_command() {
  return {"libvirt-hook",
          "Attach or detach the disks of the domain on standard input; libvirt runs this",
          {{"OPERATION", "migrate, restore, prepare, stopped or release; plug before a hot-plug",
            Parameter::Kind::kRequired},
           {"--disk", "For plug: the disk that the running domain will get"}},
          run_hook};
}

}  // namespace flowdisk
