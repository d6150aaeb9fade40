// Expected failures are values; violated invariants abort, in release builds too.
#pragma once

#include <fmt/core.h>

#include <expected>
#include <string>
#include <utility>

namespace flowdisk {

enum class ErrorCode {
  kInvalidArgument,
  kNotFound,
  kConflict,
  kPermissionDenied,
  /// The remote machine answered that no process listens on the address.
  kConnectionRefused,
  /// Reset, timeout or no quorum. The outcome of the operation is unknown.
  kUnavailable,
  kNoSpace,
  kCorrupt,
  kIo,
};

struct Error {
  ErrorCode code;
  std::string message;
};

template <typename Value = void>
using Result = std::expected<Value, Error>;

template <typename... Arguments>
std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                  Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace flowdisk

#define FLOWDISK_CHECK(condition) \
  ((condition) ? void() : ::flowdisk::abort_on_failed_check(#condition, __FILE__, __LINE__))

/// Returns the error of the `Result` that `expression` yields, if it has one.
#define FLOWDISK_RETURN_IF_ERROR(expression)                          \
  do {                                                                \
    if (const auto& checked_result = (expression); !checked_result) { \
      return std::unexpected(checked_result.error());                 \
    }                                                                 \
  } while (false)
