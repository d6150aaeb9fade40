// The files beside an export's sockets that describe its clients for the next agent process.
#pragma once

#include "host/guest_links.h"

namespace flowdisk {

GuestLinks create_guest_links();

}  // namespace flowdisk
