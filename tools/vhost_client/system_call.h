#pragma once

#include <cerrno>
#include <string_view>
#include <system_error>

#include "config/failure.h"

namespace flowdisk::vhost_client {

/// Returns `result`, or throws `Failure` with errno's description if it is negative.
template <typename Integer>
Integer check_system_call(Integer result, std::string_view name) {
  if (result < 0) {
    throw Failure("{}: {}", name, std::generic_category().message(errno));
  }
  return result;
}

}  // namespace flowdisk::vhost_client
