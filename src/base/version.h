#pragma once

#include <string_view>

namespace flowdisk {

/// Returns the version of this program, such as "0.2.0".
std::string_view get_version();

/// The only other version that can run in a pool with this one, until the upgrade is finalized.
inline constexpr std::string_view kPreviousVersion = "0.2.1";

/// The version of every release that reports none.
inline constexpr std::string_view kLegacyVersion = "0.1.0";

}  // namespace flowdisk
