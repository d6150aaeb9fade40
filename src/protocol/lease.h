#pragma once

#include "base/types.h"

namespace flowdisk {

/// A server serves a group's reads for this long after the other members last confirmed its map.
inline constexpr Duration kReadLease = 2s;
/// How long a new owner waits for read leases to expire. Allows clock rates to differ by 10%.
inline constexpr Duration kReadLeaseWait = kReadLease + kReadLease / 10;
/// A pause that a server's clock misses extends its leases. One of this length is harmless, because
/// the server's eviction takes longer. See `RequestHints::follows_silence`.
inline constexpr Duration kMaxLeaseSilence = 750ms;

}  // namespace flowdisk
