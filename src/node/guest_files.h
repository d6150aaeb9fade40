// The files beside an export's sockets that describe its clients for the next agent process.
#pragma once

#include "host/guest_links.h"

namespace flowdisk {

GuestLinks create_guest_links();
/// Returns true if the peer of `socket`, an NBD connection, has written, and all its connections
/// have lost their write access.
bool is_former_writer(int socket);

}  // namespace flowdisk
