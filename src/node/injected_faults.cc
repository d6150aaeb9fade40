#include "node/injected_faults.h"

#include <nlohmann/json.hpp>

namespace flowdisk {
namespace {

Path get_fault_file(const NodeConfig& config) { return config.directory / "faults.json"; }

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(InjectedFaults, device_speed, cut_paths)

InjectedFaults load_injected_faults(const NodeConfig& config) {
  if (!std::filesystem::exists(get_fault_file(config))) {
    return {};
  }
  return nlohmann::json::parse(read_file(get_fault_file(config)));
}

void save_injected_faults(const NodeConfig& config, const InjectedFaults& faults) {
  write_private_file(get_fault_file(config), nlohmann::json(faults).dump());
}

Path get_control_socket_path(const NodeConfig& config) {
  // No disk name starts with a dot.
  return config.self.socket_directory / ".control";
}

}  // namespace flowdisk
