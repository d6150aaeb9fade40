#pragma once

#include <string>
#include <string_view>

#include "base/types.h"

namespace flowdisk {

/// Returns the HMAC-SHA256 with which `host_name` proves to a server that the manager attached
/// `disk` to it under `attach_epoch`.
std::string compute_attachment_token(std::string_view secret, DiskId disk, uint32_t attach_epoch,
                                     std::string_view host_name);

/// Compares in constant time.
bool verify_attachment_token(std::string_view token, std::string_view secret, DiskId disk,
                             uint32_t attach_epoch, std::string_view host_name);

}  // namespace flowdisk
