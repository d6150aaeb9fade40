// Lets OpenSSL use intel-ipsec-mb's AES-128-GCM. OpenSSL 3.0 has no code for the vector AES
// instructions. The handshake and the record layer stay OpenSSL's. See journal/tls-cost.md.
#pragma once

#include "linux/tls/tls_stream.h"

namespace flowdisk {

/// Returns a context for the links between nodes, which may use TLS 1.3 only.
SslContextPointer create_link_tls_context();

}  // namespace flowdisk
