#pragma once

#include "manager/catalog/catalog.h"
#include "protocol/control.pb.h"

namespace flowdisk {

/// Answers a server's `DiskSizeCache`.
pb::ControlMessage describe_disk_sizes(const Catalog& catalog, const pb::DiskSizeRequest& request);

}  // namespace flowdisk
