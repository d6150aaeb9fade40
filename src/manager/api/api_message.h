// The manager's API without its transport. `openapi.yaml` in src/api describes the operations.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/types.h"
#include "runtime/network.h"

namespace flowdisk {

struct ApiRequest {
  /// "GET", "POST", "PUT" or "DELETE".
  std::string method;
  /// Percent-decoded, without the query: "/v1/disks/payments-0".
  std::string path;
  /// JSON, or empty.
  std::string body;
  std::map<std::string, std::string> query;
  /// `Role::kAdmin` may call everything, `Role::kViewer` only "GET", `Role::kProvisioner` also the
  /// operations on disks, snapshots and policies, `Role::kHook` only the attachment to and
  /// detachment from the host `client_name`, `Role::kManager` only "/v1/manager", and other roles
  /// nothing.
  Role role = Role::kAdmin;
  std::string client_name = "admin";
  /// Unix time in seconds at which the client's certificate expires, or 0.
  int64_t certificate_expiry = 0;
};

struct ApiResponse {
  /// An HTTP status. 421 means that this manager does not lead and has changed nothing.
  int status = 200;
  /// With a status of 400 or more: {"error": {"code", "message"}}.
  std::string body;
  std::string content_type = "application/json";
};

/// `leader_url` is omitted if it is empty.
ApiResponse make_error_response(int status, std::string_view code, std::string_view message,
                                std::string_view leader_url = {});

inline constexpr size_t kMaxApiBodyBytes = 8 * kMiB;

using ApiCallback = Callback<void(ApiResponse)>;

}  // namespace flowdisk
