#pragma once

#include <algorithm>

#include "base/types.h"

namespace flowdisk {

/// A reservation is scheduled this much above its nominal rate, so that jitter at the edges of a
/// window cannot cause a miss.
inline constexpr double kReservationMargin = 1.03;

/// In overload, reservations together get this fraction of the capacity.
inline constexpr double kMaxReservedFraction = 0.96;

}  // namespace flowdisk
