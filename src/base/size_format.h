#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace flowdisk {

/// The suffixes of the powers of 1,024, from the first.
inline constexpr std::string_view kSizeSuffixes = "KMGTP";

/// Returns at most four digits and a suffix, such as "1.5G".
std::string format_size(uint64_t byte_count);

}  // namespace flowdisk
