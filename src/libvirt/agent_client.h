#pragma once

#include "config/files.h"
#include "protocol/host_state.pb.h"

namespace flowdisk::libvirt {

/// Asks the agent of this machine, and waits for one that is starting. Throws `Failure`.
pb::ExportList fetch_exports(const Path& socket_directory);

}  // namespace flowdisk::libvirt
