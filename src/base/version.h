#pragma once

#include <string_view>

namespace flowdisk {

/// Returns the version of this program, such as "0.2.0".
std::string_view get_version();

/// The version of every release that reports none.
inline constexpr std::string_view kLegacyVersion = "0.1.0";

}  // namespace flowdisk
