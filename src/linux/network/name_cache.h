// The process's answers to host name lookups. A lookup may take longer than any connection attempt,
// so it must outlive the attempt that started it.
#pragma once

#include <optional>

#include "base/types.h"
#include "linux/network/socket_address.h"

namespace flowdisk {

inline constexpr Duration kNamePollInterval = 5ms;

/// Like `resolve_address`, but never blocks. Returns no value until the first lookup of `address`
/// has ended; the caller asks again after `kNamePollInterval`. Later calls return the latest
/// successful answer, or else the latest error, and refresh it in the background. Thread-safe.
std::optional<Result<std::vector<SocketAddress>>> find_cached_addresses(const std::string& address);

}  // namespace flowdisk
