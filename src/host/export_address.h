#pragma once

#include <string>
#include <string_view>

#include "base/types.h"

namespace flowdisk::host {

struct ExportAddress {
  std::string socket_path;
  std::string nbd_uri;
  std::string vhost_user_path;
};

/// The socket is `NAME.DISK-GENERATION.sock`, with hexadecimal numbers, and `NAME.sock` for
/// generation 0. If the name is no plain file name, or the path would be too long for a Unix
/// socket, it is `_HASH.sock`. The hash is `disk` for generation 0, and differs for each
/// generation. The vhost-user socket has `.vblk` instead of `.sock`.
ExportAddress make_export_address(std::string_view socket_directory, std::string_view name,
                                  DiskId disk, uint64_t generation);

}  // namespace flowdisk::host
