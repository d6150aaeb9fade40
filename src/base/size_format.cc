#include "base/size_format.h"

#include <fmt/core.h>

namespace flowdisk {

std::string format_size(uint64_t byte_count) {
  double value = static_cast<double>(byte_count);
  std::string suffix;
  for (size_t index = 0; value >= 1024 && index < kSizeSuffixes.size(); ++index) {
    value /= 1024;
    suffix = kSizeSuffixes[index];
  }
  return fmt::format("{:.4g}{}", value, suffix);
}

}  // namespace flowdisk
