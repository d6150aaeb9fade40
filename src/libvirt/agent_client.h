#pragma once

#include <absl/functional/function_ref.h>

#include "base/types.h"
#include "config/files.h"
#include "protocol/host_state.pb.h"

namespace flowdisk::libvirt {

using Export = pb::ExportList::Export;

/// Asks the agent of this machine until `is_final` or `timeout`, and also waits for an agent that
/// is starting. Returns an empty message if `disk` has no export. Throws `Failure`.
Export fetch_export(const Path& socket_directory, const std::string& disk, Duration timeout,
                    absl::FunctionRef<bool(const Export&)> is_final);

}  // namespace flowdisk::libvirt
