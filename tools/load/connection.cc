#include "load/connection.h"

#include <cerrno>

#include "load/clock.h"

namespace flowdisk::load {

using check::Outcome;

void Connection::add_reply(uint32_t request_index, int error_number,
                           std::span<const uint8_t> data) {
  const Outcome failure = error_number == ENOTCONN ? Outcome::kAbandoned : Outcome::kError;
  replies_.push_back({request_index, error_number == 0 ? Outcome::kSuccess : failure, error_number,
                      read_monotonic_clock(), data});
}

}  // namespace flowdisk::load
