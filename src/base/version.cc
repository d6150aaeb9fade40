#include "base/version.h"

namespace flowdisk {

std::string_view get_version() { return FLOWDISK_VERSION; }

}  // namespace flowdisk
