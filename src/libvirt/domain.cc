#include "libvirt/domain.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "config/failure.h"
#include "config/values.h"
#include "libvirt/link_directory.h"

namespace flowdisk::libvirt {
namespace {

/// Where libvirt stores the live XML of running domains.
constexpr std::string_view kStatusDirectory = "/run/libvirt/qemu";
constexpr const char* kTokenElement = "flowdisk:migration";
constexpr const char* kTokenNamespace = "urn:flowdisk:libvirt:1";

/// Returns the name of the disk whose link is `path`.
std::string parse_disk(const pugi::xml_node& disk, const Path& path) {
  const std::string name = path.stem();
  if (!validate_name(name) || path != get_link_path(name)) {
    throw Failure("source path '{}': expected {}", path.string(), get_link_path("DISK").string());
  }
  if (disk.attribute("type").value() != std::string_view("vhostuser")) {
    throw Failure("disk '{}': expected <disk type='vhostuser'>, got type='{}'", name,
                  disk.attribute("type").value());
  }
  // QEMU does not reconnect with a timeout of 0.
  const pugi::xml_node reconnect = disk.child("source").child("reconnect");
  if (!reconnect.attribute("enabled").as_bool() || reconnect.attribute("timeout").as_uint() == 0) {
    throw Failure(
        "disk '{}': expected <reconnect enabled='yes' timeout='1'/> in <source>, without which "
        "the disk stops when the host agent restarts",
        name);
  }
  return name;
}

/// Returns the entry of `kLinkDirectory` to which `path` leads, or an empty path.
Path resolve_link_path(Path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  const Path link_directory = std::filesystem::weakly_canonical(kLinkDirectory, error);
  for (int count = 0; count < kMaxLinkCount && path.is_absolute(); ++count) {
    const Path directory = std::filesystem::weakly_canonical(path.parent_path(), error);
    path = directory / path.filename();
    if (path.native().starts_with(link_directory.native() + "/")) {
      return kLinkDirectory / path.lexically_relative(link_directory);
    }
    const Path target = std::filesystem::read_symlink(path, error);
    path = error ? Path() : directory / target;
  }
  return {};
}

Path get_status_directory() {
  // Only a libvirtd without privileges has this directory.
  const Path session_directory = Path(kStatusDirectory) / "run";
  return std::filesystem::is_directory(session_directory) ? session_directory : kStatusDirectory;
}

std::optional<std::string> find_status_xml(const std::string& uuid) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(get_status_directory(), error)) {
    if (entry.path().extension() != ".xml") {
      continue;
    }
    // The file of another domain may vanish at any time.
    std::string xml;
    std::getline(std::ifstream(entry.path()), xml, '\0');
    if (xml.contains("<domstatus") && Domain(xml).get_uuid() == uuid) {
      return xml;
    }
  }
  return std::nullopt;
}

}  // namespace

Domain::Domain(const std::string& xml) {
  const pugi::xml_parse_result result =
      document_.load_buffer(xml.data(), xml.size(), pugi::parse_full | pugi::parse_ws_pcdata);
  root_ = document_.select_node("/domain | /domstatus/domain").node();
  if (!result || root_.empty()) {
    throw Failure("standard input: expected the XML of a libvirt domain: {}",
                  result ? "it has no <domain>" : result.description());
  }
}

std::string Domain::get_name() const { return root_.child_value("name"); }

std::string Domain::get_pid_file() const { return get_status_directory() / (get_name() + ".pid"); }

std::string Domain::get_status_file() const {
  return get_status_directory() / (get_name() + ".xml");
}

std::string Domain::get_run_id() const { return root_.attribute("id").value(); }

std::string Domain::get_async_job() const {
  return root_.parent().child("job").attribute("async").value();
}

std::string Domain::get_uuid() const {
  std::string uuid = root_.child_value("uuid");
  if (!validate_name(uuid)) {
    throw Failure("<uuid> '{}': expected the domain's UUID", uuid);
  }
  return uuid;
}

std::vector<std::string> Domain::list_disks() const {
  std::vector<std::string> names;
  for (const pugi::xml_node& disk : root_.child("devices").children("disk")) {
    const pugi::xml_node source = disk.child("source");
    for (const pugi::xml_attribute& attribute : {source.attribute("path"), source.attribute("file"),
                                                 source.child("host").attribute("socket")}) {
      const Path path = resolve_link_path(attribute.value());
      if (path.empty()) {
        continue;
      }
      std::string name = parse_disk(disk, path);
      if (std::ranges::count(names, name) > 0) {
        throw Failure("disk '{}' appears twice in the domain", name);
      }
      names.push_back(std::move(name));
    }
  }
  return names;
}

std::string Domain::get_migration_token() const {
  return root_.child("metadata").child_value(kTokenElement);
}

void Domain::set_migration_token(const std::string& token) {
  pugi::xml_node metadata = root_.child("metadata");
  if (metadata.empty()) {
    metadata = root_.append_child("metadata");
  }
  metadata.remove_child(kTokenElement);
  pugi::xml_node element = metadata.append_child(kTokenElement);
  element.append_attribute("xmlns:flowdisk") = kTokenNamespace;
  element.text() = token.c_str();
}

std::string Domain::format_xml() const {
  std::ostringstream text;
  document_.save(text, "", pugi::format_raw | pugi::format_no_declaration);
  return text.str();
}

bool has_unplugged_disk(const std::string& uuid, const std::string& disk) {
  const std::optional<std::string> xml = find_status_xml(uuid);
  return xml && std::ranges::count(Domain(*xml).list_disks(), disk) == 0;
}

std::optional<std::string> find_async_job(const std::string& uuid) {
  const std::optional<std::string> xml = find_status_xml(uuid);
  return xml ? std::optional(Domain(*xml).get_async_job()) : std::nullopt;
}

}  // namespace flowdisk::libvirt
