// Administers a cluster through $FLOWDISK_PROGRAM, or else the flowdisk next to this program.
#pragma once

#include <nlohmann/json.hpp>

#include "load/scenario.h"

namespace flowdisk::load {

using Json = nlohmann::json;
using Arguments = std::vector<std::string>;

/// Returns the standard output. Throws `Failure` with the standard error if the program fails.
std::string run_flowdisk(const Arguments& arguments, std::string_view input = "");

/// Thread-safe. Methods throw `Failure`.
class Administrator {
 public:
  explicit Administrator(Path client_config) : client_config_(std::move(client_config)) {}

  std::string run_command(Arguments arguments, std::string_view input = "") const;
  Json get_resource(const std::string& path) const;
  /// Returns every stored event, as `flowdisk event list --json` does.
  Json list_events() const;

  /// Creates and attaches `disks`, and sets their `address`.
  void provision_disks(std::vector<DiskPlan>& disks) const;
  /// Attaches each of `disks` to its `info.host`, and sets its `address`.
  void attach_disks(std::vector<DiskPlan>& disks, bool is_forced) const;

 private:
  Json post_request(const std::string& path, const Json& body) const;

  Path client_config_;
};

}  // namespace flowdisk::load
