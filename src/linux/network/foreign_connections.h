// Closes the TCP connections of another process of the same user.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <set>

#include "base/error.h"

namespace flowdisk {

/// Shuts down the connections that `process` has accepted on `ports`, except those from itself.
/// Needs the permission to trace it.
Result<> close_foreign_connections(pid_t process, const std::set<uint16_t>& ports);

}  // namespace flowdisk
