// Non-blocking Unix stream sockets.
#pragma once

#include <string>

#include "linux/file_descriptor.h"

namespace flowdisk {

FileDescriptor create_unix_socket();
/// Returns `socket`, or a closed descriptor if nothing listens on `path`.
FileDescriptor connect_unix_socket(const std::string& path,
                                   FileDescriptor socket = create_unix_socket());
/// Returns the path at which `socket` was accepted.
std::string get_socket_path(int socket);

}  // namespace flowdisk
