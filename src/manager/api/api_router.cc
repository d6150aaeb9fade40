#include "manager/api/api_router.h"

#include "base/version.h"
#include "manager/api/api_handlers.h"
#include "manager/status/metrics.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxPendingChangeCount = 1024;
constexpr size_t kMaxPendingBodyBytes = 4 * kMaxApiBodyBytes;
/// A new leader holds changes for at most this long, until it knows the capacity for admission.
constexpr Duration kMeasurementTimeout = 3s;

ApiResponse make_json_response(int status, const Json& body) {
  return {status, body.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

ApiResponse convert_error(const Error& error) {
  switch (error.code) {
    case ErrorCode::kInvalidArgument:
      return make_error_response(400, "invalid_argument", error.message);
    case ErrorCode::kPermissionDenied:
      return make_error_response(403, "permission_denied", error.message);
    case ErrorCode::kNotFound:
      return make_error_response(404, "not_found", error.message);
    case ErrorCode::kConflict:
      return make_error_response(409, "conflict", error.message);
    case ErrorCode::kUnavailable:
      return make_error_response(503, "outcome_unknown", error.message);
    default:
      return make_error_response(500, "internal", error.message);
  }
}

ApiResponse convert_result(const Result<Json>& result, int success_status) {
  return result ? make_json_response(success_status, *result) : convert_error(result.error());
}

/// Returns the value of the pattern's "{name}", empty if it has none, or nothing on a mismatch.
std::optional<std::string_view> match_path(std::string_view pattern, std::string_view path) {
  constexpr std::string_view kParameter = "{name}";
  const size_t offset = pattern.find(kParameter);
  if (offset == std::string_view::npos) {
    return pattern == path ? std::optional<std::string_view>("") : std::nullopt;
  }
  if (!path.starts_with(pattern.substr(0, offset))) {
    return std::nullopt;
  }
  const size_t end = std::min(path.find('/', offset), path.size());
  if (end == offset || path.substr(end) != pattern.substr(offset + kParameter.size())) {
    return std::nullopt;
  }
  return path.substr(offset, end - offset);
}

bool is_provisioning_path(std::string_view path) {
  return std::ranges::any_of(std::array{"/v1/disks", "/v1/bulk", "/v1/snapshots", "/v1/policies"},
                             [path](std::string_view collection) {
                               return path.substr(0, path.find('/', collection.size())) ==
                                      collection;
                             });
}

Result<> authorize_request(const ApiRequest& request) {
  const bool is_hook_operation = match_path("/v1/disks/{name}/attach", request.path) ||
                                 match_path("/v1/disks/{name}/check-restore", request.path) ||
                                 match_path("/v1/disks/{name}/allow-migration", request.path) ||
                                 match_path("/v1/disks/{name}/detach", request.path);
  if (request.role == Role::kAdmin || (request.role == Role::kViewer && request.method == "GET") ||
      (request.role == Role::kProvisioner &&
       (request.method == "GET" || is_provisioning_path(request.path))) ||
      (request.role == Role::kHook && is_hook_operation) ||
      (request.role == Role::kManager && request.path == "/v1/manager")) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "{} {} needs {} certificate", request.method,
                    quote_text(request.path),
                    request.method == "GET" ? "an admin or viewer" : "an admin");
}

}  // namespace

ApiResponse make_error_response(int status, std::string_view code, std::string_view message,
                                std::string_view leader_url) {
  Json error = {{"code", code}, {"message", message}};
  if (!leader_url.empty()) {
    error["leader_url"] = leader_url;
  }
  return make_json_response(status, {{"error", std::move(error)}});
}

struct ApiRouter::Route {
  std::string_view method;
  std::string_view pattern;
  /// One of the two is set. A query that waits for other nodes runs as a change.
  Result<Json> (*query)(const ApiCall&) = nullptr;
  void (*change)(const ApiCall&, ReplyCallback) = nullptr;
  int success_status = 200;
};

const ApiRouter::Route ApiRouter::kRoutes[] = {
    {"GET", "/v1/status", show_status},
    {"GET", "/v1/status/history", show_pool_history},
    {"GET", "/v1/disks", list_disks},
    {"GET", "/v1/disks/{name}", show_disk},
    {"GET", "/v1/disks/{name}/latency", show_disk_latency},
    {"GET", "/v1/disks/{name}/diagnosis", show_disk_diagnosis},
    {"GET", "/v1/deleted-disks", list_deleted_disks},
    {"GET", "/v1/disks/{name}/space", nullptr, show_disk_space},
    {"GET", "/v1/snapshots", list_snapshots},
    {"GET", "/v1/snapshots/{name}", show_snapshot},
    {"GET", "/v1/snapshots/{name}/space", nullptr, show_snapshot_space},
    {"GET", "/v1/orphans", list_orphans},
    {"GET", "/v1/policies", list_policies},
    {"GET", "/v1/policies/{name}", show_policy},
    {"GET", "/v1/flows", list_flows},
    {"GET", "/v1/flows/{name}/history", show_flow_history},
    {"GET", "/v1/events", list_events},
    {"GET", "/v1/servers", list_servers},
    {"GET", "/v1/servers/{name}", show_server},
    {"GET", "/v1/servers/{name}/latency", show_server_latency},
    {"GET", "/v1/nodes", list_nodes},
    {"GET", "/v1/hosts", list_hosts},
    {"GET", "/v1/coordinators", list_coordinators},
    {"GET", "/v1/key-owners", list_known_owners},
    {"POST", "/v1/key-owners", nullptr, add_known_owners},
    {"GET", "/v1/revocations", list_revocations},
    {"POST", "/v1/revocations", nullptr, revoke_keys},
    {"POST", "/v1/disks", nullptr, create_disk, 201},
    {"DELETE", "/v1/disks/{name}", nullptr, delete_disk},
    {"PUT", "/v1/disks/{name}/policy", nullptr, set_disk_policy},
    {"PUT", "/v1/disks/{name}/space", nullptr, set_disk_space},
    {"POST", "/v1/disks/{name}/resize", nullptr, resize_disk},
    {"POST", "/v1/disks/{name}/attach", nullptr, attach_disk},
    {"POST", "/v1/disks/{name}/detach", nullptr, detach_disk},
    {"POST", "/v1/disks/{name}/check-restore", nullptr, check_vm_restore},
    {"POST", "/v1/disks/{name}/allow-migration", nullptr, allow_migration},
    {"POST", "/v1/deleted-disks/{name}/recover", nullptr, recover_disk, 201},
    {"DELETE", "/v1/deleted-disks/{name}", nullptr, purge_disk},
    {"POST", "/v1/bulk/create", nullptr, create_disks, 201},
    {"POST", "/v1/bulk/attach", nullptr, attach_disks},
    {"POST", "/v1/bulk/attach-snapshots", nullptr, attach_snapshots},
    {"POST", "/v1/snapshots", nullptr, create_snapshots, 201},
    {"DELETE", "/v1/snapshots/{name}", nullptr, delete_snapshot},
    {"POST", "/v1/snapshots/{name}/rollback", nullptr, roll_back_disk},
    {"POST", "/v1/snapshots/{name}/attach", nullptr, attach_snapshot},
    {"POST", "/v1/snapshots/{name}/detach", nullptr, detach_snapshot},
    {"POST", "/v1/orphans/{name}/recover", nullptr, recover_orphan, 201},
    {"POST", "/v1/orphans/{name}/delete", nullptr, delete_orphan},
    {"POST", "/v1/policies", nullptr, create_policy, 201},
    {"PUT", "/v1/policies/{name}", nullptr, update_policy},
    {"DELETE", "/v1/policies/{name}", nullptr, delete_policy},
    {"POST", "/v1/upgrade/finalize", nullptr, finalize_upgrade},
    {"POST", "/v1/capacity/reset", nullptr, reset_capacity},
    {"POST", "/v1/servers", nullptr, create_server, 201},
    {"PUT", "/v1/servers/{name}", nullptr, change_server},
    {"DELETE", "/v1/servers/{name}", nullptr, delete_server},
    {"POST", "/v1/servers/{name}/drain", nullptr, start_server_drain},
    {"POST", "/v1/servers/{name}/undrain", nullptr, cancel_server_drain},
    {"POST", "/v1/servers/{name}/abandon", nullptr, declare_server_lost},
};

struct ApiRouter::PendingChange {
  ApiCall call;
  size_t body_bytes;
  ApiCallback on_done;
};

ApiRouter::ApiRouter(const ManagerConfig& config, const Leadership& leadership)
    : config_(config), leadership_(leadership) {}

ApiRouter::~ApiRouter() = default;

std::string ApiRouter::get_leader_url() const {
  return leadership_.get_live_leader_name().empty() ? "" : leadership_.get_leader().api_url();
}

ApiResponse ApiRouter::describe_manager(bool is_leader) const {
  return make_json_response(
      200,
      {{"name", config_.name},
       {"version", get_version()},
       {"certificate_expiry_seconds", config_.get_certificate_expiry()},
       {"is_leader", is_leader},
       {"leader", make_nullable(is_leader ? config_.name : leadership_.get_live_leader_name())},
       {"leader_url", make_nullable(is_leader ? config_.api_url : get_leader_url())}});
}

void ApiRouter::handle_request(LeaderState* state, size_t loaded_record_count,
                               const ApiRequest& request, ApiCallback on_done) {
  if (const Result<> authorized = authorize_request(request); !authorized) {
    return on_done(convert_error(authorized.error()));
  }
  if (state != nullptr) {
    state->certificates.record_client(request);
  }
  if (request.method == "GET" && request.path == "/v1/manager") {
    return on_done(describe_manager(state != nullptr));
  }
  if (request.method == "GET" && request.path == "/metrics") {
    return on_done({200, render_metrics(state), "text/plain; version=0.0.4; charset=utf-8"});
  }
  const auto has_path = [&](const Route& route) {
    return match_path(route.pattern, request.path).has_value();
  };
  const Route* route = std::ranges::find_if(kRoutes, [&](const Route& candidate) {
    return candidate.method == request.method && has_path(candidate);
  });
  if (route == std::end(kRoutes)) {
    const std::string message =
        fmt::format("the API has no operation {} {}", request.method, quote_text(request.path));
    return on_done(std::ranges::any_of(kRoutes, has_path)
                       ? make_error_response(405, "method_not_allowed", message)
                       : make_error_response(404, "not_found", message));
  }
  if (state == nullptr && loaded_record_count > 0) {
    const std::string message =
        fmt::format("manager {} does not lead yet: it has loaded {} records", config_.name,
                    loaded_record_count);
    return on_done(make_json_response(421, {{"error",
                                             {{"code", "not_leader"},
                                              {"message", message},
                                              {"loaded_record_count", loaded_record_count}}}}));
  }
  if (state == nullptr) {
    const std::string& problem = leadership_.get_election_problem();
    return on_done(make_error_response(421, "not_leader",
                                       fmt::format("manager {} does not lead{}{}", config_.name,
                                                   problem.empty() ? "" : ": ", problem),
                                       get_leader_url()));
  }
  std::string name(*match_path(route->pattern, request.path));
  if (route->query != nullptr) {
    return on_done(convert_result(route->query({*state, name, convert_query(request.query)}), 200));
  }
  if (!request.query.empty()) {
    return on_done(make_error_response(
        400, "invalid_argument",
        fmt::format("the parameters of {} belong in the body, got the query parameter {}",
                    request.method, quote_text(request.query.begin()->first))));
  }
  start_change(*state, *route, std::move(name), request, std::move(on_done));
}

void ApiRouter::start_change(LeaderState& state, const Route& route, std::string name,
                             const ApiRequest& request, ApiCallback on_done) {
  const std::string& body = request.body;
  if (pending_changes_.size() >= kMaxPendingChangeCount ||
      pending_body_bytes_ + body.size() > kMaxPendingBodyBytes) {
    return on_done(make_error_response(503, "overloaded",
                                       fmt::format("{} changes with {} bytes are in progress",
                                                   pending_changes_.size(), pending_body_bytes_)));
  }
  Result<Json> input = parse_body(body);
  if (!input) {
    return on_done(convert_error(input.error()));
  }
  pending_body_bytes_ += body.size();
  const auto change = pending_changes_.insert(
      pending_changes_.end(),
      PendingChange{
          {state, std::move(name), std::move(*input), {request.role, request.client_name}},
          body.size(),
          std::move(on_done)});
  const auto reply = [this, change, &route](const Result<Json>& result) {
    ApiCallback callback = std::move(change->on_done);
    pending_body_bytes_ -= change->body_bytes;
    pending_changes_.erase(change);
    callback(convert_result(result, route.success_status));
  };
  state.feed.wait_until(
      [&state, &route] { return route.method == "GET" || state.pool.is_measured(); },
      state.start_time + kMeasurementTimeout - state.loop.now(),
      [change, &route, reply](bool) { route.change(change->call, reply); });
}

void ApiRouter::fail_pending_changes() {
  pending_body_bytes_ = 0;
  for (PendingChange& change : std::exchange(pending_changes_, {})) {
    change.on_done(convert_error(
        {ErrorCode::kUnavailable,
         fmt::format("manager {} lost the leadership; the change may have been applied",
                     config_.name)}));
  }
}

}  // namespace flowdisk
