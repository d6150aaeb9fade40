// The TCP ports of a local cluster.
#pragma once

#include "config/values.h"

namespace flowdisk {

bool is_port_free(const Endpoint& endpoint);
bool is_port_listening(const Endpoint& endpoint);

/// Picks free ports on one random address in 127.0.0.0/8. A stopped node's port therefore stays
/// free: other clusters have other addresses, and outgoing connections use 127.0.0.1.
class PortAllocator {
 public:
  PortAllocator();

  Endpoint allocate_endpoint();

 private:
  Endpoint last_;
};

}  // namespace flowdisk
