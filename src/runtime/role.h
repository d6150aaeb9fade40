#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace flowdisk {

enum class Role : uint8_t {
  /// A client of a Unix socket.
  kLocal,
  kHost,
  kServer,
  kCoordinator,
  kManager,
  kAdmin,
  kViewer,
  /// The hypervisor hook of the host with the same name.
  kHook,
  /// A cloud's volume service.
  kProvisioner,
};

/// Returns the enumerator's name in lower case, such as "host".
std::string_view get_role_name(Role role);
/// The inverse of `get_role_name`. No certificate has the role "local".
std::optional<Role> parse_certificate_role(std::string_view name);

}  // namespace flowdisk
