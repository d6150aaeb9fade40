// The XML of a libvirt domain, as libvirt passes it to a hook.
#pragma once

#include <optional>
#include <pugixml.hpp>
#include <string>
#include <vector>

namespace flowdisk::libvirt {

/// The constructor and the methods throw `Failure`.
class Domain {
 public:
  explicit Domain(const std::string& xml);

  std::string get_name() const;
  std::string get_uuid() const;
  /// libvirt writes it before it executes QEMU.
  std::string get_pid_file() const;
  std::string get_status_file() const;
  /// Returns the number that libvirt assigns at each start, or an empty string.
  std::string get_run_id() const;
  /// Returns the names of the disks whose socket is in `kLinkDirectory`.
  std::vector<std::string> list_disks() const;
  /// Returns an empty string unless the XML is libvirt's status of a domain with such a job.
  std::string get_async_job() const;

  /// The token is an element of the domain's metadata. Returns an empty string if there is none.
  std::string get_migration_token() const;
  void set_migration_token(const std::string& token);
  std::string format_xml() const;

 private:
  pugi::xml_document document_;
  pugi::xml_node root_;
};

/// Returns true if the domain `uuid` runs without `disk`.
bool has_unplugged_disk(const std::string& uuid, const std::string& disk);
/// Returns nothing unless libvirt has a status of the domain `uuid`.
std::optional<std::string> find_async_job(const std::string& uuid);

}  // namespace flowdisk::libvirt
