// The dashboard's files, which the build embeds from web/.
#pragma once

#include <optional>
#include <string_view>

#include "manager/api/api_message.h"

namespace flowdisk {

std::optional<ApiResponse> find_web_asset(std::string_view path);

}  // namespace flowdisk
