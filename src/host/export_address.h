#pragma once

#include <string>
#include <string_view>

#include "base/types.h"

namespace flowdisk::host {

struct ExportAddress {
  std::string socket_path;
  std::string nbd_uri;
};

/// The socket is `NAME.sock`. If the name is no plain file name, or the path would be too long for
/// a Unix socket, `_` and the hexadecimal `disk` replace the name.
ExportAddress make_export_address(std::string_view socket_directory, std::string_view name,
                                  DiskId disk);

}  // namespace flowdisk::host
