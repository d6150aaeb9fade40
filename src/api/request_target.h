#pragma once

#include <string_view>

#include "base/error.h"
#include "manager/api/api_message.h"

namespace flowdisk {

/// Returns a request with the `path` and `query` of an HTTP request target.
Result<ApiRequest> parse_request_target(std::string_view target);

}  // namespace flowdisk
