// The operations of a `SimCluster` that use the manager's API.
#include <absl/strings/str_split.h>

#include <stdexcept>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

constexpr int kStatusNotLeader = 421;

ApiRequest create_request(const std::string& method, const std::string& target,
                          const nlohmann::json& body) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(target, '?');
  ApiRequest request{method, parts.first, body.is_null() ? "" : body.dump()};
  for (const auto parameter : absl::StrSplit(parts.second, '&', absl::SkipEmpty())) {
    request.query.insert(absl::StrSplit(parameter, '='));
  }
  return request;
}

nlohmann::json describe_creation(const DiskOptions& options) {
  nlohmann::json body{{"name", options.name},
                      {"size_bytes", options.size_bytes},
                      {"allow_overcommit", options.allow_overcommit}};
  if (options.reserve_space) {
    body["reserve_space"] = true;
  }
  if (options.policy.empty()) {
    body.update({{"reservation", options.reservation},
                 {"limit", options.limit},
                 {"bandwidth", options.bandwidth},
                 {"weight", options.weight}});
  } else {
    body["policy"] = options.policy;
  }
  return body;
}

}  // namespace

ApiResult SimCluster::call_api(const std::string& method, const std::string& target,
                               const nlohmann::json& body, Duration timeout) {
  const Time deadline = simulation_.now() + timeout;
  const auto response = std::make_shared<std::optional<ApiResponse>>();
  const auto try_leader = [&] {
    ManagerNode* leader = find_leader();
    if (leader == nullptr) {
      return false;
    }
    response->reset();
    leader->get_role().handle_request(
        create_request(method, target, body),
        [response](ApiResponse result) { *response = std::move(result); });
    return simulation_.run_until([&] { return response->has_value(); },
                                 std::max<Duration>(deadline - simulation_.now(), 0s)) &&
           (*response)->status != kStatusNotLeader;
  };
  if (!wait_until(try_leader, timeout)) {
    return {};
  }
  const ApiResponse& result = **response;
  return {result.status, result.content_type == "application/json"
                             ? nlohmann::json::parse(result.body)
                             : nlohmann::json(result.body)};
}

SimDisk& SimCluster::add_disk(DiskOptions options) {
  if (options.name.empty()) {
    options.name = fmt::format("disk-{}", disks_.size());
  }
  const ApiResult created = call_api("POST", "/v1/disks", describe_creation(options));
  if (created.status != 201) {
    throw std::runtime_error(
        fmt::format("cannot create disk '{}': {}", options.name, created.body.dump()));
  }
  const check::DiskInfo info{.name = options.name,
                             .reservation = options.reservation,
                             .limit = options.limit,
                             .bandwidth = options.bandwidth,
                             .weight = options.weight};
  SimDisk& disk = adopt_disk(info, created.body);
  if (options.host && !(attach_disk(disk, *options.host) &&
                        simulation_.run_until([&] { return disk.get_client().is_connected(); }))) {
    throw std::runtime_error(
        fmt::format("cannot attach disk '{}' to host {}", options.name, *options.host));
  }
  return disk;
}

SimDisk& SimCluster::adopt_disk(const check::DiskInfo& info, const nlohmann::json& created) {
  const DiskId id = std::stoull(created.at("id").get<std::string>(), nullptr, 16);
  SimDisk& disk = *disks_.emplace_back(
      std::make_unique<SimDisk>(get_client_environment(), info, id, created.at("size_bytes")));
  disk.get_history().on_write_acknowledged = [this, &disk](uint32_t index) {
    durability_monitor_.check_write(disk.get_history(), index);
    holder_monitor_.record_write(disk, index);
  };
  return disk;
}

void SimCluster::forget_disk(SimDisk& disk) {
  disk.stop_workloads();
  disk.close_clients("");
  holder_monitor_.forget_disk(disk);
}

bool SimCluster::attach_disk(SimDisk& disk, size_t host, Duration timeout) {
  const HostConfig& config = get_host(host).config;
  if (disk.has_client()) {
    disk.get_client().mark_deposed();
    // Attaching a disk to its own host returns the same export. Clients of all earlier attachments
    // keep trying to reconnect.
    if (disk.get_history().record.info.host == config.name) {
      disk.get_client().close();
    }
  }
  const ApiResult result = call_api("POST", fmt::format("/v1/disks/{}/attach", disk.get_name()),
                                    {{"host", config.name}, {"force", true}}, timeout);
  if (result.status == 200) {
    const std::pair<std::string, std::string> uri_parts =
        absl::StrSplit(result.body.at("nbd_uri").get<std::string>(), "socket=");
    disk.connect_client(config.name, uri_parts.second);
  }
  return result.status == 200;
}

}  // namespace flowdisk::sim
