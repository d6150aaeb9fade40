#include "linux/file_descriptor.h"

#include <cerrno>
#include <system_error>

namespace flowdisk {
namespace {

ErrorCode classify_error_number(int error_number) {
  switch (error_number) {
    case EINVAL:
    case EISDIR:
    case ENOTDIR:
    case ENAMETOOLONG:
      return ErrorCode::kInvalidArgument;
    case ENOENT:
    case EADDRNOTAVAIL:
      return ErrorCode::kNotFound;
    case EADDRINUSE:
    case EBUSY:
      return ErrorCode::kConflict;
    case EACCES:
    case EPERM:
      return ErrorCode::kPermissionDenied;
    case ECONNREFUSED:
      return ErrorCode::kConnectionRefused;
    case ENOSPC:
    case EDQUOT:
      return ErrorCode::kNoSpace;
    default:
      return ErrorCode::kIo;
  }
}

}  // namespace

std::unexpected<Error> make_system_error(int error_number, std::string_view action,
                                         std::string_view subject) {
  return make_error(classify_error_number(error_number), "{} '{}': {}", action, subject,
                    std::generic_category().message(error_number));
}

}  // namespace flowdisk
