#pragma once

#include "config/client_config.h"

namespace flowdisk {

/// Takes the member `name` out of etcd's quorum. Refuses one that `admin` still lists. Throws
/// `Failure`.
void remove_etcd_member(const ClientConfig& admin, const std::string& name);

}  // namespace flowdisk
