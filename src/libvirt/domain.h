// The XML of a libvirt domain, as libvirt passes it to a hook.
#pragma once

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
  /// Returns the names of the disks whose socket is in `kLinkDirectory`.
  std::vector<std::string> list_disks() const;

  /// The token is an element of the domain's metadata. Returns an empty string if there is none.
  std::string get_migration_token() const;
  void set_migration_token(const std::string& token);
  std::string format_xml() const;

 private:
  pugi::xml_document document_;
  pugi::xml_node root_;
};

}  // namespace flowdisk::libvirt
