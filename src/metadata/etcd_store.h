// The production metadata store: a client of the JSON gateway of etcd 3.4 or later.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "linux/loop/linux_loop.h"
#include "linux/tls/credentials.h"
#include "runtime/metadata_store.h"

namespace flowdisk {

struct EtcdConfig {
  /// "https://host:port". Each member's certificate must be valid for its `host`.
  std::vector<std::string> endpoints;
  TlsFiles tls;
  /// Bounds one HTTP request, once etcd has answered one within this time. The next request after a
  /// failure goes to the next endpoint.
  Duration request_timeout = 500ms;
};

/// Callbacks run on the thread of `loop`, and none runs after the store's destruction.
Result<std::unique_ptr<MetadataStore>> create_etcd_store(LinuxLoop& loop, EtcdConfig config);

}  // namespace flowdisk
