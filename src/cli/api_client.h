#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "cli/command.h"
#include "config/client_config.h"
#include "metadata/https_client.h"

namespace flowdisk {

using Document = nlohmann::ordered_json;
using Query = std::map<std::string, std::string>;

/// Returns the value of --config, or else of FLOWDISK_CONFIG.
Path get_client_config_path(const Arguments& arguments);

/// A blocking client of the REST API that finds the leading manager. Methods throw `Failure`.
class ApiClient {
 public:
  /// Longer than the election of an etcd leader followed by that of a manager.
  static constexpr Duration kDefaultLeaderTimeout = 15s;

  explicit ApiClient(const ClientConfig& config, Duration leader_timeout = kDefaultLeaderTimeout);
  explicit ApiClient(const Arguments& arguments);

  void set_leader_timeout(Duration timeout) { leader_timeout_ = timeout; }

  /// Returns the response's body. Repeats a change only if no manager can have applied it, or if
  /// `is_heartbeat`: it is idempotent, and a manager answers it at once. Fails with
  /// `ErrorCode::kUnavailable` if no leader answers within the timeout.
  Result<std::string> try_request(const std::string& method, const std::string& target,
                                  const std::string& body = "", bool is_heartbeat = false);
  Document send_request(const std::string& method, const std::string& path,
                        const Document& body = Document::object());
  Document get_resource(const std::string& path, const Query& query = {});
  /// Returns the items of all pages.
  Document list_items(const std::string& path, Query query = {});
  /// Returns false if the manager at `url` follows or does not answer.
  bool is_leader(const std::string& url);

 private:
  HttpsResponse send_once(const std::string& method, const std::string& url,
                          const std::string& body, bool is_heartbeat = false);

  HttpsClient client_;
  std::vector<std::string> urls_;
  size_t url_index_ = 0;
  Duration leader_timeout_;
};

}  // namespace flowdisk
