#include "simulation/snapshot_pool.h"

#include "sim/cluster/metadata_backup.h"

namespace flowdisk::sim {
namespace {

std::string get_path(const std::string& name) {
  return (name.contains('@') ? "snapshots/" : "disks/") + name;
}

}  // namespace

CharacterClient::CharacterClient(SimCluster& cluster, const std::string& socket_path)
    : cluster_(cluster),
      connection_(cluster.get_client_environment().network.connect_unix(socket_path), "", *this) {
  EXPECT_TRUE(cluster.get_simulation().run_until([&] { return connection_.is_negotiated(); }, 10s));
}

void CharacterClient::start_read(size_t index, Task on_done) {
  on_reply_ = std::move(on_done);
  connection_.send_request(nbd::Command::kRead, 0, {index * kCharacterBytes, kCharacterBytes}, {},
                           0);
}

void CharacterClient::start_write(size_t index, char character, Task on_done) {
  Buffer data = Buffer::allocate(kCharacterBytes);
  std::fill_n(data.data(), data.size(), static_cast<std::byte>(character));
  on_reply_ = std::move(on_done);
  connection_.send_request(nbd::Command::kWrite, 0, {index * kCharacterBytes, kCharacterBytes},
                           std::move(data), 0);
}

void CharacterClient::write_text(std::string_view text) {
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '.') {
      start_write(index, text[index], nullptr);
      EXPECT_TRUE(wait_for_reply() && reply_ != '!') << text;
    }
  }
}

std::string CharacterClient::read_text() {
  std::string text;
  for (size_t index = 0; index < kCharacterCount; ++index) {
    read_block(index);
    text += reply_.value_or('!');
  }
  return text;
}

std::string CharacterClient::read_block(size_t index) {
  data_.clear();
  start_read(index, nullptr);
  wait_for_reply();
  return data_;
}

bool CharacterClient::wait_for_reply() {
  reply_.reset();
  return cluster_.get_simulation().run_until([&] { return reply_.has_value(); }, 20s);
}

void CharacterClient::handle_reply(uint64_t /*cookie*/, uint32_t error_number, ByteSpan data) {
  const std::byte first = data.empty() ? std::byte{} : data.front();
  data_.assign(reinterpret_cast<const char*>(data.data()), data.size());
  if (error_number != 0) {
    reply_ = '!';
  } else if (std::ranges::count(data, first) != std::ssize(data)) {
    reply_ = '?';
  } else {
    reply_ = first == std::byte{} ? '.' : static_cast<char>(first);
  }
  if (on_reply_) {
    std::exchange(on_reply_, nullptr)();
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
