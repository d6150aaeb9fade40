#include "runtime/role.h"

#include <array>
#include <utility>

namespace flowdisk {
namespace {

/// Indexed by `Role`.
constexpr std::array<std::string_view, 9> kRoleNames = {
    "local", "host", "server", "coordinator", "manager", "admin", "viewer", "hook", "provisioner"};

}  // namespace

std::string_view get_role_name(Role role) { return kRoleNames.at(std::to_underlying(role)); }

std::optional<Role> parse_certificate_role(std::string_view name) {
  for (size_t index = std::to_underlying(Role::kHost); index < kRoleNames.size(); ++index) {
    if (kRoleNames[index] == name) {
      return static_cast<Role>(index);
    }
  }
  return std::nullopt;
}

}  // namespace flowdisk
