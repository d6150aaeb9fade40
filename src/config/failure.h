// Configuration and commands report bad input with an exception, which `main` prints as one line.
// Code that runs on an event loop uses `Result` instead.
#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <type_traits>
#include <utility>

#include "base/error.h"

namespace flowdisk {

class Failure : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit Failure(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

template <typename Value>
Value get_or_throw(Result<Value> result) {
  if (!result) {
    throw Failure("{}", result.error().message);
  }
  if constexpr (!std::is_void_v<Value>) {
    return std::move(*result);
  }
}

}  // namespace flowdisk
