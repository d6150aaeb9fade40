// The command that libvirt's QEMU hook runs. See journal/libvirt-hook.md.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "cli/api_client.h"
#include "cli/commands.h"
#include "config/certificate_authority.h"
#include "config/failure.h"
#include "libvirt/agent_client.h"
#include "libvirt/domain.h"
#include "libvirt/link_directory.h"

namespace flowdisk {
namespace {

using libvirt::Domain;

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
  Path attach_disk(const std::string& disk, bool is_migration) {
    const pb::ExportList list = libvirt::fetch_exports(config_.socket_directory);
    const auto existing =
        std::ranges::find(list.exports(), disk, &pb::ExportList::Export::disk_name);
    if (existing != list.exports().end() && !is_migration) {
      if (existing->is_migrating()) {
        throw Failure("disk '{}' is also attached to another host, which may run its VM", disk);
      }
      if (existing->is_usable()) {
        return existing->vhost_user_socket();
      }
    }
    const Document body{{"host", host_}, {"migrate", is_migration}, {"protocol", "vhost-user"}};
    return client_.send_request("POST", "/v1/disks/" + disk + "/attach", body)
        .at("vhost_user_socket")
        .get<std::string>();
  }

  Result<std::string> detach_disk(const std::string& disk) {
    Result<std::string> result = client_.try_request("POST", "/v1/disks/" + disk + "/detach",
                                                     Document{{"host", host_}}.dump());
    if (!result && result.error().code == ErrorCode::kUnavailable) {
      // The domain's other disks do not wait for an election again.
      client_.set_leader_timeout(Duration::zero());
    }
    return result;
  }

 private:
  const ClientConfig config_;
  const std::string host_;
  ApiClient client_;
};

/// libvirt calls "prepare" alike for a start and for an incoming migration, so "migrate" leaves one
/// token in the XML and in the link directory. It attaches nothing, because libvirt may still
/// refuse the migration, and calls no hook then.
void mark_migration(Domain& domain) {
  if (!domain.list_disks().empty()) {
    domain.set_migration_token(libvirt::create_migration_token(domain.get_uuid()));
    fmt::print("{}", domain.format_xml());
  }
}

bool take_migration_mark(const Domain& domain) {
  const std::string token = libvirt::take_migration_token(domain.get_uuid());
  // An offline migration stores the marked XML and starts nothing. This is a later start.
  const Path definition = fmt::format("{}/{}.xml", kDefinitionDirectory, domain.get_name());
  return !token.empty() && token == domain.get_migration_token() &&
         !(std::filesystem::exists(definition) && read_file(definition).contains(token));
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
    libvirt::claim_disk(disk, domain.get_uuid());
    libvirt::link_socket(disk, attachments.attach_disk(disk, is_migration));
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
  std::vector<std::string> problems;
  for (const std::string& disk : disks) {
    if (const Result<std::string> result = attachments.detach_disk(disk); !result) {
      problems.push_back(
          fmt::format("disk '{}' was not detached: {}", disk, result.error().message));
    }
  }
  if (!problems.empty()) {
    throw Failure("{}", fmt::join(problems, "; "));
  }
}

void run_hook(const Arguments& arguments) {
  const std::string& operation =
      arguments.get_choice("OPERATION", {"migrate", "prepare", "release"});
  Domain domain(read_file("/dev/stdin"));
  if (operation == "migrate") {
    mark_migration(domain);
  } else if (operation == "prepare") {
    attach_disks(arguments, domain);
  } else {
    detach_disks(arguments, domain);
  }
}

}  // namespace

Command create_libvirt_hook_command() {
  return {"libvirt-hook",
          "Attach or detach the disks of the domain on standard input; libvirt runs this",
          {{"OPERATION", "migrate, prepare or release", Parameter::Kind::kRequired}},
          run_hook};
}

}  // namespace flowdisk
