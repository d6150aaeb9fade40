#include "launcher/cluster_shape.h"

#include <absl/strings/numbers.h>

#include "config/failure.h"
#include "config/table_reader.h"
#include "launcher/ports.h"

namespace flowdisk {
namespace {

/// Quotes the value unless it is a number, a boolean or already quoted.
std::string format_setting(const std::string& setting) {
  const size_t separator = setting.find('=');
  if (separator == std::string::npos) {
    throw Failure("--set '{}': expected KEY=VALUE", setting);
  }
  const std::string value = setting.substr(separator + 1);
  double number = 0;
  const bool is_literal = value == "true" || value == "false" || value.starts_with('"') ||
                          absl::SimpleAtod(value, &number);
  return fmt::format("{} = {}\n", setting.substr(0, separator),
                     is_literal ? value : quote_toml(value));
}

}  // namespace

std::string format_local_cluster_file(const ClusterShape& shape, const Path& socket_root) {
  std::string text = fmt::format(
      "test_cluster = true\nstate_directory = \"../../state/{{name}}\"\nsocket_directory = {}\n",
      quote_toml((socket_root / "{name}").string()));
  for (const std::string& setting : shape.settings) {
    text += format_setting(setting);
  }
  PortAllocator ports;
  const auto allocate_address = [&] { return quote_toml(ports.allocate_endpoint().to_string()); };
  for (uint64_t index = 0; index < shape.etcd_count; ++index) {
    text += fmt::format("\n[[etcd]]\nname = \"etcd-{}\"\naddress = {}\npeer_address = {}\n", index,
                        allocate_address(), allocate_address());
  }
  for (uint64_t index = 0; index < shape.manager_count; ++index) {
    text += fmt::format("\n[[managers]]\nname = \"manager-{}\"\naddress = {}\napi_address = {}\n",
                        index, allocate_address(), allocate_address());
  }
  for (uint64_t index = 0; index < shape.server_count; ++index) {
    text += fmt::format("\n[[servers]]\nname = \"server-{}\"\naddress = [{}, {}]\nsize = {}\n",
                        index, allocate_address(), allocate_address(), shape.server_bytes);
    if (shape.failure_domain_count > 0) {
      text += fmt::format("failure_domain = \"domain-{}\"\n", index % shape.failure_domain_count);
    }
    if (shape.server_iops > 0) {
      text += fmt::format(
          "device_model = {{ iops = {}, read_latency_us = {}, write_latency_us = {} }}\n",
          shape.server_iops, shape.read_latency_us, shape.write_latency_us);
    }
  }
  for (uint64_t index = 0; index < shape.coordinator_count; ++index) {
    text += fmt::format("\n[[coordinators]]\nname = \"coordinator-{}\"\naddress = {}\n", index,
                        allocate_address());
  }
  if (shape.host_count > 0) {
    text += fmt::format("\n[[hosts]]\nname = \"host-{{0..{}}}\"\n", shape.host_count - 1);
  }
  return text;
}

}  // namespace flowdisk
