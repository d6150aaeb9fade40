// The commands "snapshot export" and "disk import".
#include <absl/cleanup/cleanup.h>

#include <csignal>

#include "backup/image_transfer.h"
#include "backup/nbd_image.h"
#include "cli/commands.h"
#include "cli/rate_options.h"
#include "config/failure.h"
#include "config/interruption.h"

namespace flowdisk {
namespace {

using enum Parameter::Kind;

const Parameter kLocalHostOption{"--host", "The host that runs on this machine", kRequired};

/// A disk or a snapshot. Its name may pass to another one during a transfer.
struct ResolvedResource {
  std::string path;
  std::string id;
};

/// Sends a change that has no effect if the name of `resource` has another identifier by now.
/// `operation` follows the resource's path.
Result<std::string> send_change(ApiClient& client, const ResolvedResource& resource,
                                const std::string& method, const std::string& operation,
                                Document body) {
  const std::string target = resource.path + operation;
  body["expected_id"] = resource.id;
  Result<std::string> result = client.try_request(method, target, body.dump());
  if (result || !result.error().message.starts_with("unknown parameter \"expected_id\"")) {
    return result;
  }
  // A manager of release 0.3.0 cannot compare the identifier atomically with the change.
  const Result<std::string> current = client.try_request("GET", resource.path);
  FLOWDISK_RETURN_IF_ERROR(current);
  if (Document::parse(*current).at("id") != resource.id) {
    return make_error(ErrorCode::kConflict, "{} no longer has the id {}", resource.path,
                      resource.id);
  }
  body.erase("expected_id");
  return client.try_request(method, target, body.dump());
}

/// For the clean-up after a transfer, whose own result matters more.
void send_or_warn(ApiClient& client, const ResolvedResource& resource, const std::string& method,
                  const std::string& operation, Document body) {
  if (const auto result = send_change(client, resource, method, operation, std::move(body));
      !result) {
    print_warning({{"warning", fmt::format("{} {}{}: {}", method, resource.path, operation,
                                           result.error().message)}});
  }
}

/// Returns the snapshot of `disk` that the file of --backing holds.
Document find_backing_snapshot(const Arguments& arguments, ApiClient& client,
                               const Document& snapshot, const backup::NewImageFile& file) {
  const backup::ImageInfo image = file.inspect_backing_file(arguments.get_string("--backing"));
  const uint64_t size_bytes = image.metadata.header.image_bytes;
  const std::optional<backup::ImageLabel>& label = image.label;
  if (!label) {
    arguments.fail("--backing", "expected a file from 'flowdisk snapshot export'");
  }
  for (const Document& base : client.list_items("/v1/snapshots", {{"disk", snapshot.at("disk")}})) {
    if (base.at("id") != label->snapshot_id) {
      continue;
    }
    // Beyond the older size, unwritten sectors must read as zeros.
    if (size_bytes != base.at("size_bytes")) {
      arguments.fail("--backing", fmt::format("its size is {}, expected {}", size_bytes,
                                              base.at("size_bytes").dump()));
    }
    return base;
  }
  arguments.fail(
      "--backing",
      fmt::format(
          "it holds snapshot {} ({}), which disk {} does not have; export without --backing",
          label->snapshot_id, label->snapshot_name, snapshot.at("disk").dump()));
}

void check_snapshot_id(ApiClient& client, const std::string& name, const std::string& expected_id) {
  if (client.get_resource("/v1/snapshots/" + name).at("id") != expected_id) {
    throw Failure("snapshot '{}' was replaced during this command", name);
  }
}

void export_snapshot(const Arguments& arguments) {
  install_interruption_handlers();
  std::signal(SIGXFSZ, SIG_IGN);
  ApiClient client(arguments);
  const std::string path = "/v1/snapshots/" + arguments.get_snapshot_name();
  const std::string& host = arguments.get_name("--host");
  const backup::NewImageFile file(arguments.get_string("FILE"));
  const Document snapshot = client.get_resource(path);
  backup::ImageLabel label{.snapshot_id = snapshot.at("id"),
                           .snapshot_name = snapshot.at("snapshot")};
  backup::ExportBase base;
  Document body{{"host", host}};
  if (arguments.contains("--backing")) {
    const Document older = find_backing_snapshot(arguments, client, snapshot, file);
    base = {arguments.get_string("--backing"), older.at("name")};
    label.base_id = older.at("id");
    body["since"] = base.bitmap_name;
  }
  // A restarted agent still counts the connections that it has lost. Any other client is a second
  // reader, which must continue.
  bool is_connection_lost = false;
  // A request that fails may have attached the snapshot all the same.
  const absl::Cleanup detach = [&] {
    if (std::ranges::count(snapshot.at("hosts"), Document(host)) == 0) {
      send_or_warn(client, {path, label.snapshot_id}, "POST", "/detach",
                   {{"host", host}, {"force", is_connection_lost}});
    }
  };
  const Document attachment = send_with_rates(arguments, "POST", path + "/attach", body);
  // The attachment keeps both from being deleted, but they may have been replaced before it.
  check_snapshot_id(client, label.snapshot_name, label.snapshot_id);
  if (!label.base_id.empty()) {
    check_snapshot_id(client, snapshot.at("disk").get<std::string>() + "@" + base.bitmap_name,
                      label.base_id);
  }
  try {
    const uint64_t copied_bytes = backup::export_image(attachment.at("nbd_uri"), file, base, label);
    print_result(arguments, {{"copied_bytes", copied_bytes}}, "");
  } catch (const backup::ConnectionFailure&) {
    is_connection_lost = true;
    throw;
  }
}

void import_disk(const Arguments& arguments) {
  install_interruption_handlers();
  ApiClient client(arguments);
  const Path file = arguments.get_string("FILE");
  const std::string& host = arguments.get_name("--host");
  const std::string format =
      arguments.contains("--format") ? arguments.get_choice("--format", {"qcow2", "raw"}) : "qcow2";
  const backup::NbdImage source =
      backup::open_image(file, format,
                         arguments.contains("--trust-chain") ? backup::ChainUse::kTrustedImport
                                                             : backup::ChainUse::kImport);
  if (source.get_size() == 0) {
    arguments.fail("FILE", "the image is empty");
  }
  Document body{{"name", arguments.get_name()}, {"size_bytes", source.get_size()}};
  if (arguments.contains("--serial")) {
    body["serial"] = arguments.get_string("--serial");
  }
  if (arguments.contains("--reserve-space")) {
    body["reserve_space"] = true;
  }
  const ResolvedResource disk{
      "/v1/disks/" + arguments.get_name(),
      send_with_rates(arguments, "POST", "/v1/disks", std::move(body)).at("id")};
  absl::Cleanup purge = [&] {
    send_or_warn(client, disk, "POST", "/detach", {{"force", true}});
    send_or_warn(client, disk, "DELETE", "", {{"purge", true}});
  };
  const Document attachment =
      Document::parse(get_or_throw(send_change(client, disk, "POST", "/attach", {{"host", host}})));
  const uint64_t copied_bytes = backup::import_image(source, attachment.at("nbd_uri"));
  std::move(purge).Cancel();
  send_or_warn(client, disk, "POST", "/detach", Document::object());
  print_result(arguments, {{"copied_bytes", copied_bytes}}, "");
}

}  // namespace

Command create_export_command() {
  return {"export", "Write a snapshot to a new qcow2 file, as a flow of its own",
          append_rate_options(
              {kSnapshotParameter,
               {"FILE", "The qcow2 file to create", kRequired},
               kLocalHostOption,
               {"--backing", "An earlier export of the disk; FILE gets only the changes since"},
               kPolicyOption}),
          export_snapshot};
}

Command create_import_command() {
  return {"import", "Create a disk from an image file and its backing files",
          append_rate_options(
              {kNameParameter,
               {"FILE", "The image file", kRequired},
               kLocalHostOption,
               {"--format", "qcow2 (default) or raw"},
               {"--reserve-space", "As for 'disk create'", kFlag},
               {"--trust-chain", "Read any file that the image names, and accept changed exports",
                kFlag},
               kSerialOption,
               kPolicyOption}),
          import_disk};
}

}  // namespace flowdisk
