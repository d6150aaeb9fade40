#include "libvirt/domain.h"

#include <algorithm>
#include <sstream>

#include "config/failure.h"
#include "config/values.h"
#include "libvirt/link_directory.h"

namespace flowdisk::libvirt {
namespace {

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
  if (!disk.child("source").child("reconnect").attribute("enabled").as_bool()) {
    throw Failure(
        "disk '{}': expected <reconnect enabled='yes' timeout='1'/> in <source>, without which "
        "the disk stops when the host agent restarts",
        name);
  }
  return name;
}

}  // namespace

Domain::Domain(const std::string& xml) {
  const pugi::xml_parse_result result =
      document_.load_buffer(xml.data(), xml.size(), pugi::parse_full | pugi::parse_ws_pcdata);
  root_ = document_.child("domain");
  if (!result || root_.empty()) {
    throw Failure("standard input: expected the XML of a libvirt domain: {}",
                  result ? "it has no <domain>" : result.description());
  }
}

std::string Domain::get_name() const { return root_.child_value("name"); }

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
      const Path path = Path(attribute.value()).lexically_normal();
      if (!path.native().starts_with(fmt::format("{}/", kLinkDirectory))) {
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

}  // namespace flowdisk::libvirt
