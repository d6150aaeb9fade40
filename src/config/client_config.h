#pragma once

#include <string>
#include <vector>

#include "config/files.h"

namespace flowdisk {

struct ClientConfig {
  /// "https://host:port" of each manager's REST API.
  std::vector<std::string> manager_urls;
  /// Empty for a viewer or hook.
  std::vector<std::string> etcd_urls;
  /// In the file, relative to the file's directory.
  Path credentials_directory;
  bool is_data_plaintext = false;
  /// Only for a hook: the `socket_directory` of its host, which may be relative as above.
  Path socket_directory;
};

/// Throws `Failure`.
ClientConfig load_client_config(const Path& path);
std::string format_client_config(const ClientConfig& config);

}  // namespace flowdisk
