#pragma once

#include "frontend/request.h"
#include "protocol/control.pb.h"

namespace flowdisk::host {

/// Describes the requests of `disk` whose clients got an error. Requires at least one.
pb::FailureReport create_failure_report(DiskId disk, const frontend::ClientRegistry& clients,
                                        Time now);

}  // namespace flowdisk::host
