#include "simulation/snapshot_pool.h"

#include "sim/cluster/metadata_backup.h"

namespace flowdisk::sim {
namespace {

std::string get_path(const std::string& name) {
  return (name.contains('@') ? "snapshots/" : "disks/") + name;
}

}  // namespace

CharacterClient::CharacterClient(SimCluster& cluster, const std::string& socket_path)
    : BlockClient(cluster, socket_path) {
  EXPECT_TRUE(is_connected());
}

void CharacterClient::write_text(std::string_view text) {
  for (size_t index = 0; index < text.size(); ++index) {
    EXPECT_TRUE(text[index] == '.' || write_block(index, text[index])) << text;
  }
}

nlohmann::json SnapshotPool::send_request(const std::string& method, const std::string& target,
                                          const Json& body) {
  return call_api_checked(*this, method, "/v1/" + target, body);
}

std::string SnapshotPool::get_refusal(const std::string& method, const std::string& target,
                                      const Json& body) {
  const ApiResult result = call_api(method, "/v1/" + target, body);
  return result.status / 100 == 4 ? result.body.at("error").at("message").get<std::string>()
                                  : fmt::format("status {}", result.status);
}

std::shared_ptr<std::optional<ApiResponse>> SnapshotPool::start_request(const std::string& target,
                                                                        const Json& body) {
  auto response = std::make_shared<std::optional<ApiResponse>>();
  find_leader()->get_role().handle_request(
      {"POST", "/v1/" + target, body.dump()},
      [response](ApiResponse result) { *response = std::move(result); });
  return response;
}

std::vector<std::string> SnapshotPool::list_values(const std::string& target, const char* key) {
  const Json page = get_json(target);
  std::vector<std::string> values;
  for (const Json& item : page.at("items")) {
    values.push_back(item.value(key, ""));
  }
  return values;
}

void SnapshotPool::create_disk(const std::string& name, std::string_view text) {
  send_request("POST", "disks", {{"name", name}, {"size_bytes", kMiB}});
  write_text(name, text);
}

void SnapshotPool::create_clone(const std::string& name, const std::string& origin) {
  send_request("POST", "disks", {{"name", name}, {"from", origin}});
}

void SnapshotPool::take_snapshot(const std::string& name) {
  send_request("POST", "snapshots", {{"snapshots", {name}}});
}

std::string SnapshotPool::attach_export(const std::string& name, const std::string& host) {
  return get_socket_path(send_request("POST", get_path(name) + "/attach", {{"host", host}}));
}

void SnapshotPool::detach_export(const std::string& name, const std::string& host) {
  send_request("POST", get_path(name) + "/detach", {{"host", host}});
}

void SnapshotPool::write_text(const std::string& name, std::string_view text) {
  CharacterClient(*this, attach_export(name)).write_text(text);
  detach_export(name);
}

std::string SnapshotPool::read_text(const std::string& name) {
  std::string text = CharacterClient(*this, attach_export(name, "host-1")).read_text();
  detach_export(name, "host-1");
  return text;
}

uint64_t SnapshotPool::count_stored_blocks() {
  run_for(5s);
  return get_json("status").at("used_bytes").get<uint64_t>() / (2 * kCharacterBytes);
}

size_t SnapshotPool::count_keys(std::string_view prefix) {
  return std::ranges::count_if(read_metadata(*this), [&](const MetadataEntry& entry) {
    return entry.key.starts_with(prefix);
  });
}

}  // namespace flowdisk::sim
