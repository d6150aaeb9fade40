// A cluster for the tests of the snapshot catalog. Its disks hold one character in each block.
#pragma once

#include "sim/cluster/block_client.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {

inline constexpr size_t kCharacterCount = 4;

class CharacterClient final : public BlockClient {
 public:
  CharacterClient(SimCluster& cluster, const std::string& socket_path);

  /// Skips the blocks for which `text` has '.'.
  void write_text(std::string_view text);
  std::string read_text() { return read_characters(kCharacterCount); }
};

class SnapshotPool : public SimCluster {
 public:
  using Json = nlohmann::json;

  explicit SnapshotPool(ClusterOptions options = {.manager_count = 2})
      : SimCluster(std::move(options)) {}

  /// These expect a success. `target` follows "/v1/".
  Json get_json(const std::string& target) { return send_request("GET", target); }
  Json send_request(const std::string& method, const std::string& target, const Json& body = {});
  /// Returns the message of an error.
  std::string get_refusal(const std::string& method, const std::string& target,
                          const Json& body = {});
  /// Sends a request to the leader, and returns at once.
  std::shared_ptr<std::optional<ApiResponse>> start_request(const std::string& target,
                                                            const Json& body);
  std::vector<std::string> list_values(const std::string& target, const char* key);

  /// The disk is detached afterwards.
  void create_disk(const std::string& name, std::string_view text);
  void create_clone(const std::string& name, const std::string& origin);
  void take_snapshot(const std::string& name);
  /// `name` is a disk or a snapshot. Returns the socket.
  std::string attach_export(const std::string& name, const std::string& host = "host-0");
  void detach_export(const std::string& name, const std::string& host = "host-0");
  /// These two attach `name` for the duration of the call.
  void write_text(const std::string& name, std::string_view text);
  std::string read_text(const std::string& name);

  /// Returns the blocks that the servers hold once they are idle, without the second copies.
  uint64_t count_stored_blocks();
  size_t count_keys(std::string_view prefix);
};

}  // namespace flowdisk::sim
